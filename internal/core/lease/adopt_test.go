package lease

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestAdoptingTheKnownVersionKeepsItsBounds(t *testing.T) {
	const foundAt = 1000 * time.Hour
	contract := &record.Contract{Timing: record.TimingNone, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}
	known := &record.Record{Version: 7, PublishedAt: 1_800_000_000_123}
	for _, confirmedAt := range []time.Duration{foundAt - 200*time.Millisecond, foundAt + 4*time.Second} {
		var e Evidence
		e.forgetPhase(contract, &Observation{ReceivedAt: foundAt})
		e.confirmedAt = confirmedAt
		expected := e.publishedAfter
		if e.Adopt(contract, known, known, Claim{CheckedAt: foundAt + 8*time.Second}, foundAt+9*time.Second); e.publishedAfter != expected || e.LagSeenAt != 0 {
			t.Errorf("confirmed at %v: got bounds %v and lag at %v, expected %v and none", confirmedAt, e.publishedAfter, e.LagSeenAt, expected)
		}
	}
}

func TestEvidenceThatASlowLinkDatedEarlyProvesNoLag(t *testing.T) {
	const foundAt, dateError, interval = 1000 * time.Hour, 3800 * time.Millisecond, 4007 * time.Millisecond
	contract := &record.Contract{Timing: record.TimingNone, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}
	known := &record.Record{Version: 7, PublishedAt: 1_800_000_000_123}
	fetched := &record.Record{Version: 8, PublishedAt: known.PublishedAt + interval.Milliseconds()}
	for missedAfter, expected := range map[time.Duration]bool{interval - time.Second: false, interval + time.Second: true} {
		var e Evidence
		e.forgetPhase(contract, &Observation{ReceivedAt: foundAt - dateError})
		e.AllowForTransit(known, dateError)
		e.confirmedAt = foundAt + missedAfter
		if e.observePublication(contract, known, fetched, &Observation{ReceivedAt: foundAt + 7*time.Second}); (e.LagSeenAt != 0) != expected {
			t.Errorf("a miss after %v: proof of lag is %t, expected %t", missedAfter, e.LagSeenAt != 0, expected)
		}
	}
}
