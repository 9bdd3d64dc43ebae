package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Tabs of different releases share feeds, but not their credentials. A peer whose credentials the provider rejects
// therefore leaves the elections to the others, and its rejection never becomes the feed's failure.
// It tries again only for a feed that no other watcher fetches, and seldom, so that the ledger has requests left for one that can.

const (
	// unansweredCallTime is how long such a peer leaves a call for all watchers to the others.
	unansweredCallTime = 2 * callInterval
	// provenCredentialsTime is how long after an answer a peer's credentials count as valid.
	provenCredentialsTime = 15 * time.Second
	// Any other peer waits unprovenWait longer for each request under promptRemainingCount that the version has left.
	unprovenWait, promptRemainingCount = 4 * time.Second, 5
	// The wait after a feed's last rejection is credentialsBackoffFactor times the age of the peer's first one, within these bounds.
	minCredentialsBackoff, maxCredentialsBackoff = 5 * time.Second, 5 * time.Minute
	credentialsBackoffFactor                     = 3
	// An application can make up any number of credentials. Once renewed ones were rejected too, a version's last spacedRequestCount requests keep to that backoff.
	spacedRequestCount = 2
)

// credentialRejection describes the rejections of one source's requests since its last success.
type credentialRejection struct {
	endpoint  feed.ProviderKey
	source    string
	firstFeed wire.FeedID
	firstAt   wire.Time
	// isSourceWide means that the cause is not one feed outside the key's plan: a second feed was rejected, or one that others have been served.
	isSourceWide bool
}

func (p *Protocol) findRejection(f *Feed) int {
	return slices.IndexFunc(p.rejections, func(r credentialRejection) bool { return r.endpoint == f.Clock && r.source == f.Descriptor.Source })
}

func (p *Protocol) recordRejectedCredentials(f *Feed) {
	f.cooldown.unauthorizedAt = cmp.Or(f.cooldown.unauthorizedAt, p.Now)
	for _, entry := range p.feeds.Entries {
		if other := FeedOf(entry.Feed); other == f || (f.IsGroup() && other.hasSource(f)) {
			c := &other.cooldown
			c.hasUntriedCredentials, c.hasRejectedRenewal = false, c.hasRejectedRenewal || c.hasUntriedCredentials
		}
	}
	if p.findRejection(f) < 0 {
		p.rejections = append(p.rejections, credentialRejection{endpoint: f.Clock, source: f.Descriptor.Source, firstFeed: f.ID, firstAt: p.Now})
	}
	if r := &p.rejections[p.findRejection(f)]; !r.isSourceWide && (r.firstFeed != f.ID || f.Election.Record != nil || f.IsGroup()) {
		r.isSourceWide = true
		p.reconcileMemberships()
	}
	p.showRejection(f)
}

// RenewCredentials takes in that the next request for f has credentials that the provider has not rejected. They do not wait for
// the backoff of the earlier ones, and f does not show that rejection. If they are rejected too, the backoff continues.
func (p *Protocol) RenewCredentials(f *Feed) {
	if p.findRejection(f) < 0 && f.cooldown.unauthorizedAt == 0 {
		return
	}
	for _, entry := range slices.Clone(p.feeds.Entries) {
		other := FeedOf(entry.Feed)
		if (other != f && (!other.IsGroup() || !other.hasSource(f))) || other.cooldown.hasUntriedCredentials {
			continue
		}
		other.cooldown = cooldown{hasUntriedCredentials: true, hasRejectedRenewal: other.cooldown.hasRejectedRenewal, unauthorizedAt: other.cooldown.unauthorizedAt}
		other.VolunteerAt = 0
		if own := other.Membership; own != nil {
			if own.actAt = p.Now; own.deferredUntil > p.Now {
				own.deferredUntil = p.Now
				other.Election.Shortlist.Defer(p.ID, p.Now, p.Now)
				p.broadcastClaim(other, claim{kind: claimDefer})
			}
			p.ReconcileElection(other)
		}
	}
	p.display.UpdateStatus(f.AsDisplay())
}

