package streaming

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Registry is a root's count of the connections, of any group, that may have received its feed's version. The zero value is empty.
type Registry struct {
	// Ledger has the connections that were opened.
	Ledger ledger.Ledger
	// reservations are the permits that may yet be used. Most that are not were for a needless takeover, and must not use up a version's limit.
	// A sampled feed has too many versions to list, and each open connection receives each once, so its publishers have reservations too.
	reservations []reservation
	// publishers are the last two different ones, the latest first.
	publishers [maxDelegatorCount]publisher
}

type reservation struct {
	peer      wire.PeerID
	requestID uint32
	expiresAt wire.Time
}

type publisher struct {
	wire.Address
	// delegatedUntil is the time until which its successors may use its permit.
	delegatedUntil wire.Time
}

// Request is a connection for which a peer asks, on a side with Share.
type Request struct {
	Peer     wire.PeerID
	ID       uint32
	Contract *record.Contract
	Share    float64
}

func (q *Request) isSampled() bool { return q.Contract.Timing == record.TimingSampled }

// CountLastRequests returns how many of its requests the version of l keeps at now. One that has had all stops
// its feed for 10 minutes, so the last ones wait until it should have been replaced.
func CountLastRequests(l *ledger.Ledger, contract *record.Contract, share float64, now wire.Time) int {
	if l.GetVersion() == 0 || now >= l.GetReplacedTime(contract) {
		return 0
	}
	return ledger.ComputeVersionLimit(share) / 4
}

// countRemaining returns how many more connections the side of q may open.
func (r *Registry) countRemaining(q *Request, now wire.Time) int {
	r.reservations = slices.DeleteFunc(r.reservations, func(other reservation) bool { return now >= other.expiresAt || r.Ledger.HasRequest(other.requestID) })
	return r.Ledger.CountRemainingRequests(now, q.Contract, q.Share) - len(r.reservations)
}

func (r *Registry) findReservation(q *Request) int {
	return slices.IndexFunc(r.reservations, func(other reservation) bool {
		return other.peer == q.Peer && (other.requestID == q.ID || q.isSampled())
	})
}

func (r *Registry) reserve(q *Request, now wire.Time) {
	added := reservation{q.Peer, q.ID, now + reservationTime}
	if q.isSampled() {
		added.expiresAt += q.Contract.Period
	}
	if index := r.findReservation(q); index >= 0 {
		r.reservations[index] = added
	} else if len(r.reservations) < ledger.MaxRequestsPerVersion {
		r.reservations = append(r.reservations, added)
	}
}

// Grant reserves a request for q if the limit of the version leaves keptCount others besides those that may be delegated, and reports whether q may open.
func (r *Registry) Grant(q *Request, keptCount int, now wire.Time) bool {
	delegatedCount := 0
	for _, p := range r.publishers {
		if now < p.delegatedUntil {
			delegatedCount += DelegateCount
		}
	}
	// A side of a split has its share of the limit, and of the successors.
	delegatedCount = delegatedCount * ledger.ComputeVersionLimit(q.Share) / ledger.MaxRequestsPerVersion
	isGranted := r.countRemaining(q, now) > max(keptCount, delegatedCount, CountLastRequests(&r.Ledger, q.Contract, q.Share, now)) || r.findReservation(q) >= 0
	if isGranted {
		r.reserve(q, now)
	}
	return isGranted
}

// RecordOpened counts q, whatever the limit, and reports whether it may delegate its permit. A feed with versions also has their counts to judge that by.
func (r *Registry) RecordOpened(q *Request, now wire.Time) (isDelegable bool) {
	if !q.isSampled() {
		r.Ledger.AddRequest(q.ID, now, q.Share)
		return true
	}
	r.countRemaining(q, now)
	r.reserve(q, now)
	return MayDelegate(r.countRemaining(q, now))
}

// RecordPublication takes in that sender has published the latest version, for which it counts requests, and which was current at checkedAt.
// It returns the other of two peers that take turns publishing, or zero.
func (r *Registry) RecordPublication(sender wire.Address, requests ledger.KeyedSet, contract *record.Contract, share float64, checkedAt, now wire.Time) (rival wire.Address) {
	if q := (&Request{Peer: sender.Peer, Contract: contract, Share: share}); q.isSampled() {
		r.RecordOpened(q, now)
	} else {
		r.Ledger.FollowSet(requests, checkedAt, now)
	}
	latest, previous := &r.publishers[0], &r.publishers[1]
	if sender.Peer == previous.Peer {
		rival, *latest, *previous = latest.Address, *previous, *latest
	} else if sender.Peer != latest.Peer {
		*latest, *previous = publisher{}, *latest
	}
	if latest.Address = sender; MayDelegate(ledger.ComputeVersionLimit(share) - requests.Count()) {
		latest.delegatedUntil = now + reservationTime
	}
	return rival
}
