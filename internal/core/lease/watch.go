package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// FreshnessBound is how long after the start of its lease a version is live.
	FreshnessBound = 5 * time.Second
	// Margin ends every lease early, to cover the errors of link offsets.
	Margin = 130 * time.Millisecond
	// maxClockLead is how far a provider's clock may be ahead of UTC. One that is further ahead can hide any lag, and gives no lease.
	maxClockLead = time.Second
)

// Basis says what a fetcher's lease rests on. It needs no conversion from one peer's clock to another's.
type Basis struct {
	// IsTimed means that it rests on the record's provider times, and otherwise on the times of requests.
	IsTimed bool
	// Adjustment is the fetcher's bound on the next version minus the one that the record and the contract give by themselves.
	Adjustment time.Duration
	// Slack is the part by which the fetcher's own reference clock has shortened its lease. That clock binds no watcher.
	Slack time.Duration
}

// Claim is what a fetcher tells the watchers of a record about its lease.
type Claim struct {
	// LeaseAt is Evidence.LeaseAt in the watcher's clock.
	LeaseAt wire.Time
	Basis
	// CheckedAt is Evidence.CheckedAt in the watcher's clock.
	CheckedAt wire.Time
}

// Watch is what one watcher has seen of a feed's records. Its zero value has seen none.
type Watch struct {
	clock       ProviderClock
	lastReading time.Duration
	// The last record, which had version and publishedAt, existed at receivedAt and was last served at checkedAt or later.
	version               uint64
	publishedAt           int64
	receivedAt, checkedAt wire.Time
	// replaced is that of the lower version before it.
	replaced validity
	slotDelays
	proxied proxiedContent
	// stored is nil without a restored record.
	stored *storedVersion
}

// Observe takes in the feed's latest record. It may be repeated.
func (w *Watch) Observe(contract *record.Contract, current *record.Record, claim Claim, now wire.Time) {
	if current = dropRefutedTimes(contract, current); w.stored != nil {
		w.stored.observe(contract, current, claim.CheckedAt)
	}
	w.proxied.observe(contract, current, now)
	if reading := max(getClockReading(current), getProxyReading(contract, current)); reading != 0 && reading != w.lastReading {
		if reading < w.lastReading {
			// Only a record that has replaced a wrong one has an earlier time.
			w.clock = ProviderClock{}
		}
		w.lastReading = reading
		w.clock.AddReading(reading, now)
	}
	if current.Version > w.version {
		w.replaced = validity{w.receivedAt, w.checkedAt}
	}
	switch w.checkedAt = claim.CheckedAt; {
	case w.receivedAt != 0 && current.Version == w.version && current.PublishedAt == w.publishedAt:
		return
	case w.publishedAt != 0 && current.PublishedAt > w.publishedAt:
		w.advanceSlot(contract, toDuration(current.PublishedAt-w.publishedAt), 0)
	default:
		w.slotDelays = slotDelays{0, contract.Jitter}
	}
	w.version, w.publishedAt, w.receivedAt = current.Version, current.PublishedAt, now
}

// GetLeaseTime returns the earliest local time at which a version after current, the last observed record, can exist. It is never
// later than claim allows. isClaimTrusted is false for a signed record from another peer, which could attach a new claim to an old record.
func (w *Watch) GetLeaseTime(contract *record.Contract, current *record.Record, claim Claim, isClaimTrusted bool, reference *ReferenceClock, now wire.Time) wire.Time {
	current = dropRefutedTimes(contract, current)
	bound := computeTimeBound(contract, current, contract.Jitter, 0) + claim.Adjustment
	restsOnTimes := isTimed(contract, current, claim)
	if !restsOnTimes && w.stored != nil {
		claim.LeaseAt = w.stored.limitLease(contract, current, claim.LeaseAt, claim.CheckedAt)
	}
	switch maxInterval, _ := getMaxInterval(contract, current); {
	case isClaimTrusted && !restsOnTimes:
		return claim.LeaseAt
	case isClaimTrusted:
	case current.GetObservationTime() != 0:
		limit := w.proxied.computeBound(contract, current, w.maxDelay)
		if bound = min(bound, limit); !restsOnTimes {
			bound = limit
		}
		if maxInterval != 0 && !hasUsableTimes(contract, current, false) {
			claim.LeaseAt, claim.Slack = min(claim.LeaseAt+claim.Slack, w.proxied.receivedAt+maxInterval), 0
		}
	case hasUsableTimes(contract, current, false) || (current.PublishedAt != 0 && (maxInterval == 0 || restsOnTimes)):
		bound = min(bound, computeTimeBound(contract, current, w.maxDelay, 0))
	case current.PublishedAt != 0:
		// Until a newer version must exist, a relay's delay is that of a lagging replica.
		bound = toDuration(current.PublishedAt) + maxInterval + contract.PublishDelay
	case maxInterval != 0:
		return min(claim.LeaseAt, w.receivedAt+maxInterval)
	default:
		return claim.LeaseAt
	}
	_, offset, hasReference := reference.GetOffsets(now)
	providerOffset, hasReading := w.clock.GetMinOffset()
	if !hasReference || (hasReading && providerOffset > offset+maxClockLead) {
		return now - unknownAge
	}
	if hasReading {
		offset = max(offset, providerOffset+contract.PublishDelay)
	}
	return min(claim.LeaseAt+claim.Slack, bound-offset)
}

// isTimed reports whether the lease of current rests on its provider times, so that no lagging replica can extend it.
func isTimed(contract *record.Contract, current *record.Record, claim Claim) bool {
	return claim.IsTimed || current.AsOf != 0 || (hasHint(contract, current) && !contract.HasMaxLag)
}

// GetStaleTime returns when a version whose lease starts at leaseAt must be marked stale, by a timer that can be late by timerDelay.
func GetStaleTime(leaseAt wire.Time, timerDelay time.Duration) wire.Time {
	return leaseAt + FreshnessBound - Margin - timerDelay
}

// IsUnbounded reports whether leaseAt, the start of a lease, rests on no evidence at all.
func IsUnbounded(leaseAt, now wire.Time) bool { return now-leaseAt > unknownAge/2 }
