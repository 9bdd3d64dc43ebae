package transport

import (
	"slices"
	"testing"
	"time"
)

func TestShortReplyLeavesWhileRequestsAndOverlayMessagesFillTheWindow(t *testing.T) {
	n, hub := newStar(2, 250*time.Millisecond)
	hub.bytesPerSecond = AssumedUplinkRate
	reply := n.drawBytes(3 * fragmentBytes)
	for step := range 400 {
		if step == 100 {
			hub.ends[0].send(reply, ClassInteractive)
		}
		hub.ends[1].send(make([]byte, 600), ClassInteractive)
		hub.ends[1].send(make([]byte, MaxBodyBytes), ClassOverlay)
		n.run(5 * time.Millisecond)
	}
	if received := hub.ends[0].remote.received; len(received) != 1 || !slices.Equal(received[0], reply) {
		t.Errorf("%d messages have arrived after 1.5 s, expected the reply", len(received))
	}
}

func TestDelayedLinkDoesNotHoldTheWindowOfTheOthers(t *testing.T) {
	n, hub := newStar(4, 40*time.Millisecond)
	delayed, other := hub.ends[0], hub.ends[1]
	delayed.latency = 2 * time.Second
	n.runWithTraffic(8*time.Second, hub.ends...)
	for range int(2 * initialWindow / 1000) {
		hub.SendNow(&delayed.Link, Message{Type: testType, Body: make([]byte, 1000)})
	}
	other.remote.received = nil
	other.send([]byte("control"), ClassControl)
	if n.run(100 * time.Millisecond); len(other.remote.received) != 1 {
		t.Errorf("%d messages have arrived on another link after 100 ms, expected 1", len(other.remote.received))
	}
}

func TestWindowGrowsOverLongRoundTrips(t *testing.T) {
	n, hub := newStar(4, 250*time.Millisecond)
	hub.bytesPerSecond, hub.window = AssumedUplinkRate, minWindow
	for step := range 1000 {
		hub.ends[step%4].send(make([]byte, 1000), ClassControl)
		n.run(10 * time.Millisecond)
	}
	if hub.window < initialWindow {
		t.Errorf("the window is %.0f bytes after 10 s of backlog, expected at least %.0f", hub.window, initialWindow)
	}
}

func TestPeerWithThousandsOfFeedsDoesNotSuspectAStalledNeighbor(t *testing.T) {
	for feedCount, expected := range map[int]bool{12: true, 8192: false} {
		n, hub := newStar(4, time.Millisecond)
		hub.AddWatchedFeeds(feedCount)
		hub.ends[0].setCut(true)
		n.runWithTraffic(500*time.Millisecond, hub.ends...)
		if n.run(300 * time.Millisecond); hub.ends[0].IsSilent() != expected {
			t.Errorf("with %d feeds IsSilent is %t after 800 ms, expected %t", feedCount, !expected, expected)
		}
		if n.runWithTraffic(2*time.Second, hub.ends...); hub.ends[0].GetHealth() != HealthUnresponsive {
			t.Errorf("with %d feeds the health is %d after 2.8 s, expected %d", feedCount, hub.ends[0].GetHealth(), HealthUnresponsive)
		}
	}
}

func TestBacklogOfRepliesLeavesHalfOfTheUplinkAndExpires(t *testing.T) {
	for _, replyBytes := range []int{3000, 12_000} {
		n, hub := newStar(4, 40*time.Millisecond)
		hub.bytesPerSecond = AssumedUplinkRate
		for index := range 400 {
			hub.ends[index%3].send(make([]byte, replyBytes), ClassInteractive)
		}
		n.run(time.Second)
		if !hub.HasInteractiveBacklog(nil, maxInteractiveDelay) {
			t.Errorf("replies of %d bytes are no backlog after 1 s", replyBytes)
		}
		hub.SendUpdate(&hub.ends[3].Link, Message{Type: testType, Body: make([]byte, 40_000)}, 1)
		hub.ends[3].send([]byte("control"), ClassControl)
		if n.run(2 * time.Second); len(hub.ends[3].remote.received) != 2 {
			t.Errorf("%d messages have passed replies of %d bytes in 2 s, expected 2", len(hub.ends[3].remote.received), replyBytes)
		}
		if n.run(interactiveTimeout - time.Second); hub.GetUsage().TransferCount != 0 {
			t.Errorf("%d replies of %d bytes are queued after interactiveTimeout, expected none", hub.GetUsage().TransferCount, replyBytes)
		}
	}
}
