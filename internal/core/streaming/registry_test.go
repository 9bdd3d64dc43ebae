package streaming

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

var contract = &record.Contract{MinInterval: time.Second, MaxInterval: 12 * time.Second}

// buildRequests returns the requests of a publisher that counts only its own connection.
func buildRequests(requestID uint32, version ledger.Key, now wire.Time) ledger.KeyedSet {
	var l ledger.Ledger
	l.AddRequest(requestID, now, 1)
	l.Settle(requestID, now, ledger.Answer{Kind: ledger.AnswerNew, Version: version, UpdateCount: 1, PublishedAfter: now})
	return l.BuildKeyedSet(now)
}

func buildRequest(peer wire.PeerID, contract *record.Contract, share float64) *Request {
	return &Request{Peer: peer, ID: uint32(peer), Contract: contract, Share: share}
}

// countGrants asks for 20 permits with ids from firstID on, and opens those that are granted if isUsed.
func countGrants(r *Registry, firstID wire.PeerID, isUsed bool, now wire.Time) (count int) {
	for peer := firstID; peer < firstID+20; peer++ {
		if q := buildRequest(peer, contract, 1); r.Grant(q, 0, now) {
			if count++; isUsed {
				r.RecordOpened(q, now)
			}
		}
	}
	return count
}

func TestRegistryKeepsRequestsForDelegatesAndForOverdueVersion(t *testing.T) {
	var r Registry
	r.RecordPublication(wire.Address{Peer: 1}, buildRequests(1, 5, startTime), contract, 1, startTime, startTime)
	r.RecordPublication(wire.Address{Peer: 2}, buildRequests(2, 5, startTime), contract, 1, startTime, startTime)
	// Two publishers have four delegates, and the last two requests wait until the version is overdue.
	for index, at := range []wire.Time{startTime, startTime + reservationTime, startTime + 2*contract.MaxInterval} {
		if count := countGrants(&r, wire.PeerID(100*(index+1)), true, at); count != 2 {
			t.Errorf("%d permits are granted at %v, expected 2", count, at)
		}
	}
	now := startTime + time.Minute
	if r.RecordPublication(wire.Address{Peer: 1}, buildRequests(1, 6, now), contract, 1, now, now); countGrants(&r, 1000, true, now) != 5 {
		t.Error("the next version does not start a new count")
	}
}

func TestUnusedPermitsExpire(t *testing.T) {
	var r Registry
	for index := range 5 {
		if count := countGrants(&r, wire.PeerID(100*(index+1)), false, startTime+time.Duration(index)*reservationTime); count != ledger.MaxRequestsPerVersion {
			t.Errorf("round %d has %d permits", index, count)
		}
	}
}

func TestRegistryGrantsTakeoverOnSideOfSplit(t *testing.T) {
	for _, publishedShare := range []float64{1, 0.7} {
		var r Registry
		if r.RecordPublication(wire.Address{Peer: 1}, buildRequests(1, 5, startTime), contract, publishedShare, startTime, startTime); !r.Grant(buildRequest(2, contract, 0.7), 0, startTime) {
			t.Errorf("a publication with the share %v has reserved all requests of a side", publishedShare)
		}
	}
}

func TestRegistryLimitsOpenConnectionsOfSampledFeed(t *testing.T) {
	var r Registry
	sampled := &record.Contract{Timing: record.TimingSampled, Period: time.Second}
	r.RecordPublication(wire.Address{Peer: 1}, ledger.KeyedSet{}, sampled, 1, startTime, startTime)
	for peer := range wire.PeerID(10) {
		q := buildRequest(peer+1, sampled, 1)
		if isGranted := r.Grant(q, 0, startTime); isGranted != (peer < ledger.MaxRequestsPerVersion-DelegateCount) {
			t.Errorf("connection %d is granted: %t", q.Peer, isGranted)
		} else if isGranted && r.RecordOpened(q, startTime) != (peer < maxDelegatorCount) {
			t.Errorf("connection %d is delegable: %t", q.Peer, peer >= maxDelegatorCount)
		}
	}
	if q, now := buildRequest(99, sampled, 1), startTime+2*reservationTime; !r.Grant(q, 0, now) || !r.RecordOpened(q, now) {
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