// hasSource reports whether f and other, which may be groups, are requested with the same credentials.
func (f *Feed) hasSource(other *Feed) bool {
	return f.Clock == other.Clock && f.Descriptor.Source == other.Descriptor.Source
}

func (p *Protocol) recordAcceptedCredentials(f *Feed) {
	p.acceptedAt = p.Now
	if index := p.findRejection(f); index >= 0 {
		p.rejections = slices.Delete(p.rejections, index, index+1)
		p.reconcileMemberships()
	}
}

// reconcileMemberships makes the peer act on a change that concerns all feeds for which it is a member.
func (p *Protocol) reconcileMemberships() {
	for _, entry := range p.feeds.Entries {
		if f := FeedOf(entry.Feed); f.Membership != nil {
			p.ReconcileElection(f)
		}
	}
}

// getRejectionTime returns since when this peer's credentials for f are known to be rejected, or zero.
func (p *Protocol) getRejectionTime(f *Feed) wire.Time {
	if c := &f.cooldown; c.hasUntriedCredentials && (!c.hasRejectedRenewal || f.Election == nil || f.Election.Ledger.CountRemainingRequests(p.Now, &f.Descriptor.Contract, 1) > spacedRequestCount) {
		return 0
	}
	if index := p.findRejection(f); index >= 0 && p.rejections[index].isSourceWide {
		return p.rejections[index].firstAt
	}
	return f.cooldown.unauthorizedAt
}

// getCredentialsRetryTime returns the time before which this peer's credentials are not tried for f after a rejection, or zero.
// It counts from the last rejection of any member, so the feed's rate does not grow with the number of such peers.
func (p *Protocol) getCredentialsRetryTime(f *Feed) wire.Time {
	e, rejectedAt := f.Election, p.getRejectionTime(f)
	switch {
	case e == nil || !e.Failures.IsLastUnauthorized():
		return 0
	case rejectedAt == 0 && p.Now-p.acceptedAt < provenCredentialsTime:
		return 0
	case rejectedAt == 0:
		// Each rejection counts toward the version's limit, so a member that has just been served goes before those that may have the same key.
		// The last requests wait until the root has had time to call for such a member.
		missingCount := max(promptRemainingCount-e.Ledger.CountRemainingRequests(p.Now, &f.Descriptor.Contract, 1), 0)
		return e.AnsweredAt + election.ShortlistSize*p.getStep()/2 + time.Duration(missingCount)*unprovenWait
	}
	return e.AnsweredAt + min(max(credentialsBackoffFactor*(e.AnsweredAt-rejectedAt), minCredentialsBackoff), maxCredentialsBackoff)
}

// leavesCallToOthers reports whether rejected credentials keep this peer from answering a call of watched for the election of f.
// isUrgent means that the call is for all watchers, and that no peer seems to fetch the feed.
func (p *Protocol) leavesCallToOthers(watched, f *Feed, isUrgent bool) bool {
	if p.getRejectionTime(f) == 0 {
		return false
	}
	own := &watched.cooldown
	if isUrgent && own.calledAt <= watched.Notice.CheckedAt {
		own.calledAt = p.Now
	}
	if !isUrgent || p.Now-own.calledAt < unansweredCallTime {
		return true
	}
	p.showRejection(f)
	return false
}

// showRejection makes f, or each feed of its source if it is a group, show this peer's rejection while it has no later answer.
func (p *Protocol) showRejection(f *Feed) {
	for _, entry := range p.feeds.Entries {
		if other := FeedOf(entry.Feed); other.IsWatched && (other == f || (f.IsGroup() && other.hasSource(f))) {
			other.cooldown.failedAt, other.cooldown.status = p.Now, driver.StatusProviderRejected
			p.display.UpdateStatus(other.AsDisplay())
		}
	}
}

// shouldYieldToAuthorized reports whether this member's credentials are rejected, and another member can pay.
func (p *Protocol) shouldYieldToAuthorized(f *Feed) bool {
	ownCount := driver.CompareBools(f.Membership.deferredUntil <= p.Now, false)
	return p.getRejectionTime(f) != 0 && f.Election.Shortlist.CountAvailable(p.Now) > ownCount
}
