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
