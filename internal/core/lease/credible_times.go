package lease

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const (
	// publishTimeTolerance is how far a publish time may follow an exact AsOf without shortening leases. Another host's clock may have given it.
	publishTimeTolerance = 100 * time.Millisecond
	// maxPublishLead is the most that a lease can lose to such a clock and still last until the next version is delivered.
	maxPublishLead = FreshnessBound / 2
	// Without a declared longest interval, no lease rests on a hint that is far beyond the recent ones: by a quarter once
	// establishingHintCount versions have had one, and by hintJumpFactor times before.
	establishingHintCount, hintJumpFactor = 2, 16
	// Each version takes off longestHint the part that its own hint is of hintMemory, and at most one part in hintDecayDivisor.
	hintMemory, hintDecayDivisor = time.Hour, 64
	// initialHintInterval stands for the recent hints of a new feed.
	initialHintInterval = 12 * time.Second
)

// credibility is what earlier responses and UTC say of the times in the known record.
type credibility struct {
	// refutedPublishedAt is the last publish time that its own response refuted. It stays refuted when AsOf has passed it.
	// isRefutationInherited means that only its predecessor was, or may have been: a wrong time that is first seen after it has passed looks right.
	refutedPublishedAt    int64
	isRefutationInherited bool
	// maxNextAt replaces a later hint, or is zero. isHintRefuted means that no part of the hint counts.
	maxNextAt     int64
	isHintRefuted bool
	// isHintUnproven means that maxNextAt only times the next request, and extends no lease.
	isHintUnproven bool
	// longestHint is the recent peak of the time from a version to its hint, or zero. hintCount versions have shown it.
	longestHint time.Duration
	hintCount   uint8
}

func isPublishTimeRefuted(r *record.Record) bool {
	return r.AsOf != 0 && toDuration(r.PublishedAt-r.AsOf) > maxPublishLead
}

// getPublishLead returns how far the clock of r's publish time is ahead of that of its AsOf, or zero if rounding explains it.
func getPublishLead(r *record.Record) time.Duration {
	if lead := toDuration(r.PublishedAt - r.AsOf); r.AsOf != 0 && (lead > resolution || (r.AsOf%1000 != 0 && lead > publishTimeTolerance)) {
		return lead
	}
	return 0
}

// isHintRefuted reports whether r's hint is beyond the longest interval after publishedBefore, which may be zero.
func isHintRefuted(contract *record.Contract, r *record.Record, publishedBefore int64) bool {
	return hasHint(contract, r) && contract.MaxInterval != 0 && publishedBefore != 0 &&
		toDuration(r.NextAt-publishedBefore) > contract.MaxInterval+contract.Jitter+resolution
}

// replaceTimes returns r, or a copy of it with other times. The copy's signature does not match.
func replaceTimes(r *record.Record, publishedAt, nextAt int64) *record.Record {
	if r.PublishedAt == publishedAt && r.NextAt == nextAt {
		return r
	}
	replaced := *r
	replaced.PublishedAt, replaced.NextAt = publishedAt, nextAt
	return &replaced
}

// addPublishDelay returns r, which may be nil and has no AsOf, with the earliest UTC at which it can have appeared as its publish time.
func addPublishDelay(contract *record.Contract, r *record.Record) *record.Record {
	if r == nil || r.PublishedAt == 0 {
		return r
	}
	return replaceTimes(r, r.PublishedAt+contract.PublishDelay.Milliseconds(), r.NextAt)
}

// dropRefutedTimes returns r without the times that its own fields and the contract refute.
func dropRefutedTimes(contract *record.Contract, r *record.Record) *record.Record {
	switch {
	case contract.Proxied.HasSampleVersions:
		// That publish time only orders the samples.
		return replaceTimes(r, 0, 0)
	case isPublishTimeRefuted(r):
		// The hint is on the same clock.
		return replaceTimes(r, 0, 0)
	case isHintRefuted(contract, r, cmp.Or(r.PublishedAt, r.AsOf)):
		return replaceTimes(r, r.PublishedAt, 0)
	}
	return r
}

