//go:build wasip1

package main

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// subscription is one feed that the peer watches for the tabs of its browser.
//
// Invariants: it has a watcher; floor precedes no watcher's; and the peer has options or a request only from a current watcher.
type subscription struct {
	id       core.FeedID
	watchers []*watcher
	floor    floor
	// value is the last displayed one, or nil while the peer catches up.
	value  *driver.Value
	status driver.Status
	// isReported is false if a watcher does not know status, or has a new version with no lease.
	isReported        bool
	reportedStaleTime core.Time
}

// watcher is one tab's subscription.
type watcher struct {
	handle, tab uint32
	// feed has the tab's credentials.
	feed        *provider.Feed
	credentials credentials
	// hasRejectedCredentials is equal for the watchers with equal credentials. wasRejected means that the request was this one's.
	hasRejectedCredentials, wasRejected bool
	// isUsed is set once the peer has taken options or a request from feed.
	isUsed bool
	// failureNumber orders the last failed requests of the watchers, and is zero before the first.
	failureNumber uint64
	// inspection is the last one that the tab has got.
	inspection driver.Inspection
}

// hasSameSource reports whether w and other are subscriptions of one tab to one source.
func (w *watcher) hasSameSource(other *watcher) bool {
	return w.tab == other.tab && w.feed.Source.Key == other.feed.Source.Key
}

// floor is a record that a tab has shown, with its position in that tab. encoded is empty if there is none.
type floor struct {
	encoded                  []byte
	epoch, version, revision uint64
	// storedAt is valid if hasStoredAt.
	storedAt    core.Time
	hasStoredAt bool
}

func parseFloor(encoded []byte, epoch uint64, age time.Duration, now core.Time) floor {
	restored, err := record.Decode(encoded)
	if err != nil {
		return floor{epoch: epoch}
	}
	return floor{encoded, epoch, restored.Version, restored.Revision, now - age, age > 0}
}

func (f floor) compare(other floor) int {
	return cmp.Or(cmp.Compare(min(len(f.encoded), 1), min(len(other.encoded), 1)),
		cmp.Compare(f.epoch, other.epoch), cmp.Compare(f.version, other.version), cmp.Compare(f.revision, other.revision))
}

// mergeFloors returns a floor that precedes neither argument. A tab that never saw a withdrawn version stays
// in a lower epoch, so the floor that was stored last has the newest content, as in ValueStore.read.
func mergeFloors(earlier, later floor) floor {
	if earlier.compare(later) > 0 {
		earlier, later = later, earlier
	}
	if earlier.version > later.version && earlier.hasStoredAt && later.hasStoredAt && earlier.storedAt >= later.storedAt {
		earlier.epoch = later.epoch
		return earlier
	}
	return later
}

func (d *wasmDriver) findSubscription(id core.FeedID) *subscription {
	for _, s := range d.subscriptions {
		if s.id == id {
			return s
		}
	}
	return nil
}

// Subscribe takes the arguments source document, parameters and restored record, which may be empty.
// For a handle that has the same feed, it only replaces the headers and secrets of later requests.
//
//go:wasmexport subscribe
func Subscribe(nowMs float64, handle, tab uint32, restoredEpoch, restoredAgeMs float64, credentialsNumber uint32) {
	d := beginCall(nowMs)
	feed, err := parseFeedArguments()
	if err == nil && !deferUntilVerifiable(feed) {
		restored := parseFloor(arguments[2], uint64(restoredEpoch), time.Duration(restoredAgeMs)*time.Millisecond, d.now)
		added := &watcher{handle: handle, tab: tab, feed: feed, credentials: credentials{tab, credentialsNumber, feed.Source.Key}}
		added.hasRejectedCredentials = d.isRejected(added.credentials)
		if err = d.addWatcher(added, restored); err == nil && !added.hasRejectedCredentials {
			d.peer.RenewCredentials(d.now, feed.Descriptor.ComputeID(d.namespace))
		}
	}
	if err != nil {
		hostFailSubscription(handle, err.Error())
	}
}

