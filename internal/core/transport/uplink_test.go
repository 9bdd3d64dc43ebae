package transport

import (
	"testing"
	"time"
)

func newJitteryStar(bytesPerSecond float64, latency time.Duration) (*testNetwork, *testNode) {
	n, hub := newStar(8, latency)
	hub.bytesPerSecond, n.loss = bytesPerSecond, 0.02
	for _, end := range hub.ends {
		end.jitter, end.remote.jitter = latency/8, latency/8
	}
	for range 4 {
		for _, end := range hub.ends {
			n.runWithTraffic(500*time.Millisecond, end)
		}
	}
	return n, hub
}

func TestOneBurstMeasuresTheUplink(t *testing.T) {
	for _, latency := range []time.Duration{10 * time.Millisecond, 80 * time.Millisecond} {
		for _, expected := range []float64{40_000, 125_000, 625_000} {
			n, hub := newJitteryStar(expected, latency)
			hub.MeasureUplink()
			n.run(time.Second)
			if rate := hub.GetUplinkRate(); rate < expected/1.5 || rate > expected*1.5 {
				t.Errorf("latency %v: rate is %.0f B/s, expected about %.0f", latency, rate, expected)
			}
		}
	}
}

func TestUplinkIsMeasuredAgainWhenTheRateIsOld(t *testing.T) {
	n, hub := newJitteryStar(600_000, 80*time.Millisecond)
	hub.MeasureUplink()
	n.run(time.Second)
	hub.bytesPerSecond = 60_000
	for _, test := range []struct {
		wait     time.Duration
		expected float64
	}{{time.Minute, 600_000}, {uplinkRateLifetime, 60_000}} {
		n.now += test.wait
		n.run(time.Millisecond)
		hub.MeasureUplink()
		n.run(time.Second)
		if rate := hub.GetUplinkRate(); rate < test.expected/1.5 || rate > test.expected*1.5 {
			t.Errorf("rate is %.0f B/s after %v, expected about %.0f", rate, test.wait, test.expected)
		}
	}
}

func TestFragmentsArePacedToAMeasuredUplink(t *testing.T) {
	n, hub := newJitteryStar(125_000, 80*time.Millisecond)
	n.loss = 0
	hub.MeasureUplink()
	n.run(2 * time.Second)
	for _, end := range hub.ends {
		end.send(make([]byte, 16<<10), ClassControl)
	}
	n.run(testStep)
	if delay := hub.busyUntil - n.now; delay <= 0 || delay > 60*time.Millisecond {
		t.Errorf("the first fragments fill the uplink for %v, expected up to 60 ms", delay)
	}
	if delay, queueDelay := hub.GetDeadline()-hub.now, hub.uplinkFreeAt-hub.now; delay <= 0 || delay >= queueDelay {
		t.Errorf("the deadline is in %v, expected before the uplink is idle in %v", delay, queueDelay)
	}
	n.run(3 * time.Second)
	for index, end := range hub.ends {
		if received := end.remote.received; len(received[len(received)-1]) != 16<<10 {
			t.Errorf("link %d has not delivered its message after 3 s", index)
		}
	}
}

func TestFragmentedUpdateOvertakesABacklogOfControlMessages(t *testing.T) {
	n, hub := newJitteryStar(125_000, 80*time.Millisecond)
	n.loss = 0
	for range 400 {
		hub.ends[0].send(make([]byte, 1000), ClassControl)
	}
	child := hub.ends[1]
	receivedCount := len(child.remote.received)
	hub.SendUpdate(&child.Link, Message{Type: testType, Body: make([]byte, 4000)}, 1)
	if n.run(time.Second); len(hub.queues[ClassControl]) == 0 || len(child.remote.received) != receivedCount+1 {
		t.Errorf("after 1 s, %d control messages wait and %d updates have arrived, expected a backlog and 1", len(hub.queues[ClassControl]), len(child.remote.received)-receivedCount)
	}
}

func TestThroughputShowsOnlyAnUplinkThatIsFasterThanABurstCanMeasure(t *testing.T) {
	for _, bytesPerSecond := range []float64{AssumedUplinkRate, 0.9 * maxUplinkRate, 4 * maxUplinkRate} {
		n, hub := newStar(4, 5*time.Millisecond)
		hub.bytesPerSecond = bytesPerSecond
		for range 400 {
			for index := range 32 {
				hub.ends[index%len(hub.ends)].send(make([]byte, MaxBodyBytes), ClassControl)
			}
			n.run(10 * time.Millisecond)
		}
		isFast := bytesPerSecond > maxUplinkRate
		if hub.HasFastUplink() != isFast || isFast && (hub.GetUplinkRate() != maxUplinkRate || hub.IsUplinkFull()) {
			t.Errorf("%.0f B/s: HasFastUplink is %t, the rate is %.0f and IsUplinkFull is %t", bytesPerSecond, hub.HasFastUplink(), hub.GetUplinkRate(), hub.IsUplinkFull())
		}
		n.run(2 * queueTimeout)
		hub.bytesPerSecond = AssumedUplinkRate
		hub.MeasureUplink()
		if n.run(time.Second); hub.HasFastUplink() {
			t.Errorf("%.0f B/s: the uplink is fast after a burst has measured %.0f B/s", bytesPerSecond, hub.GetUplinkRate())
		}
	}
}
