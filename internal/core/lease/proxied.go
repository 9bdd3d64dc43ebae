package lease

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A signing proxy signs the provider's times unchanged, and beside them its observation time: the earliest time at which the provider
// can have generated the response. That time stands for the request of a fetcher, which watchers do not trust. It never extends a lease.

// ResponseClock dates the responses of one URL for a signing proxy, as Evidence does for a fetcher. Its zero value has seen none.
type ResponseClock struct{ date dateClock }

// BoundGenerationTime returns the earliest local time at which the provider can have generated the response of o, which has fetched. known may be nil.
func (c *ResponseClock) BoundGenerationTime(contract *record.Contract, known, fetched *record.Record, o *Observation) wire.Time {
	c.date.observe(o, compareVersions(contract, known, fetched), fetched.Hash[0])
	evidence := Evidence{date: c.date}
	return evidence.describeResponse(&record.Contract{}, nil, fetched, o).GeneratedAfter
}

// isRepeatedSample reports whether fetched has the content of known, which may be nil, in a feed whose every sample has another version.
func isRepeatedSample(contract *record.Contract, known, fetched *record.Record) bool {
	return contract.Proxied.HasSampleVersions && known != nil && known.Hash == fetched.Hash
}

// getProxyReading returns the observation time of current on the scale of getClockReading, or zero.
func getProxyReading(contract *record.Contract, current *record.Record) time.Duration {
	return max(toDuration(current.GetObservationTime())-contract.PublishDelay, 0)
}

// dropUnusedTimes returns a proxied record with only the times that say when its successor appears.
func dropUnusedTimes(contract *record.Contract, current *record.Record) *record.Record {
	if contract.Proxied.IsDelayed {
		return replaceTimes(current, 0, 0)
	}
	return dropRefutedTimes(contract, current)
}

// GetOverdueTime returns the UTC by which the contract of a proxied feed requires a version after current, or zero if it requires none.
// existedAt is a UTC at which current existed, or zero. It counts only if current has no publish time.
func GetOverdueTime(contract *record.Contract, current *record.Record, existedAt time.Duration) time.Duration {
	if current = dropUnusedTimes(contract, current); current.PublishedAt != 0 {
		existedAt = toDuration(current.PublishedAt) + contract.PublishDelay
	}
	maxInterval, _ := getMaxInterval(contract, current)
	if blockTime := contract.Proxied.BlockTime; blockTime != 0 && current.PublishedAt != 0 && !contract.HasMaxLag {
		maxInterval = cmp.Or(maxInterval, blockTime+resolution)
	}
	switch {
	case hasHint(contract, current):
		return toDuration(current.NextAt) + contract.Jitter + contract.PublishDelay
	case maxInterval == 0 || existedAt == 0:
		return 0
	}
	return existedAt + maxInterval
}

// NeedsObservedBound reports whether only the requests for a proxied feed can show when the successor of fetched is due.
// The proxy then signs, as NextAt, the LeaseAt of the Evidence of its own requests.
func NeedsObservedBound(contract *record.Contract, fetched *record.Record) bool {
	return fetched.PublishedAt == 0 && fetched.AsOf == 0 && contract.Timing != record.TimingHint && getMinInterval(contract, contract.Jitter) > 0
}

// limitByProxy ends a lease that rests on requests when the proxy has found the content replaced or overdue. It may have seen that content before any of this mesh's fetchers.
func (e *Evidence) limitByProxy(o *Observation) {
	if o.ProxyLag > 0 && !e.Basis.IsTimed {
		e.LeaseAt = min(e.LeaseAt, o.SentAt-o.ProxyLag)
	}
}

// proxiedContent is what a watcher has had of the current publication of a proxied feed.
type proxiedContent struct {
	version, digest uint64
	// observedBound is the highest signed bound on its successor, or zero. Another instance may confirm it without one.
	observedBound time.Duration
	receivedAt    wire.Time
}

func (p *proxiedContent) observe(contract *record.Contract, current *record.Record, now wire.Time) {
	if current.GetObservationTime() == 0 {
		return
	}
	if p.receivedAt == 0 || current.GetDigest() != p.digest || (current.Version != p.version && !contract.Proxied.HasSampleVersions) {
		*p = proxiedContent{version: current.Version, digest: current.GetDigest(), receivedAt: now}
	}
	if NeedsObservedBound(contract, current) {
		p.observedBound = max(p.observedBound, toDuration(current.NextAt))
	}
}

// computeBound returns the latest UTC at which the signed times of current let its lease start, whatever a relay claims. slotDelay is that of computeTimeBound.
func (p *proxiedContent) computeBound(contract *record.Contract, current *record.Record, slotDelay time.Duration) time.Duration {
	credible, observedAt := *dropUnusedTimes(contract, current), current.GetObservationTime()
	// A relay could otherwise keep a record whose AsOf is ahead until that time has come.
	credible.AsOf = min(credible.AsOf, observedAt)
	bound := computeTimeBound(contract, &credible, slotDelay, 0)
	if credible.AsOf != 0 || (hasUsableTimes(contract, &credible, false) && !contract.HasMaxLag) {
		return bound
	}
	return max(bound, p.observedBound, min(toDuration(observedAt)-contract.MaxLag, cmp.Or(GetOverdueTime(contract, current, 0), wire.Never)))
}
