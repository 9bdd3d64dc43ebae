package streaming

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// permitLifetime is shorter than the time for which a root counts an unused permit toward later versions.
	permitLifetime = 4 * time.Second
	// DelegateCount successors get a feed's permit from a connection, while at most maxDelegatorCount connections count toward the version.
	DelegateCount, maxDelegatorCount = 2, 2
	// delegatedCount bounds the connections that can open before a root has heard of them.
	delegatedCount = DelegateCount * maxDelegatorCount
	// A heartbeat delegates the feeds that were published within maxDelegatedAge, for delegationLifetime.
	maxDelegatedAge, delegationLifetime = confirmationAge + minConfirmationGain, 2500 * time.Millisecond
	// reservationTime follows a publication by both of those, and by the transit of the successor's request.
	reservationTime = maxDelegatedAge + delegationLifetime + 500*time.Millisecond
)

// MayDelegate reports whether a connection whose feed's version has remainingCount requests left may delegate its permit.
func MayDelegate(remainingCount int) bool {
	return remainingCount >= ledger.MaxRequestsPerVersion-maxDelegatorCount
}

// Permit is a member's request to a feed's root to count one more connection toward the feed's version.
type Permit struct {
	Feed      wire.FeedID
	RequestID uint32
	// GrantedAt is zero without a grant. IsAnswered means that the root has replied, which it has not if a heartbeat has delegated the permit.
	GrantedAt  wire.Time
	IsAnswered bool
	// IsDelegable means that the root has counted the connection among few enough others.
	IsDelegable bool
	// RequestAt is when the request is sent, or sent again.
	RequestAt    wire.Time
	requestCount int
}

// IsGranted reports whether a connection may name the feed at now. p may be nil.
func (p *Permit) IsGranted(now wire.Time) bool {
	return p != nil && p.GrantedAt != 0 && now < p.GrantedAt+permitLifetime
}

// RecordRequest takes in that the request is sent at now, and backs off from twice step.
func (p *Permit) RecordRequest(step time.Duration, now wire.Time) {
	p.RequestAt, p.requestCount = now+min(2*step<<min(p.requestCount/2, 4), permitLifetime), p.requestCount+1
}

// Permits has a member's last Permit of each feed.
type Permits []*Permit

// Find returns the permit of feed, or nil.
func (s Permits) Find(feed wire.FeedID) *Permit {
	if index := slices.IndexFunc(s, func(p *Permit) bool { return p.Feed == feed }); index >= 0 {
		return s[index]
	}
	return nil
}

// Open returns the permit of feed for requestID. It drops one for another request, and those that have expired.
func (s *Permits) Open(feed wire.FeedID, requestID uint32, now wire.Time) *Permit {
	*s = slices.DeleteFunc(*s, func(p *Permit) bool {
		return (p.Feed == feed && p.RequestID != requestID) || (p.GrantedAt != 0 && !p.IsGranted(now)) || now > p.RequestAt+permitLifetime
	})
	if s.Find(feed) == nil {
		*s = append(*s, &Permit{Feed: feed, RequestID: requestID, RequestAt: now})
	}
	return s.Find(feed)
}

// HasDelegated reports whether a heartbeat has granted some permit.
func (s Permits) HasDelegated() bool {
	return slices.ContainsFunc(s, func(p *Permit) bool { return p.GrantedAt != 0 && !p.IsAnswered })
}

// Take removes the permit of feed, and returns it or nil.
func (s *Permits) Take(feed wire.FeedID) *Permit {
	permit := s.Find(feed)
	*s = slices.DeleteFunc(*s, func(p *Permit) bool { return p == permit })
	return permit
}

// Registry is a root's count of the connections, of any group, that may have received its feed's version. The zero value is empty.
type Registry struct {
	Ledger ledger.Ledger
	// reservedUntil is the time until which delegated permits may be used.
	reservedUntil wire.Time
	// publishers are the last two different ones, the latest first.
	publishers [2]wire.Address
	// samplers replace Ledger for a sampled feed, whose versions change too often to be listed. Each open connection receives each once.
	samplers []sampler
}

// sampler is a peer that has lately had a permit for a sampled feed, or has published it.
type sampler struct {
	peer    wire.PeerID
	heardAt wire.Time
}

// countRemaining returns how many more connections a side with share may open.
func (r *Registry) countRemaining(contract *record.Contract, share float64, now wire.Time) int {
	if contract.Timing != record.TimingSampled {
		return r.Ledger.CountRemainingRequests(now, contract, share)
	}
	r.samplers = slices.DeleteFunc(r.samplers, func(s sampler) bool { return now-s.heardAt > contract.Period+permitLifetime })
	return ledger.ComputeVersionLimit(share) - len(r.samplers)
}

func (r *Registry) findSampler(peer wire.PeerID) int {
	return slices.IndexFunc(r.samplers, func(s sampler) bool { return s.peer == peer })
}

// Add counts peer's connection with requestID, whatever the limit.
func (r *Registry) Add(peer wire.PeerID, requestID uint32, contract *record.Contract, share float64, now wire.Time) {
	if contract.Timing != record.TimingSampled {
		r.Ledger.AddRequest(requestID, now, share)
	} else if index := r.findSampler(peer); index >= 0 {
		r.samplers[index].heardAt = now
	} else if r.countRemaining(contract, 1, now) > 0 {
		r.samplers = append(r.samplers, sampler{peer, now})
	}
}

// Grant is Add if the limit of the version allows that. It reports whether the connection is counted.
func (r *Registry) Grant(peer wire.PeerID, requestID uint32, contract *record.Contract, share float64, now wire.Time) bool {
	reservedCount := 0
	if now < r.reservedUntil {
		// A side of a split has its share of the limit, and of the successors.
		reservedCount = delegatedCount * ledger.ComputeVersionLimit(share) / ledger.MaxRequestsPerVersion
	}
	isGranted := r.countRemaining(contract, share, now) > reservedCount || r.Ledger.HasRequest(requestID) || r.findSampler(peer) >= 0
	if isGranted {
		r.Add(peer, requestID, contract, share, now)
	}
	return isGranted
}

// IsDelegable reports whether a connection that is counted may delegate its permit. One of a feed with versions also has their counts to judge by.
func (r *Registry) IsDelegable(contract *record.Contract, now wire.Time) bool {
	return contract.Timing != record.TimingSampled || MayDelegate(r.countRemaining(contract, 1, now))
}

// RecordPublication takes in that publisher has sent the latest version, for which it counts requests, and which was current at checkedAt.
// It returns the other of two peers that take turns publishing, or zero.
func (r *Registry) RecordPublication(publisher wire.Address, requests ledger.KeyedSet, contract *record.Contract, share float64, checkedAt, now wire.Time) (rival wire.Address) {
	if contract.Timing == record.TimingSampled {
		r.Add(publisher.Peer, 0, contract, share, now)
	} else {
		r.Ledger.FollowSet(requests, checkedAt, now)
	}
	if MayDelegate(ledger.ComputeVersionLimit(share) - requests.Count()) {
		r.reservedUntil = now + reservationTime
	}
	if publisher.Peer == r.publishers[1].Peer {
		rival = r.publishers[0]
	}
	if publisher.Peer != r.publishers[0].Peer {
		r.publishers[1] = r.publishers[0]
	}
	r.publishers[0] = publisher
	return rival
}
