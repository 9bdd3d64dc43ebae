package lease_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// See journal/fixes/again-1-again-4-lease-of-a-replayed-version.md.
const replayStart = time.Hour

// startReplay returns a subscription that is requested at replayStart, and a function that gives it a message of age after delay.
func startReplay() (*lease.Subscription, func(age, delay time.Duration) lease.Arrival) {
	utc, stream := time.UnixMilli(1_800_000_000_000), lease.NewStream(replayStart)
	var reference lease.ReferenceClock
	reference.AddSample(replayStart, utc, utc)
	subscription, count := stream.Subscribe(false, replayStart), byte(0)
	return &subscription, func(age, delay time.Duration) lease.Arrival {
		count++
		fetched := &record.Record{PublishedAt: utc.Add(-age).UnixMilli()}
		fetched.Hash[0] = count
		return stream.Receive(&subscription, &record.Contract{IsUnversioned: true}, fetched, &reference, replayStart+delay)
	}
}

func TestFirstVersionOfAPacedReplayIsNotCurrent(t *testing.T) {
	knownbug.ExpectFailure(t, "again-1", "is current before its successor", func(t *testing.T) {
		const gap = 200 * time.Millisecond
		subscription, receive := startReplay()
		receive(10*time.Minute, 0)
		first := *subscription
		if receive(9*time.Minute, gap); first.CurrentAt >= replayStart && first.ReadyAt < replayStart+gap {
			t.Errorf("a version that was replaced 9 minutes ago is current before its successor arrives, from %v on", first.ReadyAt-replayStart)
		}
	})
}
