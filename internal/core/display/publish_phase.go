package display

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// hasSlotEvidence reports whether f's lease comes from the phase of its slots, and not from its last response alone.
func (f *Feed) hasSlotEvidence() bool {
	return f.Announcement != nil && f.Notice.LeaseAt > f.Notice.CheckedAt+leaseMargin
}

// CountSiblings returns the number of other watched feeds that have a version, and f's endpoint and contract.
func (p *Protocol) CountSiblings(f *Feed) (count int) {
	for _, entry := range p.feeds.Entries {
		if other := FeedOf(entry.Feed); other != f && other.IsWatched && other.Clock == f.Clock && other.Announcement != nil && other.Descriptor.Contract == f.Descriptor.Contract {
			count++
		}
	}
	return count
}

// getLeaseTime returns the earliest time at which a version after f.proof can exist.
func (p *Protocol) getLeaseTime(f *Feed) wire.Time {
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
		leaseAt = min(leaseAt, lease.GetCalendarLimit(&f.Descriptor.Contract, f.Announcement, p.GetWallClock(), p.Now))
	}
	return leaseAt
}

// reliesOnOneRelay reports whether at most one neighbor vouches for the times of f.proof. No peer reports a clock without AsOf.
func (p *Protocol) reliesOnOneRelay(f *Feed) bool {
	if f.Announcement.AsOf == 0 {
		linkCount := 0
		for _, l := range p.network.Links.All {
			linkCount += driver.CompareBools(l.IsUsable(), false)
		}
		return !f.IsPrivate && (linkCount == 1 || (linkCount == 0 && p.Options.IsReceiveOnly))
	}
	c := p.FindClock(f.Clock)
	return c == nil || (!c.HasOwnSample && len(c.reports) < 2)
}

// getReceiptTime returns a time at which current, a record of f, existed.
func (p *Protocol) getReceiptTime(f *Feed, current *record.Record) wire.Time {
	if f.Displayed != nil && f.Displayed.Compare(current) == 0 {
		return f.DisplayedAt
	}
	return p.Now
}

// getSharedLeaseTime is getLeaseTime by the notices of f and its siblings.
func (p *Protocol) getSharedLeaseTime(f *Feed) wire.Time {
	bound, isCorroborated := p.GetSlotBound(f, f.Announcement)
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

// GetSlotBound returns the earliest start of the slot after current by the evidence of f's siblings, or zero.
//
// Without a provider clock, only a request that comes too early shows when slots start, and one feed
// can afford few of those. Watched feeds of one source with the same slots share what theirs have shown.
// The result is never passed on, so errors do not accumulate, and it needs two feeds or a fifth of all.
// The siblings may all appear later than f does, so the bound can lengthen a lease or time a request only if
// isCorroborated: it is no later than the slot by a calendar that is not known to be slow, or within the jitter of f's own evidence.
func (p *Protocol) GetSlotBound(f *Feed, current *record.Record) (bound wire.Time, isCorroborated bool) {
	contract := &f.Descriptor.Contract
	if contract.Timing != record.TimingDeclared || current == nil || current.AsOf != 0 || current.PublishedAt == 0 || f.Notice.IsEarly {
		return 0, false
	}
	existedAt := p.getReceiptTime(f, current)
	var maxBound wire.Time
	if calendarAt := p.Now + time.Duration(current.PublishedAt-p.GetWallClock())*time.Millisecond; !p.isCalendarSlow(f, current.PublishedAt, calendarAt) {
		maxBound = calendarAt + contract.Period
	}
	var buffer [32]wire.Time
	bounds := buffer[:0]
	for _, entry := range p.feeds.Entries {
		other := FeedOf(entry.Feed)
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
func (p *Protocol) isCalendarSlow(f *Feed, publishedAt int64, calendarAt wire.Time) bool {
	c := p.FindClock(f.Clock)
	if c == nil {
		return false
	}
	existedAt := c.Arrivals.GetExistenceTime(publishedAt, p.Now)
	return existedAt != 0 && existedAt+leaseMargin < calendarAt
}
