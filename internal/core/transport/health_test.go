package transport

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const testLatency = 80 * time.Millisecond

// measureUnresponsiveDelay cuts end, sends over it, and returns the time until it is unresponsive.
func (n *testNetwork) measureUnresponsiveDelay(end *testEnd) time.Duration {
	startedAt := n.now
	end.setCut(true)
	end.send(nil, ClassControl)
	for end.GetHealth() != HealthUnresponsive && n.now-startedAt < time.Minute {
		n.run(testStep)
	}
	return n.now - startedAt
}

func TestSilentLinkIsAbandonedWithinRoundTripsAndClosedLate(t *testing.T) {
	for _, test := range []struct{ latency, minDelay, maxDelay time.Duration }{
		{5 * time.Millisecond, 400 * time.Millisecond, 700 * time.Millisecond},
		{80 * time.Millisecond, 800 * time.Millisecond, 1200 * time.Millisecond},
		{time.Second, 6 * time.Second, 9 * time.Second},
	} {
		n, hub := newStar(10, test.latency)
		end, cutAt := hub.ends[0], n.now
		if delay := n.measureUnresponsiveDelay(end); delay < test.minDelay || delay > test.maxDelay {
			t.Errorf("latency %v: unresponsive after %v, expected %v to %v", test.latency, delay, test.minDelay, test.maxDelay)
		}
		n.run(40 * time.Second)
		if times := end.eventTimes[EventTimedOut]; len(times) != 1 || times[0]-cutAt < 34*time.Second {
			t.Errorf("latency %v: cut at %v and timed out at %v, expected once and at least 34s later", test.latency, cutAt, times)
		}
	}
}

func TestLinkRecoversAfterAPartitionAndDeliversWhatItHeld(t *testing.T) {
	n, hub := newStar(10, testLatency)
	end := hub.ends[0]
	n.measureUnresponsiveDelay(end)
	n.run(4 * time.Second)
	end.setCut(false)
	n.run(maxProbeInterval)
	if end.GetHealth() != HealthGood || end.IsSlow() || len(end.remote.received) != 1 {
		t.Errorf("health is %d and IsSlow %t with %d messages delivered, expected a good link and 1", end.GetHealth(), end.IsSlow(), len(end.remote.received))
	}
}

func TestNoLinkIsBlamedWhileAllAreSlow(t *testing.T) {
	n, hub := newStar(20, testLatency)
	for _, latency := range []time.Duration{4 * time.Second, testLatency, testLatency} {
		for _, end := range hub.ends {
			end.latency, end.remote.latency = latency, latency
		}
		n.runWithTraffic(10*time.Second, hub.ends[:5]...)
	}
	for index, end := range hub.ends {
		if count := len(end.eventTimes[EventDegraded]) + len(end.eventTimes[EventSpeedChanged]); count > 0 || end.GetRoundTrip() > 3*testLatency {
			t.Errorf("link %d was blamed %d times and has a round trip of %v, expected never and about %v", index, count, end.GetRoundTrip(), 2*testLatency)
		}
	}
}

func TestNewLinkThatWorksEndsTheSelfSuspicion(t *testing.T) {
	n, hub := newStar(30, testLatency)
	former := hub.ends
	for _, end := range former {
		end.setCut(true)
	}
	n.runWithTraffic(15*time.Second, former[:3]...)
	for _, expected := range []Health{HealthGood, HealthUnresponsive} {
		for index, end := range former {
			if end.GetHealth() != expected {
				t.Fatalf("link %d has health %d at %v, expected %d", index, end.GetHealth(), n.now, expected)
			}
		}
		n.connect(hub, n.addNode(), testLatency, testLatency)
		n.run(4 * testLatency)
	}
}