func (d *wasmDriver) addWatcher(added *watcher, restored floor) error {
	id := added.feed.Descriptor.ComputeID(d.namespace)
	s := d.findSubscription(id)
	if s == nil {
		s = &subscription{id: id, watchers: []*watcher{added}, floor: restored}
		d.subscriptions = append(d.subscriptions, s)
		d.startSubscription(s)
		return nil
	}
	for _, w := range s.watchers {
		if w.handle == added.handle {
			w.feed, w.failureNumber = added.feed, 0
			w.credentials, w.hasRejectedCredentials = added.credentials, added.hasRejectedCredentials
			d.endOutdatedStreams(w.hasSameSource)
			return nil
		} else if w.tab == added.tab {
			return errors.New(`two different sources have the key "` + added.feed.Source.Key + `"`)
		}
	}
	s.watchers, s.isReported = append(s.watchers, added), false
	if merged := mergeFloors(restored, s.floor); len(merged.encoded) > 0 && merged.compare(s.floor) > 0 {
		s.floor = merged
		d.peer.Unsubscribe(d.now, s.id)
		d.startSubscription(s)
	} else if s.value != nil {
		deliverRecord(added.handle, s.value.Epoch, s.value.Record, driver.OriginPeer)
	}
	return nil
}

// startSubscription makes the peer catch up from the floor of s, with the options of its first watcher. Until then each tab keeps its lease.
func (d *wasmDriver) startSubscription(s *subscription) {
	first := s.watchers[0]
	first.isUsed = true
	s.value, s.status, s.isReported = nil, driver.StatusUnconfirmed, false
	options := first.feed.BuildSubscribeOptions(s.floor.encoded)
	if options.RestoredEpoch = s.floor.epoch; s.floor.hasStoredAt {
		options.RestoredAge = max(d.now-s.floor.storedAt, time.Millisecond)
	}
	if _, err := d.peer.Subscribe(d.now, first.feed.Descriptor, options); err != nil {
		for _, w := range s.watchers {
			hostFailSubscription(w.handle, err.Error())
		}
		d.removeSubscription(s)
	}
}

func (d *wasmDriver) removeSubscription(s *subscription) {
	d.subscriptions = slices.DeleteFunc(d.subscriptions, func(other *subscription) bool { return other == s })
}

// Unsubscribe ends the use of a watcher's credentials. That aborts a request that has them, unless it is a batch.
//
//go:wasmexport unsubscribe
func Unsubscribe(nowMs float64, handle uint32) {
	d := beginCall(nowMs)
	for _, s := range d.subscriptions {
		index := slices.IndexFunc(s.watchers, func(w *watcher) bool { return w.handle == handle })
		if index < 0 {
			continue
		}
		isUsed := s.watchers[index].isUsed
		if isUsed {
			d.peer.Unsubscribe(d.now, s.id)
		}
		if s.watchers = slices.Delete(s.watchers, index, index+1); len(s.watchers) == 0 {
			d.removeSubscription(s)
		} else if isUsed {
			d.startSubscription(s)
		}
		d.endOutdatedStreams(d.isSourceUnused)
		return
	}
}

// selectRequester returns the watcher whose tab sends a request for items, with its own credentials: of those whose declaration
// allows the items, one whose credentials are not rejected, and then the one whose last failure is oldest. The peer has checked the items with the declaration of the first watcher.
func (s *subscription) selectRequester(items []driver.FetchItem) *watcher {
	selected := s.watchers[0]
	for _, w := range s.watchers[1:] {
		order := cmp.Or(driver.CompareBools(w.hasRejectedCredentials, selected.hasRejectedCredentials), cmp.Compare(w.failureNumber, selected.failureNumber))
		if order < 0 && !slices.Contains(w.feed.ResolveItems(driver.FetchRequest{Items: items}), nil) {
			selected = w
		}
	}
	selected.isUsed = true
	return selected
}

// recordFailure makes other tabs send the next requests for the source of failed, whose credentials or `fetch` may be the cause.
func (d *wasmDriver) recordFailure(failed *watcher) {
	d.failureCount++
	for _, s := range d.subscriptions {
		for _, w := range s.watchers {
			if w.hasSameSource(failed) {
				w.failureNumber = d.failureCount
			}
		}
	}
}

// Display implements driver.Host. Each tab stores the record before it shows it.
func (d *wasmDriver) Display(value driver.Value) {
	s := d.findSubscription(value.Feed)
	if s == nil {
		return
	}
	s.value, s.status, s.isReported = &value, value.Status, false
	s.floor = floor{value.Record.Encoded, value.Epoch, value.Record.Version, value.Record.Revision, d.now, true}
	for _, w := range s.watchers {
		origin := driver.OriginPeer
		if w.tab == d.lastRequesterTab {
			origin = value.Origin
		}
		deliverRecord(w.handle, value.Epoch, value.Record, origin)
	}
}

// SetStatus implements driver.Host.
func (d *wasmDriver) SetStatus(feed core.FeedID, status driver.Status) {
	if s := d.findSubscription(feed); s != nil {
		s.status, s.isReported = status, false
	}
}
