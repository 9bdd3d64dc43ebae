package proxy

import (
	"cmp"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

const (
	// coveredJitter is how late a version may be while the lease of its predecessor's due time still lasts until it is delivered.
	coveredJitter = driver.FreshnessBound - time.Second
	// timeResolution is that of the Date header and of a block's timestamp.
	timeResolution = time.Second
	// maxHistoryCount bounds the feeds of one upstream whose history is kept, at twice this number.
	maxHistoryCount = 1 << 15
)

// timingError is why the proxy does not sign a valid result. Its text has nothing of the provider's.
type timingError string

func (e timingError) Error() string { return string(e) }

const (
	errNoPublishTime timingError = "response has no value at response.publishedAt, which is the version of a source without response.version"
	errInFuture      timingError = "provider's publish time is over 5 s ahead of the proxy's clock"
	errSuperseded    timingError = "provider has returned an older version than before"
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

// dateResult sets result's AsOf, and its version if the provider has none. AsOf is the start of the request, or an earlier
// time if the response may be from a cache, or if a newer version is known or due. known is what listKnownPositions returned then.
func (u *upstream) dateResult(name string, result *driver.FetchResult, hash [sha256.Size]byte, startedAt time.Time, known versionPosition) error {
	contract := &u.Source.Contract
	asOf := getGeneratedAfter(contract, result, startedAt)
	if contract.IsUnversioned && !u.HasPublishTime() {
		// The sample is the version.
		result.Version, result.PublishedAt, result.AsOf = uint64(asOf), asOf, asOf
		return nil
	}
	if contract.IsUnversioned {
		if result.Version = uint64(result.PublishedAt); result.PublishedAt == 0 {
			return errNoPublishTime
		}
	}
	if result.PublishedAt > time.Now().Add(driver.FreshnessBound).UnixMilli() {
		// It would outrank every true record until then.
		return errInFuture
	}
	var verdict record.Verdict
	position := versionPosition{result.PublishedAt, result.Version}
	if isBehind := position.compare(known) < 0; u.head == nil {
		verdict = u.histories.judgeResult(name, *contract, result, hash, startedAt, isBehind)
	} else if isBehind {
		verdict = record.VerdictLagging
	} else {
		u.head.raisePosition(position)
	}
	limit := getCurrentUntil(contract, result, u.head != nil)
	if verdict == record.VerdictLagging || limit != 0 && asOf > limit+contract.Jitter.Milliseconds()+timeResolution.Milliseconds() {
		u.metrics.laggingResults.Inc()
	}
	switch {
	case verdict == record.VerdictHeld:
		return errHeldBack
	case verdict == record.VerdictLagging && result.PublishedAt == 0:
		return errSuperseded
	case verdict == record.VerdictLagging:
		limit = result.PublishedAt
	}
	result.AsOf = min(asOf, cmp.Or(limit, asOf))
	return nil
}

// getGeneratedAfter returns the earliest time of the provider's data that result can show, for a request
// that began at startedAt. Like every time of a record, it takes effect after contract.PublishDelay.
func getGeneratedAfter(contract *record.Contract, result *driver.FetchResult, startedAt time.Time) int64 {
	generatedAt := startedAt.Add(-result.AgeBound)
	if date := time.UnixMilli(result.Date); result.Date != 0 && startedAt.Sub(date) > 2*timeResolution && date.Before(generatedAt) {
		// A cache that sends no Age keeps the Date of its copy.
		generatedAt = date
	}
	if result.AsOf != 0 {
		return min(result.AsOf, startedAt.Add(-contract.PublishDelay).UnixMilli())
	}
	return max(generatedAt.Add(-contract.MaxLag-contract.PublishDelay).UnixMilli(), 1)
}

// getCurrentUntil returns the time from which a node that still returns result may lag, by the contract, or zero if there is none.
func getCurrentUntil(contract *record.Contract, result *driver.FetchResult, isChain bool) int64 {
	var interval time.Duration
	lateness := max(contract.Jitter-coveredJitter, 0)
	if contract.HasMaxLag {
		// An unchanged answer then counts until a newer version must exist.
		lateness = contract.Jitter
	}
	switch {
	case result.IsDelayed || result.AsOf != 0:
		// A finalized block is old by definition, and a provider's own AsOf shows its lag.
		return 0
	case contract.Timing == record.TimingHint && result.NextAt != 0:
		return result.NextAt + lateness.Milliseconds()
	case contract.Timing == record.TimingDeclared:
		interval = contract.Period + lateness
	case isChain && !contract.HasMaxLag:
		interval = result.BlockTime + timeResolution
	case contract.MaxInterval != 0:
		interval = contract.MaxInterval + contract.Jitter
	}
	if interval == 0 || result.PublishedAt == 0 {
		return 0
	}
	return result.PublishedAt + interval.Milliseconds()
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

// feedHistories judges the results of an HTTP source's feeds as a fetcher does. Its zero value is ready, and it is safe for concurrent use.
type feedHistories struct {
	mutex sync.Mutex
	// A full current replaces previous, so the feeds that were not requested meanwhile are dropped.
	current, previous map[string]*feedHistory
}

type feedHistory struct {
	record.History
	// origin is zero in the history's clock.
	origin time.Time
	known  *record.Record
	// knownSince is when known was first received.
	knownSince time.Time
}

func (h *feedHistories) getPosition(name string) versionPosition {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if history := cmp.Or(h.current[name], h.previous[name]); history != nil && history.known != nil {
		return versionPosition{history.known.PublishedAt, history.known.Version}
	}
	return versionPosition{}
}

// judgeResult returns VerdictLagging only for a result that was already replaced when its request began at startedAt.
// isBehind means that result precedes the version that was known then.
func (h *feedHistories) judgeResult(name string, contract record.Contract, result *driver.FetchResult, hash [sha256.Size]byte, startedAt time.Time, isBehind bool) record.Verdict {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	history := cmp.Or(h.current[name], h.previous[name])
	if history == nil {
		history = &feedHistory{origin: startedAt.Add(-time.Hour)}
	}
	if h.current == nil || len(h.current) >= maxHistoryCount {
		h.current, h.previous = map[string]*feedHistory{}, h.current
	}
	h.current[name] = history
	now := time.Now()
	receivedAt, fetched := now.Sub(history.origin), &record.Record{Version: result.Version, Hash: hash, PublishedAt: result.PublishedAt, AsOf: result.AsOf}
	contract.IsUnversioned = false
	verdict := history.Judge(&contract, history.known, fetched, &record.Response{
		GeneratedAfter: startedAt.Sub(history.origin), GeneratedBefore: receivedAt, ReceivedAt: receivedAt, WallClock: now.UnixMilli(), MaxTime: record.MaxUnixMilliseconds,
	})
	if verdict.IsAccepted() && verdict != record.VerdictSame {
		history.known, history.knownSince = fetched, now
	} else if verdict == record.VerdictLagging && startedAt.Before(history.knownSince) && !isBehind {
		return record.VerdictSame
	}
	return verdict
}
