package transport

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func (n *testNetwork) drawBytes(count int) []byte {
	drawn := make([]byte, count)
	for index := range drawn {
		drawn[index] = byte(n.random.Uint32())
	}
	return drawn
}

func TestEveryMessageArrivesIntactDespiteLossAndReordering(t *testing.T) {
	for _, class := range []Class{ClassControl, ClassOverlay, ClassInteractive, ClassBackground} {
		n, hub := newStar(1, 40*time.Millisecond)
		end := hub.ends[0]
		n.loss, end.jitter = 0.1, 30*time.Millisecond
		var expected [][]byte
		for _, size := range []int{1, 100, MaxBodyBytes, MaxBodyBytes + 1, 2 * fragmentBytes, 60_000} {
			expected = append(expected, n.drawBytes(size))
			end.send(expected[len(expected)-1], class)
		}
		n.run(10 * time.Second)
		received := end.remote.received
		slices.SortFunc(received, func(a, b []byte) int { return len(a) - len(b) })
		if !slices.EqualFunc(received, expected, bytes.Equal) {
			t.Errorf("class %d: received %d messages, expected the %d that were sent", class, len(received), len(expected))
		}
		if usage := hub.GetUsage(); usage != (Usage{}) {
			t.Errorf("class %d: usage is %+v at the end, expected none", class, usage)
		}
	}
}

func TestFullWindowReleasesClassesInOrderAndOnlyTheNewestUpdate(t *testing.T) {
	n, hub := newStar(2, 40*time.Millisecond)
	for hub.HasRoom() {
		hub.SendNow(&hub.ends[1].Link, Message{Type: testType, Body: make([]byte, MaxBodyBytes)})
	}
	end := hub.ends[0]
	end.send([]byte("background"), ClassBackground)
	for _, body := range []string{"update 1", "update 2"} {
		hub.SendUpdate(&end.Link, Message{Type: testType, Body: []byte(body)}, 7)
	}
	end.send([]byte("control"), ClassControl)
	end.send([]byte("overlay"), ClassOverlay)
	end.send([]byte("interactive"), ClassInteractive)
	n.run(time.Second)
	const expected = "interactive, overlay, control, update 2, background"
	if order := string(bytes.Join(end.remote.received, []byte(", "))); order != expected {
		t.Errorf("the order is %q, expected %q", order, expected)
	}
}

func TestStreamedMessageCompletesOnlyIfTheRelayAcceptsIt(t *testing.T) {
	for _, isAccepted := range []bool{true, false} {
		n, hub := newStar(2, 40*time.Millisecond)
		source, recipient := hub.ends[0].remote, hub.ends[1]
		hub.onFirstFragment = func(a *Assembly) { hub.Stream(a, testType, 7, a.GetFirstFragment(), []*Link{&recipient.Link}) }
		var earlyCount int
		hub.onMessage = func(*testEnd) {
			if earlyCount = recipient.sentCounts[wire.MsgFragment]; isAccepted {
				hub.AcceptStream(7)
			}
		}
		body := n.drawBytes(40 * fragmentBytes)
		source.send(body, ClassControl)
		n.run(5 * time.Second)
		if earlyCount == 0 {
			t.Error("no fragment was passed on before the message was complete")
		}
		if isComplete := slices.ContainsFunc(recipient.remote.received, func(b []byte) bool { return bytes.Equal(b, body) }); isComplete != isAccepted {
			t.Errorf("isComplete is %t with isAccepted %t", isComplete, isAccepted)
		}
	}
}

func TestAbandonedFragmentsAreFreed(t *testing.T) {
	n, hub := newStar(1, 40*time.Millisecond)
	receiver := hub.ends[0].remote.node
	transfer := bulkTransfer{byteCount: 2 * fragmentBytes, Message: Message{Type: testType, Body: make([]byte, 2*fragmentBytes)}}
	hub.SendNow(&hub.ends[0].Link, transfer.buildFragment())
	if n.run(time.Second); receiver.GetUsage().AssemblyBytes != fragmentBytes {
		t.Fatalf("got %d buffered bytes, expected one fragment", receiver.GetUsage().AssemblyBytes)
	}
	if n.run(bulkTimeout + time.Second); receiver.GetUsage().AssemblyBytes != 0 {
		t.Errorf("got %d buffered bytes after the timeout, expected 0", receiver.GetUsage().AssemblyBytes)
	}
}

func TestReclaimOffersSentAndQueuedMessagesOnce(t *testing.T) {
	n, hub := newStar(4, 40*time.Millisecond)
	end := hub.ends[0]
	end.setCut(true)
	end.send([]byte("sent"), ClassControl)
	n.run(time.Second)
	end.send([]byte("queued"), ClassControl)
	n.run(testStep)
	var offered [][]byte
	for range 2 {
		hub.Reclaim(&end.Link, func(_ wire.MessageType, body []byte) bool {
			offered = append(offered, body)
			return true
		})
	}
	if bodies := string(bytes.Join(offered, []byte(", "))); bodies != "sent, queued" {
		t.Errorf("Reclaim offered %q, expected the sent and the queued message", bodies)
	}
}

func FuzzReceive(f *testing.F) {
	for kind := range byte(testType) + 1 {
		f.Add([]byte{kind, 0, 1, 2, 0, 0, 0, 0, 0, 4, byte(testType), 1})
		f.Add([]byte{kind, attemptProbe, 1, 2, 255, 255, 255, 255, 255, 255})
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		n, hub := newStar(1, testStep)
		end := hub.ends[0]
		hub.Receive(&end.Link, packet)
		end.send([]byte("next"), ClassControl)
		if n.run(time.Second); len(end.remote.received) != 1 {
			t.Errorf("%d messages arrived after packet %x, expected 1", len(end.remote.received), packet)
		}
	})
}
