package streaming

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

var contract = &record.Contract{}

// buildRequests returns the requests of a publisher that counts only its own connection.
func buildRequests(requestID uint32, version ledger.Key, now wire.Time) ledger.KeyedSet {
	var l ledger.Ledger
	l.AddRequest(requestID, now, 1)
	l.Settle(requestID, now, ledger.Answer{Kind: ledger.AnswerNew, Version: version, UpdateCount: 1, PublishedAfter: now})
	return l.BuildKeyedSet(now)
}

func TestRegistryReservesRequestsForDelegatedPermits(t *testing.T) {
	var r Registry
	r.RecordPublication(wire.Address{Peer: 1}, buildRequests(1, 5, startTime), contract, 1, startTime, startTime)
	for _, c := range []struct {
		at            wire.Time
		expectedCount int
	}{{startTime, ledger.MaxRequestsPerVersion - delegatedCount}, {startTime + reservationTime, ledger.MaxRequestsPerVersion}} {
		grantedCount := 0
		for requestID := range uint32(20) {
			if r.Grant(wire.PeerID(requestID+1), requestID+1, contract, 1, c.at) {
				grantedCount++
			}
		}
		if grantedCount != c.expectedCount {
			t.Errorf("%d connections have permits at %v, expected %d", grantedCount, c.at, c.expectedCount)
		}
	}
	now := startTime + time.Minute
	if r.RecordPublication(wire.Address{Peer: 1}, buildRequests(1, 6, now), contract, 1, now, now); !r.Grant(99, 99, contract, 1, now) {
		t.Error("the next version has no permit")
	}
}

func TestRegistryGrantsTakeoverOnSideOfSplit(t *testing.T) {
	for _, publishedShare := range []float64{1, 0.7} {
		var r Registry
		if r.RecordPublication(wire.Address{Peer: 1}, buildRequests(1, 5, startTime), contract, publishedShare, startTime, startTime); !r.Grant(2, 2, contract, 0.7, startTime) {
			t.Errorf("a publication with the share %v has reserved all requests of a side", publishedShare)
		}
	}
}

func TestRegistryLimitsOpenConnectionsOfSampledFeed(t *testing.T) {
	var r Registry
	sampled := &record.Contract{Timing: record.TimingSampled, Period: time.Second}
	r.RecordPublication(wire.Address{Peer: 1}, ledger.KeyedSet{}, sampled, 1, startTime, startTime)
	for peer := range wire.PeerID(10) {
		if isGranted := r.Grant(peer+1, 7, sampled, 1, startTime); isGranted != (peer < ledger.MaxRequestsPerVersion-delegatedCount) || r.IsDelegable(sampled, startTime) != (peer < maxDelegatorCount) {
			t.Errorf("connection %d is granted: %t, and delegable: %t", peer+1, isGranted, r.IsDelegable(sampled, startTime))
		}
	}
	if now := startTime + reservationTime; !r.Grant(99, 7, sampled, 1, now) || !r.IsDelegable(sampled, now) {
		t.Error("connections that have published nothing still count")
	}
}

func TestRegistryNamesRivalOnlyIfTwoPublishersTakeTurns(t *testing.T) {
	var r Registry
	for index, c := range []struct{ publisher, expectedRival wire.PeerID }{{1, 0}, {1, 0}, {2, 0}, {2, 0}, {1, 2}, {2, 1}, {2, 0}} {
		if rival := r.RecordPublication(wire.Address{Peer: c.publisher}, buildRequests(uint32(c.publisher), 5, startTime), contract, 1, startTime, startTime); rival.Peer != c.expectedRival {
			t.Errorf("publication %d has the rival %d, expected %d", index, rival.Peer, c.expectedRival)
		}
	}
}
