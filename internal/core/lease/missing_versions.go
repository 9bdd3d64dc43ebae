package lease

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// sameResponseTolerance is the time within which the items of one response are received and stored.
const sameResponseTolerance = time.Second

// MissingVersions applies the rule of ObserveBatch to the versions that a watcher knows and the group of their batch does not:
// restored ones, and those of private items that were unsubscribed. The zero value has none.
type MissingVersions struct{ items []missingVersion }

// BatchFeed identifies a batched feed and its endpoint.
type BatchFeed struct {
	ID       wire.FeedID
	Endpoint uint64
}

// validity is a time span in which a version was the provider's current one.
type validity struct{ from, until wire.Time }

func (v validity) overlaps(other validity) bool {
	return v.from != 0 && other.from != 0 && v.from <= other.until+sameResponseTolerance && other.from <= v.until+sameResponseTolerance
}

type missingVersion struct {
	BatchFeed
	version     uint64
	publishedAt int64
	validity
	// missingAt is when a response first lacked it. isRefuted means that one since then has proved to be later than it.
	missingAt wire.Time
	isRefuted bool
}

// IsLagging reports whether the responses of endpoint have lacked a version, so that they confirm none.
func (m *MissingVersions) IsLagging(endpoint uint64) bool {
	return slices.ContainsFunc(m.items, func(item missingVersion) bool { return item.Endpoint == endpoint && !item.isRefuted })
}

// Refutes reports whether current, a record of feed, has no lease because claim rests on the responses of a lagging endpoint.
func (m *MissingVersions) Refutes(feed BatchFeed, contract *record.Contract, current *record.Record, claim Claim) bool {
	return !isTimed(contract, current, claim) && m.IsLagging(feed.Endpoint)
}

// Observe takes in the last record of w, the Watch of feed, which has versions.
func (m *MissingVersions) Observe(feed BatchFeed, w *Watch) {
	s := w.stored
	m.items = slices.DeleteFunc(m.items, func(item missingVersion) bool {
		isWithdrawn := s != nil && !s.isFloor && s.version >= item.version
		return item.BatchFeed == feed && (isWithdrawn || (w.version >= item.version && w.checkedAt >= item.missingAt))
	})
	if s != nil && s.isFloor && w.checkedAt > s.restoredAt && w.version < s.version && w.publishedAt <= s.publishedAt {
		m.add(missingVersion{BatchFeed: feed, version: s.version, publishedAt: s.publishedAt, validity: validity{s.storedAt, s.storedAt}, missingAt: w.checkedAt})
	}
	for index := range m.items {
		if item := &m.items[index]; item.Endpoint == feed.Endpoint && item.ID != feed.ID && w.isLaterThan(item) {
			item.isRefuted = true
		}
	}
}

// Unsubscribe precedes the end of w, the Watch of feed. isMissing means that the responses lack its last record, which its group is about to forget.
func (m *MissingVersions) Unsubscribe(feed BatchFeed, w *Watch, isMissing bool, now wire.Time) {
	m.items = slices.DeleteFunc(m.items, func(item missingVersion) bool { return item.BatchFeed == feed && item.isRefuted })
	if isMissing {
		m.add(missingVersion{BatchFeed: feed, version: w.version, publishedAt: w.publishedAt, validity: validity{w.receivedAt, w.checkedAt}, missingAt: now})
	}
}

func (m *MissingVersions) add(added missingVersion) {
	if !slices.ContainsFunc(m.items, func(item missingVersion) bool { return item.BatchFeed == added.BatchFeed }) {
		m.items = append(m.items, added)
	}
}

// isLaterThan reports whether a response since item was missing had a record of w that was published after item, or has
// replaced one that was current together with it. A replica that lags advances too, so no other new version proves that.
func (w *Watch) isLaterThan(item *missingVersion) bool {
	if w.checkedAt < item.missingAt-sameRequestTolerance {
		return false
	}
	s := w.stored
	return (item.publishedAt != 0 && w.publishedAt > item.publishedAt) || w.replaced.overlaps(item.validity) ||
		(s != nil && w.version > s.version && item.overlaps(validity{s.storedAt, s.storedAt}))
}
