package proxy

import (
	"cmp"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// maxHistoryCount bounds the feeds of one upstream whose history is kept, at twice this number.
const maxHistoryCount = 1 << 15

// timingError is why the proxy does not sign a valid result. Its text has nothing of the provider's.
type timingError string

func (e timingError) Error() string { return string(e) }

const (
	errNoPublishTime timingError = "response has no value at response.publishedAt, which is the version of a source without response.version"
	errInFuture      timingError = "provider's publishedAt or asOf is over 5 s ahead of the proxy's clock"
	errHeldBack      timingError = "provider's version does not fit the earlier ones, and is held back until another response agrees"
)

// listKnownPositions returns the latest block or version that this instance has seen of each of feeds, or the zero value.
func (u *upstream) listKnownPositions(feeds []*provider.Feed) []versionPosition {
	positions := make([]versionPosition, len(feeds))
	for index, feed := range feeds {
		if u.head != nil {
			positions[index] = u.head.getPosition()
		} else {
			positions[index] = u.histories.getPosition(feed.Descriptor.Name)
		}
	}
	return positions
}

// dateResult sets result's Revision, its Lag, and a version or NextAt that the provider lacks, and returns the record to sign.
// Revision is the earliest time at which the provider can have generated the response to a request from startedAt, or an
// earlier one if a newer version was known then. known is what listKnownPositions returned at that time.
func (u *upstream) dateResult(name string, result *driver.FetchResult, startedAt time.Time, known versionPosition) (*record.Record, error) {
	contract, now := &u.Contract, time.Now()
	if u.Source.Contract.IsUnversioned && !contract.Proxied.HasSampleVersions {
		if result.Version = uint64(result.PublishedAt); result.PublishedAt == 0 {
			return nil, errNoPublishTime
		}
	}
	if max(result.PublishedAt, result.AsOf) > now.Add(driver.FreshnessBound).UnixMilli() {
		// It would outrank every true record until then.
		return nil, errInFuture
	}
	fetched, position := provider.ConvertToRecord(result), versionPosition{result.PublishedAt, result.Version}
	isBehind := position.compare(known) < 0 && !contract.Proxied.HasSampleVersions
	if u.head != nil {
		// All feeds of a chain have one history.
		name = ""
		u.head.raisePosition(position)
	}
	seen := u.histories.addResponse(name, u, result, fetched, startedAt, isBehind)
	observedAt := max(seen.generatedAfter.UnixMilli(), 1)
	if result.AsOf != 0 {
		observedAt = max(observedAt, min(result.AsOf+contract.PublishDelay.Milliseconds(), now.UnixMilli()))
	}
	if contract.Proxied.HasSampleVersions {
		sampledAt := min(cmp.Or(result.AsOf, observedAt), observedAt)
		fetched.Version, fetched.PublishedAt = uint64(sampledAt), sampledAt
	}
	overdueAt := lease.GetOverdueTime(contract, fetched, time.Duration(seen.existedAt.UnixNano()))
	switch overdueTime := time.Duration(startedAt.UnixNano()) - overdueAt; {
	case seen.verdict == record.VerdictHeld:
		return nil, errHeldBack
	case seen.verdict == record.VerdictLagging:
		observedAt = min(observedAt, max(result.PublishedAt, 1))
		result.Lag = max(min(startedAt.Sub(time.UnixMilli(observedAt)), record.MaxContractDuration), time.Millisecond)
	case overdueAt != 0 && overdueTime > 0 && result.AsOf == 0:
		result.Lag = overdueTime + contract.Jitter
	case result.AgeBound == 0:
		// Only Date can show a cache then.
		result.Lag = max(time.Duration(startedAt.UnixMilli()-observedAt)*time.Millisecond, 0)
		result.Lag = min(result.Lag, max(time.Duration(startedAt.UnixNano())-lease.GetContractBound(contract, fetched), 0))
	}
	if seen.verdict == record.VerdictLagging || result.Lag > contract.Jitter+time.Second {
		u.metrics.laggingResults.Inc()
	}
	if fetched.Revision = uint64(observedAt); lease.NeedsObservedBound(contract, fetched) {
		fetched.NextAt = seen.nextAt
	}
	result.Version, result.PublishedAt, result.NextAt, result.Revision = fetched.Version, fetched.PublishedAt, fetched.NextAt, fetched.Revision
	return fetched, nil
}

// versionPosition orders blocks and versions as peers order signed records: after a reorg a lower number can be the later block.
type versionPosition struct {
	publishedAt int64
	number      uint64
}

func (p versionPosition) compare(other versionPosition) int {
	return cmp.Or(cmp.Compare(p.publishedAt, other.publishedAt), cmp.Compare(p.number, other.number))
}

// chainHead is the latest block that any response of one node has shown. It is safe for concurrent use.
type chainHead struct {
	mutex    sync.Mutex
	position versionPosition
}

func (h *chainHead) getPosition() versionPosition {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.position
}

func (h *chainHead) raisePosition(position versionPosition) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if position.compare(h.position) > 0 {
		h.position = position
	}
}

