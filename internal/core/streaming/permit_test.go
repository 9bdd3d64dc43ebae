package streaming

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// buildRequests returns the requests of a publisher that counts only its own connection.
func buildRequests(requestID uint32, version ledger.Key, now wire.Time) ledger.KeyedSet {
	var l ledger.Ledger
	l.AddRequest(requestID, now, 1)
	l.Settle(requestID, now, ledger.Answer{Kind: ledger.AnswerNew, Version: version, UpdateCount: 1, PublishedAfter: now})
	return l.BuildKeyedSet(now)
}

func TestRegistryReservesRequestsForDelegatedPermits(t *testing.T) {
	var r Registry
	contract := &record.Contract{}
	r.RecordPublication(wire.Address{Peer: 1}, buildRequests(1, 5, startTime), 1, startTime, startTime)
	for _, c := range []struct {
		at            wire.Time
		expectedCount int
	}{{startTime, ledger.MaxRequestsPerVersion - delegatedCount}, {startTime + reservationTime, ledger.MaxRequestsPerVersion}} {
		grantedCount := 0
		for requestID := range uint32(20) {
			if r.Grant(requestID+1, contract, 1, c.at) {
				grantedCount++
			}
		}
		if grantedCount != c.expectedCount {
			t.Errorf("%d connections have permits at %v, expected %d", grantedCount, c.at, c.expectedCount)
		}
	}
	now := startTime + time.Minute
	if r.RecordPublication(wire.Address{Peer: 1}, buildRequests(1, 6, now), 1, now, now); !r.Grant(99, contract, 1, now) {
		t.Error("the next version has no permit")
	}
}

func TestRegistryGrantsTakeoverOnSideOfSplit(t *testing.T) {
	for _, publishedShare := range []float64{1, 0.7} {
		var r Registry
		if r.RecordPublication(wire.Address{Peer: 1}, buildRequests(1, 5, startTime), publishedShare, startTime, startTime); !r.Grant(2, &record.Contract{}, 0.7, startTime) {
			t.Errorf("a publication with the share %v has reserved all requests of a side", publishedShare)
		}
	}
}

func TestRegistryNamesRivalOnlyIfTwoPublishersTakeTurns(t *testing.T) {
	var r Registry
	for index, c := range []struct{ publisher, expectedRival wire.PeerID }{{1, 0}, {1, 0}, {2, 0}, {2, 0}, {1, 2}, {2, 1}, {2, 0}} {
		if rival := r.RecordPublication(wire.Address{Peer: c.publisher}, buildRequests(uint32(c.publisher), 5, startTime), 1, startTime, startTime); rival.Peer != c.expectedRival {
			t.Errorf("publication %d has the rival %d, expected %d", index, rival.Peer, c.expectedRival)
		}
	}
}