func TestLateTimersLengthenTimeoutsForAWhile(t *testing.T) {
	n, hub := newStar(10, testLatency)
	hub.RecordLateTimer(2 * time.Second)
	if delay := n.measureUnresponsiveDelay(hub.ends[0]); delay < 4*time.Second {
		t.Errorf("unresponsive after %v, expected at least 4s", delay)
	}
	if delay := n.measureUnresponsiveDelay(hub.ends[1]); delay > 1200*time.Millisecond {
		t.Errorf("unresponsive after %v once timers are punctual, expected at most 1.2s", delay)
	}
}

func TestLinkThatIsHeardButAcknowledgesNothingIsUnresponsive(t *testing.T) {
	n, hub := newStar(10, testLatency)
	end := hub.ends[0]
	end.isCut = true
	end.send(nil, ClassControl)
	for range 40 {
		end.remote.node.SendOnce(&end.remote.Link, Message{Type: testType})
		n.run(100 * time.Millisecond)
	}
	if end.GetHealth() != HealthUnresponsive {
		t.Errorf("health is %d after 4s, expected HealthUnresponsive", end.GetHealth())
	}
}

func TestLateNeighborIsSlowWithoutFlappingAndLearnsIt(t *testing.T) {
	n := newTestNetwork()
	n.loss = 0.02
	var all []*testEnd
	for range 6 {
		node := n.addNode()
		for _, other := range n.nodes[:len(n.nodes)-1] {
			end := n.connect(other, node, testLatency, testLatency)
			all = append(all, end, end.remote)
		}
	}
	late := n.nodes[0]
	n.runWithTraffic(3*time.Second, all...)
	for changeCount, delay := range []time.Duration{3 * time.Second, 0} {
		for _, end := range late.ends {
			end.latency = testLatency + delay
		}
		n.runWithTraffic(40*time.Second, all...)
		for _, end := range all {
			expected := 0
			if end.remote.node == late {
				expected = changeCount + 1
			}
			if times := end.eventTimes[EventSpeedChanged]; len(times) != expected {
				t.Fatalf("delay %v: a link's speed changed at %v, expected %d changes", delay, times, expected)
			}
		}
		for _, node := range n.nodes {
			if expected := node == late && delay > 0; node.IsSlow() != expected {
				t.Errorf("delay %v: IsSlow is %t, expected %t", delay, node.IsSlow(), expected)
			}
		}
	}
}

func TestPartitionIsFoundOnIdleLinksWithinTheRepairBudget(t *testing.T) {
	const linkCount, cutCount, duration = 60, 40, 20 * time.Second
	n, hub := newStar(linkCount, testLatency)
	for _, end := range hub.ends[:cutCount] {
		end.setCut(true)
	}
	hub.ends[0].send(nil, ClassControl)
	n.run(4 * time.Second)
	for index, end := range hub.ends {
		if isUnresponsive := end.GetHealth() == HealthUnresponsive; isUnresponsive != (index < cutCount) {
			t.Errorf("link %d has health %d after 4s, and links 0 to %d are cut", index, end.GetHealth(), cutCount-1)
		}
	}
	n.run(duration - 4*time.Second)
	probeCount := 0
	for _, end := range hub.ends {
		probeCount += end.sentCounts[wire.MsgPing]
	}
	if limit := MaxRepairTokens + int(duration/RepairTokenInterval); probeCount > limit {
		t.Errorf("%d probes were sent, expected at most %d", probeCount, limit)
	}
}

func TestEachUrgencyLeavesTokensToTheHigherOnes(t *testing.T) {
	n, hub := newStar(0, testLatency)
	countTokens := func(urgency Urgency) (count int) {
		for hub.TakeRepairTokens(1, urgency) {
			count++
		}
		return count
	}
	counts := [...]int{countTokens(UrgencyIdle), countTokens(UrgencyLow), countTokens(UrgencyHigh)}
	if expected := [...]int{MaxRepairTokens / 4, MaxRepairTokens / 4, MaxRepairTokens / 2}; counts != expected {
		t.Errorf("got %v tokens, expected %v", counts, expected)
	}
	if n.run(10 * RepairTokenInterval); countTokens(UrgencyHigh) != 10 {
		t.Error("the bucket did not gain 10 tokens in 10 intervals")
	}
}
