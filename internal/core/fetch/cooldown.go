package fetch

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// A first failure is often a single lost request. A rejection is not.
	minCooldown          = 400 * time.Millisecond
	maxCooldown          = 6 * time.Second
	minRejectionCooldown = 2 * time.Second
	maxRejectionCooldown = time.Minute
	// capCooldown is how long a member that has reached its request cap leaves its attempts to the others.
	capCooldown = 5 * time.Second
)

// cooldown is one peer's own backoff from a feed. An expired key, a limit per
// address or a slow path is that peer's problem, so it does not travel with the round.
type cooldown struct {
	until        wire.Time
	failedAt     wire.Time
	failureCount uint8
	status       driver.Status
	// unauthorizedAt is when the provider first rejected this peer's credentials for the feed, or zero.
	unauthorizedAt wire.Time
	// hasUntriedCredentials means that no request has been answered since RenewCredentials, and hasRejectedRenewal that such a request was rejected.
	hasUntriedCredentials, hasRejectedRenewal bool
	// ineligibleUntil is the end of the deferral that follows a slow or refused response. It outlasts the membership.
	ineligibleUntil wire.Time
	// calledAt is the time of the first call for volunteers that the peer has left to others for that reason.
	calledAt wire.Time
}

// updateCooldown takes in the outcome of this peer's own request, and describes a failure in o.
func (p *Protocol) updateCooldown(q *request, result *driver.FetchResult, o *Observation) {
	c, own := p.GetConnection(q.Feed), &q.Feed.cooldown
	if !o.hasFailed() {
		c.HasSucceeded, *own = true, cooldown{}
		p.recordAcceptedCredentials(q.Feed)
		return
	}
	device := p.Options.Device
	if device == 0 {
		device = uint32(p.ID >> 32)
	}
	// A long Retry-After may be this device's alone, and would stop the feed for all.
	isProviderWide := o.outcome != driver.OutcomeRejected && o.retryAfter <= maxCooldown && p.isProviderFailing(q.Feed, o.getFailureStatus())
	o.failure = election.Failure{Device: device, Kind: uint8(o.outcome), IsProven: c.HasSucceeded, IsProviderWide: isProviderWide}
	o.retryPhase = p.computeRetryPhase(q.Feed)
	delay := min(minCooldown<<min(own.failureCount, 8), maxCooldown)
	if o.outcome == driver.OutcomeRejected {
		delay = min(minRejectionCooldown<<min(own.failureCount, 8), maxRejectionCooldown)
	}
	own.until = p.Now + max(p.AddJitter(delay), o.retryAfter)
	own.failedAt, own.failureCount = p.Now, min(own.failureCount+1, 100)
	own.status = o.getFailureStatus()
	o.failure.MayLackSigners = o.hasUnknownSigners
	if result.IsUnauthorized && o.outcome == driver.OutcomeRejected && !p.feeds.IsFetchedLocally(q.Feed.AsFeed()) {
		o.failure.IsUnauthorized = true
		p.recordRejectedCredentials(q.Feed)
	}
	if p.delivery.MayHaveOutdatedSigners(q.Feed.AsDelivery()) {
		o.failure.MayLackSigners = true
		// The failure shows little about the provider, and the member resigns as after a second one.
		o.failure.IsProven, o.failure.IsProviderWide, own.failureCount = false, false, max(own.failureCount, 2)
	} else if o.hasUnknownSigners && !p.feeds.IsFetchedLocally(q.Feed.AsFeed()) {
		// A repeat would fail too, so the member leaves its attempts to tabs that may have the signers.
		own.failureCount = max(own.failureCount, 2)
	}
	if o.outcome == driver.OutcomeThrottled {
		if p.caps.throttledUntil == nil {
			p.caps.throttledUntil = map[feed.ProviderKey]wire.Time{}
		}
		key := getThrottleKey(q.Feed)
		p.caps.throttledUntil[key] = max(p.caps.throttledUntil[key], p.Now+o.retryAfter)
	}
}

// getThrottleKey is equal for the feeds that one Retry-After stops. A provider name that is only the
// default, the source's key, does not declare one account for all endpoints: every Ethereum chain has the same.
func getThrottleKey(f *Feed) feed.ProviderKey {
	if f.Descriptor.Provider == f.Descriptor.Source {
		return f.Clock
	}
	return f.Provider
}

// getCooldownEnd returns the time before which this peer's own failures and caps allow no request for f.
func (p *Protocol) getCooldownEnd(f *Feed) wire.Time {
	end := max(f.cooldown.until, p.caps.throttledUntil[getThrottleKey(f)], p.getCredentialsRetryTime(f))
	if end <= p.Now && !p.HasRequestToken(f) {
		return p.Now + capCooldown
	}
	return end
}

// GetOwnFailure returns the failure that keeps this peer from fetching f, or StatusLive.
func (p *Protocol) GetOwnFailure(f *Feed) driver.Status {
	switch {
	case f.cooldown.failedAt > f.Notice.CheckedAt:
		// No other tab has had an answer since this one's request failed.
		return f.cooldown.status
	case p.Now < p.caps.throttledUntil[getThrottleKey(f)] && p.Now >= f.Notice.DueAt:
		// Another feed's Retry-After keeps this peer from making the request that is due.
		return driver.StatusProviderThrottled
	case p.isFirstValueCapped(f) || p.isStreamCapped(f):
		return driver.StatusRequestCapped
	}
	return p.getPacedStatus(f)
}

// isFirstValueCapped reports whether f has no value, and its ledgers allow no request within the freshness bound. On a small side the cause is the split.
func (p *Protocol) isFirstValueCapped(f *Feed) bool {
	if !f.IsCatchingUp() || f.Election == nil || f.Election.Group != nil || p.network.Share.IsSmallSide {
		return false
	}
	// A feed that is capped stays so until its request.
	return p.admit(f).At > p.Now+driver.FreshnessBound*time.Duration(driver.CompareBools(f.Status != driver.StatusRequestCapped, false))
}
