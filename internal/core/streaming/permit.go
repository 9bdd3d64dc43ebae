package streaming

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// permitLifetime is how long a member may use a permit.
	permitLifetime = 4 * time.Second
	// DelegateCount successors get a feed's permit from a connection, while at most maxDelegatorCount connections count toward the version.
	DelegateCount, maxDelegatorCount = 2, 2
	// A heartbeat delegates the feeds that were published within maxDelegatedAge, for delegationLifetime.
	maxDelegatedAge, delegationLifetime = confirmationAge + minConfirmationGain, 2500 * time.Millisecond
	// reservationTime is how long a root keeps a request for a permit that it has granted, or that a publisher may have delegated. It allows for the transit of the report.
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
	Retry
}

// Report tells a feed's root that a connection has named the feed.
type Report struct {
	RequestID uint32
	// IsDelegable means that the root has answered, and counts few enough other connections.
	IsDelegable bool
	// NeedsVersion marks a request that the provider is likely to refuse, which would count toward no version. The permit covers it until the first arrives.
	NeedsVersion bool
	Retry
}

// Retry times a message to a root that is repeated until it has the answer that its sender needs.
type Retry struct {
	// RequestAt is when it is sent next.
	RequestAt    wire.Time
	requestCount int
}

// IsGranted reports whether a connection may name the feed at now. p may be nil.
func (p *Permit) IsGranted(now wire.Time) bool {
	return p != nil && p.GrantedAt != 0 && now < p.GrantedAt+permitLifetime
}

// StartAttempt reports whether the message is due at now. The next then follows after a backoff from twice step.
func (r *Retry) StartAttempt(step time.Duration, now wire.Time) bool {
	if now < r.RequestAt {
		return false
	}
	r.RequestAt, r.requestCount = now+min(2*step<<min(r.requestCount/2, 4), permitLifetime), r.requestCount+1
	return true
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
		*s = append(*s, &Permit{Feed: feed, RequestID: requestID, Retry: Retry{RequestAt: now}})
	}
	return s.Find(feed)
}

// HasDelegated reports whether a heartbeat has granted some permit.
func (s Permits) HasDelegated() bool {
	return slices.ContainsFunc(s, func(p *Permit) bool { return p.GrantedAt != 0 && !p.IsAnswered })
}

// Remove drops the permit of feed, which has been used.
func (s *Permits) Remove(feed wire.FeedID) {
	*s = slices.DeleteFunc(*s, func(p *Permit) bool { return p.Feed == feed })
}
