package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// hasSlotEvidence reports whether f's lease comes from the phase of its slots, and not from its last response alone.
func (f *feed) hasSlotEvidence() bool {
	return f.proof != nil && f.notice.leaseAt > f.notice.checkedAt+leaseMargin
}

// countSiblings returns the number of other watched feeds that have a version, and f's endpoint and contract.
func (p *Peer) countSiblings(f *feed) (count int) {
	for _, entry := range p.feeds.entries {
		if other := entry.feed; other != f && other.isWatched && other.clock == f.clock && other.proof != nil && other.descriptor.Contract == f.descriptor.Contract {
			count++
		}
	}
	return count
}

// getLeaseTime returns the earliest time at which a version after f.proof can exist.
func (p *Peer) getLeaseTime(f *feed) Time {
	leaseAt := p.getSharedLeaseTime(f)
	if !f.descriptor.IsSigned() {
		return leaseAt
	}
	if f.proof.AsOf == 0 {
		// A relay could attach a new notice to an old record.
		leaseAt = min(leaseAt, lease.GetReceiptLimit(&f.descriptor.Contract, f.proof, p.getReceiptTime(f, f.proof)))
	}
	if p.reliesOnOneRelay(f) {
		// It could send old records at the pace of new ones, which only the device's calendar would show.
		leaseAt = min(leaseAt, lease.GetCalendarLimit(&f.descriptor.Contract, f.proof, p.env.GetWallClock(), p.env.Now))
	}
	return leaseAt
}

// reliesOnOneRelay reports whether at most one neighbor vouches for the times of f.proof. No peer reports a clock without AsOf.
func (p *Peer) reliesOnOneRelay(f *feed) bool {
	if f.proof.AsOf == 0 {
		linkCount := 0
		for _, l := range p.links.all {
			linkCount += driver.CompareBools(l.isUsable(), false)
		}
		return !f.isPrivate && (linkCount == 1 || (linkCount == 0 && p.env.Options.IsReceiveOnly))
	}
	c := p.findClock(f.clock)
	return c == nil || (!c.hasOwnSample && len(c.reports) < 2)
}

// getReceiptTime returns a time at which current, a record of f, existed.
func (p *Peer) getReceiptTime(f *feed, current *Record) Time {
	if f.displayed != nil && f.displayed.Compare(current) == 0 {
		return f.displayedAt
	}
	return p.env.Now
}

// getSharedLeaseTime is getLeaseTime by the notices of f and its siblings.
func (p *Peer) getSharedLeaseTime(f *feed) Time {
	bound, isCorroborated := p.getSlotBound(f, f.proof)
	maxExcess := f.descriptor.Contract.Jitter
	if bound == 0 {
		return f.notice.leaseAt
	}
	if f.hasSlotEvidence() {
		maxExcess /= 4
	}
	// The siblings also overrule a feed whose requests met lagging replicas.
	leaseAt := min(f.notice.leaseAt, bound+maxExcess)
	if isCorroborated {
		return max(leaseAt, bound)
	}
	return leaseAt
}

// getSlotBound returns the earliest start of the slot after current by the evidence of f's siblings, or zero.
//
// Without a provider clock, only a request that comes too early shows when slots start, and one feed
// can afford few of those. Watched feeds of one source with the same slots share what theirs have shown.
// The result is never passed on, so errors do not accumulate, and it needs two feeds or a fifth of all.
// The siblings may all appear later than f does, so the bound can lengthen a lease or time a request only if
// isCorroborated: it is no later than the slot by a calendar that is not known to be slow, or within the jitter of f's own evidence.
func (p *Peer) getSlotBound(f *feed, current *Record) (bound Time, isCorroborated bool) {
	contract := &f.descriptor.Contract
	if contract.Timing != record.TimingDeclared || current == nil || current.AsOf != 0 || current.PublishedAt == 0 || f.notice.isEarly {
		return 0, false
	}
	existedAt := p.getReceiptTime(f, current)
	var maxBound Time
	if calendarAt := p.env.Now + time.Duration(current.PublishedAt-p.env.GetWallClock())*time.Millisecond; !p.isCalendarSlow(f, current.PublishedAt, calendarAt) {
		maxBound = calendarAt + contract.Period
	}
	var buffer [32]Time
	bounds := buffer[:0]
	for _, entry := range p.feeds.entries {
		other := entry.feed
		if !other.isWatched || other.clock != f.clock || !other.hasSlotEvidence() {
			continue
		}
		distance := time.Duration(current.PublishedAt-other.proof.PublishedAt) * time.Millisecond
		if other.id == f.id {
			maxBound = max(maxBound, other.notice.leaseAt+distance+contract.Jitter)
		}
		// A version whose slot would start after its arrival has a wrong publish time.
		isRefuted := other.notice.leaseAt+distance > existedAt+contract.Period+contract.Jitter+leaseMargin
		if !isRefuted && distance.Abs() <= 2*contract.Period && distance%contract.Period == 0 && other.descriptor.Contract == *contract && len(bounds) < len(buffer) {
			bounds = append(bounds, other.notice.leaseAt+distance)
		}
	}
	if len(bounds) < 2 {
		return 0, false
	}
	slices.Sort(bounds)
	bound = bounds[min(len(bounds)*4/5, len(bounds)-2)]
	return bound, bound <= maxBound+leaseMargin
}

// isCalendarSlow reports whether the arrivals from f's endpoint show that publishedAt preceded calendarAt, its time by the device's calendar.
func (p *Peer) isCalendarSlow(f *feed, publishedAt int64, calendarAt Time) bool {
	c := p.findClock(f.clock)
	if c == nil {
		return false
	}
	existedAt := c.arrivals.GetExistenceTime(publishedAt, p.env.Now)
	return existedAt != 0 && existedAt+leaseMargin < calendarAt
}