// GetCredibleRecord returns known, the record that e describes or nil, with only the times that plans may rest on.
func (e *Evidence) GetCredibleRecord(contract *record.Contract, known *record.Record) *record.Record {
	if known == nil {
		return nil
	}
	switch known = dropRefutedTimes(contract, known); {
	case known.PublishedAt != 0 && known.PublishedAt == e.refutedPublishedAt:
		return replaceTimes(known, 0, 0)
	case e.isHintRefuted:
		return replaceTimes(known, known.PublishedAt, 0)
	case e.maxNextAt != 0:
		return replaceTimes(known, known.PublishedAt, min(known.NextAt, e.maxNextAt))
	}
	return known
}

// reconcileTimes moves e on from known to fetched, and returns both with the times that leases may rest on. It precedes carryBounds.
func (e *Evidence) reconcileTimes(contract *record.Contract, known, fetched *record.Record, o *Observation) (credibleKnown, credibleFetched *record.Record) {
	isSame := known != nil && known.Version == fetched.Version
	if known != nil && !isSame && e.isHintUnproven && e.confirmedAt != 0 {
		e.learnKeptHint(known, fetched, o)
	}
	if known = e.GetCredibleRecord(contract, known); known != nil && e.maxNextAt != 0 {
		// A version before a hint that was not relied on is not early.
		known = replaceTimes(known, known.PublishedAt, 0)
	}
	switch {
	case isPublishTimeRefuted(fetched):
		e.refutedPublishedAt, e.isRefutationInherited = fetched.PublishedAt, false
	case fetched.PublishedAt == e.refutedPublishedAt:
	case (known == nil && getPublishLead(fetched) > 0) || (e.refutedPublishedAt != 0 && fetched.PublishedAt > e.refutedPublishedAt && !e.isRefutationInherited):
		e.refutedPublishedAt, e.isRefutationInherited = fetched.PublishedAt, true
	default:
		e.refutedPublishedAt, e.isRefutationInherited = 0, false
	}
	e.maxNextAt, e.isHintRefuted, e.isHintUnproven = 0, false, false
	if fetched = e.GetCredibleRecord(contract, fetched); hasHint(contract, fetched) {
		var age time.Duration
		if fetched.PublishedAt != 0 && fetched.AsOf != 0 {
			age = toDuration(fetched.AsOf - fetched.PublishedAt)
		} else if isSame && e.confirmedAt != 0 {
			age = o.ReceivedAt - e.publishedBefore
		}
		e.validateHint(contract, fetched, age, !isSame, o)
	}
	if fetched = e.GetCredibleRecord(contract, fetched); e.isHintUnproven {
		fetched = replaceTimes(fetched, fetched.PublishedAt, 0)
	}
	if o.IsDelayed && fetched.AsOf == 0 && contract.Timing == record.TimingDeclared {
		// Its publish time is that of a slot long past.
		if fetched = replaceTimes(fetched, 0, 0); known != nil {
			known = replaceTimes(known, 0, 0)
		}
	}
	return known, fetched
}

// recordHeldTimes keeps the publish time of a response that was not accepted from counting once it has passed, if its own AsOf refutes it.
func (e *Evidence) recordHeldTimes(fetched *record.Record, verdict record.Verdict) {
	if verdict == record.VerdictHeld && isPublishTimeRefuted(fetched) {
		e.refutedPublishedAt, e.isRefutationInherited = cmp.Or(e.refutedPublishedAt, fetched.PublishedAt), false
	}
}

// learnKeptHint adds the unproven hint of known to the recent ones, if its successor fetched did not come before it.
func (e *Evidence) learnKeptHint(known, fetched *record.Record, o *Observation) {
	if cmp.Or(fetched.PublishedAt, fetched.AsOf, o.Date, o.getUTC()) < known.NextAt-resolution.Milliseconds() {
		return
	}
	if fetched.Version != known.Version+1 && e.confirmedAt-e.publishedBefore < e.longestHint-resolution/2 {
		// No response has shown that known outlasted the recent hints, so its successors may have come during an outage.
		return
	}
	interval := o.ReceivedAt - e.publishedBefore
	if known.PublishedAt != 0 {
		interval = toDuration(known.NextAt - known.PublishedAt)
	}
	e.longestHint = max(e.longestHint, min(interval, record.MaxContractDuration))
}