// feedHistories dates and orders the responses of an upstream's feeds as a fetcher does. Its zero value is ready, and it is safe for concurrent use.
type feedHistories struct {
	mutex sync.Mutex
	// A full current replaces previous, so the feeds that were not requested meanwhile are dropped.
	current, previous map[string]*feedHistory
}

type feedHistory struct {
	record.History
	clock lease.ResponseClock
	// origin is zero in the history's clock.
	origin time.Time
	known  *record.Record
	// knownSince is when known was first received.
	knownSince time.Time
	// evidence is nil unless lease.NeedsObservedBound.
	evidence *lease.Evidence
}

// sighting is what a feed's history says about one response.
type sighting struct {
	// verdict is VerdictLagging only for a result that was already replaced when its request began.
	verdict record.Verdict
	// The provider generated the response after generatedAfter, and had its content at existedAt.
	generatedAfter, existedAt time.Time
	// nextAt is the Unix millisecond before which the requests so far exclude a successor, or zero.
	nextAt int64
}

func (h *feedHistories) getPosition(name string) versionPosition {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if history := cmp.Or(h.current[name], h.previous[name]); history != nil && history.known != nil {
		return versionPosition{history.known.PublishedAt, history.known.Version}
	}
	return versionPosition{}
}

// openHistory returns the history of the feed name, which it adds if necessary. The caller holds h.mutex.
func (h *feedHistories) openHistory(name string, startedAt time.Time) *feedHistory {
	history := cmp.Or(h.current[name], h.previous[name])
	if history == nil {
		history = &feedHistory{origin: startedAt.Add(-time.Hour)}
	}
	if h.current == nil || len(h.current) >= maxHistoryCount {
		h.current, h.previous = map[string]*feedHistory{}, h.current
	}
	h.current[name] = history
	return history
}

// addResponse takes in result, whose record is fetched, for a request of u that began at startedAt. isBehind means that it precedes the version that was known then.
func (h *feedHistories) addResponse(name string, u *upstream, result *driver.FetchResult, fetched *record.Record, startedAt time.Time, isBehind bool) sighting {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	history, now := h.openHistory(name, startedAt), time.Now()
	o := lease.Observation{
		SentAt: startedAt.Sub(history.origin), ReceivedAt: now.Sub(history.origin), WallClock: now.UnixMilli(),
		Age: result.Age, AgeBound: result.AgeBound, HasAge: result.HasAge, Date: result.Date,
	}
	generatedAfter := history.clock.BoundGenerationTime(&u.Source.Contract, history.known, fetched, &o)
	seen := sighting{verdict: record.VerdictSame, generatedAfter: startedAt.Add(generatedAfter - o.SentAt), existedAt: now}
	if u.head == nil && lease.NeedsObservedBound(&u.Contract, fetched) {
		seen.nextAt = history.boundSuccessor(&u.Contract, *fetched, &o)
	}
	// Judge renumbers its argument.
	judged := *fetched
	switch {
	case u.head != nil && isBehind:
		seen.verdict = record.VerdictLagging
	case u.head != nil:
	case !u.Contract.Proxied.HasSampleVersions:
		seen.verdict = history.Judge(&u.Contract, history.known, &judged, &record.Response{
			GeneratedAfter: o.SentAt, GeneratedBefore: o.ReceivedAt, ReceivedAt: o.ReceivedAt, WallClock: o.WallClock, MaxTime: record.MaxUnixMilliseconds,
		})
	case history.known == nil || history.known.Hash != fetched.Hash:
		seen.verdict = record.VerdictNew
	}
	switch {
	case seen.verdict == record.VerdictSame && history.known != nil:
		seen.existedAt = history.knownSince
	case seen.verdict.IsAccepted() && seen.verdict != record.VerdictSame:
		history.known, history.knownSince = new(judged), now
	case seen.verdict == record.VerdictLagging && startedAt.Before(history.knownSince) && !isBehind:
		seen.verdict = record.VerdictSame
	}
	return seen
}

// boundSuccessor takes in the response of o before h.known does, and returns sighting.nextAt.
func (h *feedHistory) boundSuccessor(contract *record.Contract, fetched record.Record, o *lease.Observation) int64 {
	if h.evidence == nil {
		h.evidence = &lease.Evidence{}
	}
	if !h.evidence.Observe(contract, h.known, &fetched, o).IsAccepted() || h.evidence.LeaseAt <= o.SentAt {
		return 0
	}
	return o.WallClock + (h.evidence.LeaseAt - o.ReceivedAt).Milliseconds()
}
