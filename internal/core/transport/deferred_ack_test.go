package transport

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// runExchange has the hub and each neighbor send each other about 8 messages a second, at random times, which loads the hub.
func (n *testNetwork) runExchange(hub *testNode, duration time.Duration) {
	for range duration / (8 * time.Millisecond) {
		hub.ends[n.random.IntN(len(hub.ends))].send(make([]byte, 200), ClassControl)
		hub.ends[n.random.IntN(len(hub.ends))].remote.send(make([]byte, 200), ClassControl)
		n.run(8 * time.Millisecond)
	}
}

func newLoadedStar() (*testNetwork, *testNode) {
	n, hub := newMeasuredStar(80 * time.Millisecond)
	n.runExchange(hub, 4*time.Second)
	for _, end := range hub.ends {
		end.sentCounts, end.remote.sentCounts, end.received = [testType + 1]int{}, [testType + 1]int{}, nil
	}
	return n, hub
}

func TestLoadedPeerSendsItsAcksWithData(t *testing.T) {
	for _, isThrottled := range []bool{false, true} {
		n, hub := newLoadedStar()
		hub.isThrottled = isThrottled
		n.runExchange(hub, 5*time.Second)
		n.run(time.Second)
		var ackCount, sentCount, receivedCount int
		for _, end := range hub.ends {
			ackCount, sentCount, receivedCount = ackCount+end.sentCounts[wire.MsgAck], sentCount+end.remote.sentCounts[testType], receivedCount+len(end.received)
			if roundTrip := end.remote.GetRoundTrip(); !isThrottled && (roundTrip < 160*time.Millisecond || roundTrip > 175*time.Millisecond) {
				t.Errorf("the round trip is %v, expected about 160 ms", roundTrip)
			}
		}
		if sentCount > receivedCount || (ackCount < receivedCount/4) == isThrottled {
			t.Errorf("isThrottled %t: %d messages took %d packets and %d acknowledgements, expected no retransmission, and under a quarter as many only if not throttled",
				isThrottled, receivedCount, sentCount, ackCount)
		}
	}
}

func TestDeferredAckGivesTheExactClockOffset(t *testing.T) {
	n, hub := newLoadedStar()
	n.run(500 * time.Millisecond)
	// After this time the earlier samples bound nothing.
	n.now += time.Hour
	end := hub.ends[0].remote
	n.run(testStep)
	end.send([]byte("sample"), ClassControl)
	if n.run(200 * time.Millisecond); end.GetInFlightBytes() == 0 {
		t.Fatal("the acknowledgement was not deferred")
	}
	n.run(maxAckDelay)
	if offsetError := int32(end.GetClockOffset() - wire.ToStamp(hub.clockOffset-end.node.clockOffset)); end.GetInFlightBytes() > 0 || offsetError < -2 || offsetError > 2 {
		t.Errorf("the clock offset is wrong by %d ms with %d bytes in flight, expected at most 2 and none", offsetError, end.GetInFlightBytes())
	}
}

func TestUpdatesAndIdlePeersAreAcknowledgedAtOnce(t *testing.T) {
	n, hub := newMeasuredStar(80 * time.Millisecond)
	hub.ends[0].send([]byte("idle"), ClassControl)
	if n.run(170 * time.Millisecond); hub.ends[0].GetInFlightBytes() != 0 {
		t.Error("the packet of an idle peer is unacknowledged after a round trip")
	}
	n, hub = newLoadedStar()
	n.run(300 * time.Millisecond)
	hub.SendUpdate(&hub.ends[0].Link, Message{Type: testType, Body: []byte("update")}, 1)
	hub.ends[1].send([]byte("control"), ClassControl)
	if n.run(170 * time.Millisecond); hub.ends[0].GetInFlightBytes() != 0 || hub.ends[1].GetInFlightBytes() == 0 {
		t.Errorf("%d bytes of an update and %d of another message are in flight after a round trip, expected only the latter",
			hub.ends[0].GetInFlightBytes(), hub.ends[1].GetInFlightBytes())
	}
}

func TestDeferredAcksDelayFailureDetectionByTheirLimitAtMost(t *testing.T) {
	n, hub := newLoadedStar()
	end, cutAt := hub.ends[0], n.now
	end.setCut(true)
	end.send([]byte("lost"), ClassControl)
	n.runExchange(hub, 2*time.Second)
	if times, limit := end.eventTimes[EventDegraded], end.getUnresponsiveTimeout()+maxAckDelay+20*time.Millisecond; len(times) != 2 || times[1]-cutAt > limit {
		t.Errorf("the link was cut at %v and degraded at %v, expected twice within %v", cutAt, times, limit)
	}
}

func TestPacketWithAnInvalidAckCountIsDropped(t *testing.T) {
	n, hub := newStar(1, testStep)
	for _, packet := range [][]byte{{byte(testType), trailerFlag, 0, 0}, {byte(testType), trailerFlag, 0, 1, 7, 1}} {
		hub.Receive(&hub.ends[0].Link, packet)
	}
	if n.run(time.Second); len(hub.ends[0].received) != 0 {
		t.Errorf("received %q, expected nothing", hub.ends[0].received)
	}
}
