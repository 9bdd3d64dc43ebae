package transport

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func TestIdleMessagesLetLaterOnesPassAndAreNotRetransmitted(t *testing.T) {
	const idleCount, bodyBytes = 30, 600
	n, hub := newStar(idleCount+1, 40*time.Millisecond)
	hub.bytesPerSecond = AssumedUplinkRate
	urgent, lossy := hub.ends[idleCount], hub.ends[0]
	lossy.isCut = true
	for _, end := range hub.ends[:idleCount] {
		hub.SendWhenIdle(&end.Link, Message{Type: testType, Body: make([]byte, bodyBytes)})
	}
	n.run(10 * time.Millisecond)
	receivedCount := len(urgent.remote.received)
	hub.SendUpdate(&urgent.Link, Message{Type: testType, Body: make([]byte, bodyBytes)}, 1)
	// All idle messages would take 160 ms of the uplink.
	if n.run(70 * time.Millisecond); len(urgent.remote.received) != receivedCount+1 {
		t.Errorf("an update has not crossed a link of 40 ms in 70 ms, expected it to pass the idle messages")
	}
	n.run(2 * time.Second)
	for index, end := range hub.ends[:idleCount] {
		if end.sentCounts[testType] != 1 {
			t.Errorf("idle message %d was sent %d times, expected once", index, end.sentCounts[testType])
		}
	}
}

func TestIdleMessageIsDroppedWhileTheUplinkStaysBusy(t *testing.T) {
	n, hub := newStar(2, 40*time.Millisecond)
	busy, waiting := hub.ends[0], hub.ends[1]
	hub.SendWhenIdle(&waiting.Link, Message{Type: testType})
	for range 2 * idleMessageLifetime / (20 * time.Millisecond) {
		for range 4 {
			hub.SendOnce(&busy.Link, Message{Type: testType, Body: make([]byte, MaxBodyBytes)})
		}
		n.run(20 * time.Millisecond)
	}
	if n.run(2 * time.Second); waiting.sentCounts[testType] != 0 {
		t.Errorf("the idle message was sent %d times, expected never", waiting.sentCounts[testType])
	}
}

func TestIdleMessageArrivesInFragmentsUpToItsLimit(t *testing.T) {
	n, hub := newStar(1, 40*time.Millisecond)
	end := hub.ends[0]
	receivedCount := len(end.remote.received)
	for _, size := range []int{MaxIdleMessageBytes + 1, MaxIdleMessageBytes} {
		hub.SendWhenIdle(&end.Link, Message{Type: testType, Head: []byte{1}, Body: make([]byte, size-1)})
	}
	n.run(time.Second)
	if received := end.remote.received[receivedCount:]; len(received) != 1 || len(received[0]) != MaxIdleMessageBytes {
		t.Errorf("%d messages have arrived, expected only that of %d bytes", len(received), MaxIdleMessageBytes)
	}
}

func TestLastUpdatesAreOvertakenAndAllArrive(t *testing.T) {
	const lastCount, bodyBytes = 35, 600
	n, hub := newJitteryStar(AssumedUplinkRate, 40*time.Millisecond)
	n.loss = 0
	hub.MeasureUplink()
	n.run(2 * time.Second)
	urgent, last := hub.ends[0], hub.ends[1]
	urgentCount, lastReceivedCount := len(urgent.remote.received), len(last.remote.received)
	for index := range lastCount {
		hub.SendUpdateLast(&last.Link, Message{Type: testType, Body: make([]byte, bodyBytes)}, wire.FeedID(index+1))
	}
	n.run(10 * time.Millisecond)
	hub.SendUpdate(&urgent.Link, Message{Type: testType, Body: make([]byte, bodyBytes)}, 1)
	// The others take 190 ms of the uplink.
	if n.run(100 * time.Millisecond); len(urgent.remote.received) != urgentCount+1 {
		t.Error("an update has not crossed a link of 40 ms in 100 ms, expected it to pass those of SendUpdateLast")
	}
	if n.run(time.Second); len(last.remote.received) != lastReceivedCount+lastCount {
		t.Errorf("%d updates of SendUpdateLast have arrived, expected %d", len(last.remote.received)-lastReceivedCount, lastCount)
	}
}
