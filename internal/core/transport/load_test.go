package transport

import (
	"bytes"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// newMeasuredStar returns a hub with 8 links whose uplink of AssumedUplinkRate has been measured.
func newMeasuredStar(latency time.Duration) (*testNetwork, *testNode) {
	n, hub := newStar(8, latency)
	hub.bytesPerSecond = AssumedUplinkRate
	hub.MeasureUplink()
	n.run(3 * time.Second)
	return n, hub
}

// runWithLoad sends a message of size bytes every interval, over each link in turn, and reports whether the hub was ever congested.
func (n *testNetwork) runWithLoad(hub *testNode, duration, interval time.Duration, size int) (wasCongested bool) {
	for step := range int(duration / interval) {
		hub.ends[step%len(hub.ends)].send(make([]byte, size), ClassControl)
		n.run(interval)
		wasCongested = wasCongested || hub.IsCongested()
	}
	return wasCongested
}

func TestLongLossyPathIsNoCongestion(t *testing.T) {
	// The path is long from the start, or becomes so after the links have measured it. The loads are about 70 and 45% of the uplink.
	for firstLatency, interval := range map[time.Duration]time.Duration{250 * time.Millisecond: 7 * time.Millisecond, 80 * time.Millisecond: 11 * time.Millisecond} {
		n, hub := newMeasuredStar(firstLatency)
		for _, end := range hub.ends {
			end.latency, end.remote.latency = 250*time.Millisecond, 250*time.Millisecond
		}
		n.runWithTraffic(10*time.Second, hub.ends...)
		n.loss = 0.04
		if n.runWithLoad(hub, 8*time.Second, interval, 500) {
			t.Errorf("first latency %v: the hub was congested by 500 bytes every %v", firstLatency, interval)
		}
	}
}

func TestQueueStaysBoundedWhenTheUplinkFallsBelowItsMeasuredRate(t *testing.T) {
	n, hub := newStar(8, 80*time.Millisecond)
	hub.bytesPerSecond = 5 * AssumedUplinkRate
	hub.MeasureUplink()
	n.run(time.Second)
	hub.bytesPerSecond = AssumedUplinkRate / 2
	n.runWithLoad(hub, 8*time.Second, 6*time.Millisecond, 500)
	for range 10 {
		if n.runWithLoad(hub, time.Second, 6*time.Millisecond, 500); hub.busyUntil-n.now > maxLinkQueueDelay {
			t.Fatalf("the driver's queue is %v long, expected at most %v", hub.busyUntil-n.now, maxLinkQueueDelay)
		}
	}
}

func TestCongestedPeerMeasuresItsUplink(t *testing.T) {
	n, hub := newStar(40, 250*time.Millisecond)
	hub.bytesPerSecond = 5 * AssumedUplinkRate
	for range 300 {
		hub.ends[0].send(make([]byte, 1000), ClassControl)
	}
	if n.run(3 * time.Second); hub.GetUplinkRate() < 3*AssumedUplinkRate {
		t.Errorf("the rate is %.0f B/s, expected about %.0f", hub.GetUplinkRate(), hub.bytesPerSecond)
	}
}

func TestTrafficOutsideTheModelBuildsNoLongQueue(t *testing.T) {
	n, hub := newMeasuredStar(80 * time.Millisecond)
	hub.bytesPerSecond *= 0.85
	n.runWithLoad(hub, 5*time.Second, 4*time.Millisecond, 500)
	for range 20 {
		if n.runWithLoad(hub, 500*time.Millisecond, 4*time.Millisecond, 500); hub.busyUntil-n.now > congestionDelay {
			t.Fatalf("the driver's queue is %v long, expected at most %v", hub.busyUntil-n.now, congestionDelay)
		}
	}
}

func TestUrgentMessageOvertakesTheBacklogOfOtherClasses(t *testing.T) {
	for _, class := range []Class{ClassSubscription, ClassControl, ClassDeferrable} {
		n, hub := newMeasuredStar(40 * time.Millisecond)
		for range 400 {
			hub.ends[0].send(make([]byte, 1000), class)
		}
		n.run(time.Second)
		hub.ends[1].send([]byte("urgent"), ClassUrgent)
		hub.SendUpdate(&hub.ends[2].Link, Message{Type: testType, Body: []byte("update")}, 1)
		n.run(400 * time.Millisecond)
		if urgentCount, updateCount := len(hub.ends[1].remote.received), len(hub.ends[2].remote.received); urgentCount != 1 || updateCount != 1 {
			t.Errorf("class %d: %d urgent messages and %d updates have arrived after 400 ms, expected 1 of each", class, urgentCount, updateCount)
		}
		if expected := class != ClassDeferrable; hub.IsCongested() != expected {
			t.Errorf("class %d: IsCongested is %t, expected %t", class, !expected, expected)
		}
	}
}

func TestOverlayGetsTheWholeUplinkIfItNeedsIt(t *testing.T) {
	n, hub := newMeasuredStar(40 * time.Millisecond)
	for range 300 {
		hub.ends[0].send(make([]byte, 1000), ClassUrgent)
		hub.ends[1].send(make([]byte, 1000), ClassSubscription)
	}
	n.run(500 * time.Millisecond)
	for range 50 {
		hub.ends[2].send(make([]byte, 1000), ClassOverlay)
	}
	if n.run(900 * time.Millisecond); len(hub.ends[2].remote.received) != 50 {
		t.Errorf("%d messages have arrived after 900 ms, expected 50", len(hub.ends[2].remote.received))
	}
}

func TestMessagesOfOneEventShareAPacket(t *testing.T) {
	n, hub := newMeasuredStar(40 * time.Millisecond)
	n.runWithLoad(hub, 3*time.Second, 10*time.Millisecond, 500)
	end := hub.ends[0]
	end.sentCounts, end.remote.received = [testType + 1]int{}, nil
	for _, class := range []Class{ClassUrgent, ClassOverlay, ClassControl, ClassDeferrable} {
		end.send([]byte("message"), class)
		hub.SendUpdate(&end.Link, Message{Type: testType, Body: []byte("update")}, wire.FeedID(class)+1)
	}
	n.run(time.Second)
	// The first update does not wait for the end of the event.
	if packetCount, received := end.sentCounts[testType]+end.sentCounts[wire.MsgBundle], bytes.Join(end.remote.received, nil); packetCount != 2 ||
		bytes.Count(received, []byte("message")) != 4 || bytes.Count(received, []byte("update")) != 4 {
		t.Errorf("%d packets have carried %d messages, expected 2 and 8", packetCount, len(end.remote.received))
	}
}

func countRepairTokens(node *testNode) (count int) {
	for node.TakeRepairTokens(1, UrgencyHigh) {
		count++
	}
	return count
}

func TestProbesLeaveTheRepairTokens(t *testing.T) {
	n, hub := newStar(40, 40*time.Millisecond)
	for _, end := range hub.ends[:20] {
		end.setCut(true)
	}
	n.runWithTraffic(2*time.Second, hub.ends...)
	if count := countRepairTokens(hub); count != MaxRepairTokens {
		t.Errorf("%d tokens are left after 20 links have failed, expected %d", count, MaxRepairTokens)
	}
}

func TestRepairBudgetFollowsTheSpareUplink(t *testing.T) {
	n, hub := newMeasuredStar(40 * time.Millisecond)
	if count := countRepairTokens(hub); count < 4*MaxRepairTokens {
		t.Errorf("an idle uplink has %d tokens, expected at least %d", count, 4*MaxRepairTokens)
	}
	n.runWithLoad(hub, 15*time.Second, 4*time.Millisecond, 500)
	if count := countRepairTokens(hub); count > 3*MaxRepairTokens/2 {
		t.Errorf("a full uplink has %d tokens, expected about %d", count, MaxRepairTokens)
	}
}

func TestWaitForOneLinkIsNoCongestion(t *testing.T) {
	n, hub := newMeasuredStar(40 * time.Millisecond)
	end := hub.ends[0]
	end.latency = time.Second
	n.runWithTraffic(3*time.Second, hub.ends...)
	for range 12 {
		end.send(make([]byte, 1000), ClassControl)
	}
	n.run(testStep)
	end.latency = 40 * time.Millisecond
	for range 30 {
		if n.run(100 * time.Millisecond); hub.IsCongested() {
			t.Fatal("the hub is congested with an idle uplink")
		}
	}
}
