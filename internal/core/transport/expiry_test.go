package transport

import (
	"slices"
	"testing"
	"time"
)

func TestQueuedTransferExpiresWhileAnswersFillTheWindow(t *testing.T) {
	n, hub := newStar(4, 40*time.Millisecond)
	hub.bytesPerSecond = AssumedUplinkRate
	for index := range 400 {
		hub.ends[index%4].send(make([]byte, 12_000), [...]Class{ClassInteractive, ClassControl}[index/4%2])
	}
	n.run(bulkTimeout + 100*time.Millisecond)
	if count := hub.GetUsage().TransferCount; count != 0 {
		t.Errorf("%d transfers are queued after bulkTimeout, expected none", count)
	}
}

func TestExpiredMessageDropsNoFreshOneOfItsLink(t *testing.T) {
	n, hub := newStar(1, 40*time.Millisecond)
	end := hub.ends[0]
	hub.window = 0
	end.send([]byte("expired"), ClassControl)
	n.run(queueTimeout + 100*time.Millisecond)
	end.send([]byte("fresh"), ClassControl)
	hub.window = initialWindow
	n.run(time.Second)
	if received := end.remote.received; len(received) != 1 || !slices.Equal(received[0], []byte("fresh")) {
		t.Errorf("received %q, expected only the fresh message", received)
	}
}

func TestUpdateDoesNotExpireWithTheOneThatItReplaces(t *testing.T) {
	n, hub := newStar(1, 40*time.Millisecond)
	end := hub.ends[0]
	hub.window = 0
	hub.SendUpdate(&end.Link, Message{Type: testType, Body: []byte("first")}, 1)
	n.run(queueTimeout - 100*time.Millisecond)
	hub.SendUpdate(&end.Link, Message{Type: testType, Body: []byte("second")}, 1)
	n.run(200 * time.Millisecond)
	hub.window = initialWindow
	n.run(time.Second)
	if received := end.remote.received; len(received) != 1 || !slices.Equal(received[0], []byte("second")) {
		t.Errorf("received %q, expected only the second update", received)
	}
}
