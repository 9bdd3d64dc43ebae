package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// hasSlotEvidence reports whether f's lease comes from the phase of its slots, and not from its last response alone.
func (f *feedState) hasSlotEvidence() bool {
	return f.Announcement != nil && f.Notice.LeaseAt > f.Notice.CheckedAt+leaseMargin
}

// countSiblings returns the number of other watched feeds that have a version, and f's endpoint and contract.
func (p *Peer) countSiblings(f *feedState) (count int) {
	for _, entry := range p.feeds.Entries {
		if other := feedOf(entry.Feed); other != f && other.IsWatched && other.Clock == f.Clock && other.Announcement != nil && other.Descriptor.Contract == f.Descriptor.Contract {
			count++
		}
	}
	return count
}

// getLeaseTime returns the earliest time at which a version after f.proof can exist.
func (p *Peer) getLeaseTime(f *feedState) Time {
	leaseAt := p.getSharedLeaseTime(f)
	if !f.Descriptor.IsSigned() {
		return leaseAt
	}
	if f.Announcement.AsOf == 0 {
		// A relay could attach a new notice to an old record.
		leaseAt = min(leaseAt, lease.GetReceiptLimit(&f.Descriptor.Contract, f.Announcement, p.getReceiptTime(f, f.Announcement)))
	}
	if p.reliesOnOneRelay(f) {
		// It could send old records at the pace of new ones, which only the device's calendar would show.
		leaseAt = min(leaseAt, lease.GetCalendarLimit(&f.Descriptor.Contract, f.Announcement, p.env.GetWallClock(), p.env.Now))
	}
	return leaseAt
}

// reliesOnOneRelay reports whether at most one neighbor vouches for the times of f.proof. No peer reports a clock without AsOf.
func (p *Peer) reliesOnOneRelay(f *feedState) bool {
	if f.Announcement.AsOf == 0 {
		linkCount := 0
		for _, l := range p.network.Links.All {
			linkCount += driver.CompareBools(l.IsUsable(), false)
		}
		return !f.IsPrivate && (linkCount == 1 || (linkCount == 0 && p.env.Options.IsReceiveOnly))
	}
	c := p.findClock(f.Clock)
	return c == nil || (!c.hasOwnSample && len(c.reports) < 2)
}

// getReceiptTime returns a time at which current, a record of f, existed.
func (p *Peer) getReceiptTime(f *feedState, current *Record) Time {
	if f.displayed != nil && f.displayed.Compare(current) == 0 {
		return f.displayedAt
	}
	return p.env.Now
}

// getSharedLeaseTime is getLeaseTime by the notices of f and its siblings.
func (p *Peer) getSharedLeaseTime(f *feedState) Time {
	bound, isCorroborated := p.getSlotBound(f, f.Announcement)
	maxExcess := f.Descriptor.Contract.Jitter
	if bound == 0 {
		return f.Notice.LeaseAt
	}
	if f.hasSlotEvidence() {
		maxExcess /= 4
	}
	// The siblings also overrule a feed whose requests met lagging replicas.
	leaseAt := min(f.Notice.LeaseAt, bound+maxExcess)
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
func (p *Peer) getSlotBound(f *feedState, current *Record) (bound Time, isCorroborated bool) {
	contract := &f.Descriptor.Contract
	if contract.Timing != record.TimingDeclared || current == nil || current.AsOf != 0 || current.PublishedAt == 0 || f.Notice.IsEarly {
		return 0, false
	}
	existedAt := p.getReceiptTime(f, current)
	var maxBound Time
	if calendarAt := p.env.Now + time.Duration(current.PublishedAt-p.env.GetWallClock())*time.Millisecond; !p.isCalendarSlow(f, current.PublishedAt, calendarAt) {
		maxBound = calendarAt + contract.Period
	}
	var buffer [32]Time
	bounds := buffer[:0]
	for _, entry := range p.feeds.Entries {
		other := feedOf(entry.Feed)
		if !other.IsWatched || other.Clock != f.Clock || !other.hasSlotEvidence() {
			continue
		}
		distance := time.Duration(current.PublishedAt-other.Announcement.PublishedAt) * time.Millisecond
		if other.ID == f.ID {
			maxBound = max(maxBound, other.Notice.LeaseAt+distance+contract.Jitter)
		}
		// A version whose slot would start after its arrival has a wrong publish time.
		isRefuted := other.Notice.LeaseAt+distance > existedAt+contract.Period+contract.Jitter+leaseMargin
		if !isRefuted && distance.Abs() <= 2*contract.Period && distance%contract.Period == 0 && other.Descriptor.Contract == *contract && len(bounds) < len(buffer) {
			bounds = append(bounds, other.Notice.LeaseAt+distance)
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
func (p *Peer) isCalendarSlow(f *feedState, publishedAt int64, calendarAt Time) bool {
	c := p.findClock(f.Clock)
	if c == nil {
		return false
	}
	existedAt := c.arrivals.GetExistenceTime(publishedAt, p.env.Now)
	return existedAt != 0 && existedAt+leaseMargin < calendarAt
}