// validateHint limits the hint of fetched, a version that has lasted for age.
func (e *Evidence) validateHint(contract *record.Contract, fetched *record.Record, age time.Duration, isNew bool, o *Observation) {
	start := cmp.Or(fetched.PublishedAt, fetched.AsOf, o.Date, o.getUTC())
	interval, usual := toDuration(fetched.NextAt-start), cmp.Or(e.longestHint, max(initialHintInterval, contract.MinInterval))
	isEstablished, maxInterval := e.hintCount == establishingHintCount, hintJumpFactor*max(usual, age)
	if isEstablished {
		maxInterval = max(usual, age)*5/4 + resolution
	}
	switch {
	case start == 0:
	case contract.MaxInterval != 0 && start == o.getUTC() && fetched.PublishedAt == 0 && fetched.AsOf == 0:
		e.isHintRefuted = isHintRefuted(contract, fetched, start+record.WallClockTolerance.Milliseconds())
	case contract.MaxInterval != 0:
		e.isHintRefuted = isHintRefuted(contract, fetched, start)
	case interval <= maxInterval:
		if isNew {
			decay := min(e.longestHint/hintDecayDivisor, e.longestHint/(hintMemory/max(min(interval, hintMemory), time.Millisecond)))
			e.longestHint, e.hintCount = e.longestHint-decay, min(e.hintCount+1, establishingHintCount)
		} else if fetched.PublishedAt == 0 {
			interval += age
		}
		e.longestHint = max(e.longestHint, min(interval, record.MaxContractDuration), resolution)
	case age < usual-resolution/2:
		e.maxNextAt, e.isHintUnproven = start+usual.Milliseconds(), true
	case age < 2*usual && e.longestHint != 0:
		// The next version may only be a little late.
		e.maxNextAt, e.isHintUnproven = start+(2*usual+resolution).Milliseconds(), true
	default:
		// Each request that finds the version still current earns the hint more credit.
		e.maxNextAt, e.isHintUnproven = start+(hintJumpFactor*age).Milliseconds(), isEstablished
	}
}

// maxRefusalTime is how long a signed feed waits for a publish time that its response does not refute.
const maxRefusalTime = 2 * time.Minute

// isMisorderingTime reports whether fetched has a signed publish time that would order it above the versions after it.
// A provider whose times are always ahead keeps its order.
func (e *Evidence) isMisorderingTime(known, fetched *record.Record, o *Observation) bool {
	return len(fetched.Signature) != 0 && fetched.AsOf != 0 && toDuration(fetched.PublishedAt-fetched.AsOf) > FreshnessBound &&
		known != nil && !isPublishTimeRefuted(known) && known.PublishedAt != e.refutedPublishedAt && o.ReceivedAt-e.CheckedAt < maxRefusalTime
}

// maxAsOfRefusalTime is how long a feed without a new version waits for a step of the provider's clock to show in a publish time.
const maxAsOfRefusalTime = 20 * time.Second

// isAsOfRefuted reports whether fetched.AsOf has jumped ahead of UTC, with which its own publish time agrees.
// It would end the feed's leases on every peer, and make the version look overdue.
func (e *Evidence) isAsOfRefuted(known, fetched *record.Record, o *Observation) bool {
	utc := o.ReceivedAt + o.ReferenceOffset
	return o.ReferenceOffset != 0 && known != nil && fetched.PublishedAt != 0 && toDuration(fetched.PublishedAt) <= utc && toDuration(fetched.AsOf) > utc+2*resolution &&
		toDuration(fetched.AsOf-known.AsOf) > o.ReceivedAt-e.CheckedAt+2*resolution && o.ReceivedAt-e.CheckedAt < maxAsOfRefusalTime
}
