package harness

import (
	"fmt"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/prefetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// subscription is one feed that the tab or its predecessors with the same storage have watched.
type subscription struct {
	id core.FeedID
	// stored is the last displayed record, or nil.
	stored    *core.Record
	epoch     uint64
	feed      int32
	isWatched bool
}

type pendingProbe struct {
	request driver.RequestID
	check.Probe
}

// getSubscription returns the subscription of id, and adds one that is not watched if needed.
func (s *Slot) getSubscription(id core.FeedID) *subscription {
	for index := range s.subscriptions {
		if s.subscriptions[index].id == id {
			return &s.subscriptions[index]
		}
	}
	feed, isFound := s.harness.GetFeedIndex(id)
	if !isFound {
		panic(fmt.Errorf("the peer reported feed %x, which the workload does not have", id))
	}
	s.subscriptions = append(s.subscriptions, subscription{id: id, feed: int32(feed)})
	return &s.subscriptions[len(s.subscriptions)-1]
}

// PrefetchSubscriptions loads what Display searches into the cache.
func (s *Slot) PrefetchSubscriptions() {
	prefetch.Slice(s.subscriptions)
	s.Observed.Prefetch()
}

func (s *Slot) listWatchedFeeds() []int {
	var feeds []int
	for _, entry := range s.subscriptions {
		if entry.isWatched {
			feeds = append(feeds, int(entry.feed))
		}
	}
	return feeds
}

func (s *Slot) subscribe(index int) {
	feed := &s.harness.Workload.Feeds[index]
	entry := s.getSubscription(feed.ID)
	entry.isWatched = true
	var options driver.SubscribeOptions
	if entry.stored != nil {
		options.Restored, options.RestoredEpoch = entry.stored.Encoded, entry.epoch
	}
	if feed.Descriptor.IsBatched() {
		options.ResolveItem = func(parameter string) *core.Descriptor {
			if other := s.harness.Workload.FindBatchedFeed(feed, parameter); other != nil {
				return other.Descriptor
			}
			return nil
		}
	}
	s.observe(check.Event{Kind: check.KindSubscribe, Feed: index})
	if _, err := s.Peer.Subscribe(s.GetPeerTime(), feed.Descriptor, options); err != nil {
		panic(fmt.Errorf("subscribe to feed %d: %w", index, err))
	}
}

func (s *Slot) swapFeed() {
	w := s.harness.Workload
	if dropped, added, isPossible := w.DrawSwap(s.Index, s.Generation, s.swapCount, s.listWatchedFeeds()); isPossible {
		s.Peer.Unsubscribe(s.GetPeerTime(), w.Feeds[dropped].ID)
		s.getSubscription(w.Feeds[dropped].ID).isWatched = false
		s.observe(check.Event{Kind: check.KindUnsubscribe, Feed: dropped})
		s.subscribe(added)
	}
	s.swapCount++
	s.swapAt = s.Now + w.DrawSwapDelay(s.Index, s.Generation, s.swapCount)
}

// Probe makes a counted tab ask for one saved version.
func (s *Slot) Probe(probe check.Probe) {
	if !s.IsCounted() {
		return
	}
	// Retrieval is promised to connected peers. IsJoined is the peer's own claim, so the report counts each probe that it excuses.
	if !s.Peer.GetStats().IsJoined {
		s.observe(probe.BuildEvent(check.KindSkippedProbe))
		return
	}
	s.observe(probe.BuildEvent(check.KindProbe))
	if request, err := s.startGet(probe); err != nil {
		s.observe(probe.BuildEvent(check.KindRetrieve))
	} else {
		s.probes = append(s.probes, pendingProbe{request, probe})
	}
	s.FinishCall()
}

func (s *Slot) startGet(probe check.Probe) (driver.RequestID, error) {
	descriptor := s.harness.Workload.Feeds[probe.Feed].Descriptor
	if probe.IsByVersion() {
		return s.Peer.Get(s.GetPeerTime(), descriptor, probe.Version)
	}
	return s.Peer.GetByHash(s.GetPeerTime(), descriptor, probe.Version, probe.Hash)
}

// Display implements driver.Host.
func (s *Slot) Display(value driver.Value) {
	if !s.IsAlive() {
		return
	}
	entry, record := s.getSubscription(value.Feed), value.Record
	if !entry.isWatched {
		panic(fmt.Errorf("the peer displayed feed %d, to which it is not subscribed", entry.feed))
	}
	entry.stored, entry.epoch = record, value.Epoch
	s.DisplayedBytes += int64(len(record.Content))
	hash := s.Recorder.hashContent(int(entry.feed), record)
	s.observe(check.Event{
		Kind: check.KindDisplay, Feed: int(entry.feed), Epoch: value.Epoch, Version: record.Version, Status: value.Status,
		Hash: hash, HasWrongAnnouncement: hash != record.Hash, IsOwnFetch: value.Origin == driver.OriginProvider,
	})
}

// SetStatus implements driver.Host.
func (s *Slot) SetStatus(feed core.FeedID, status driver.Status) {
	if s.IsAlive() {
		s.observe(check.Event{Kind: check.KindStatus, Feed: int(s.getSubscription(feed).feed), Status: status})
	}
}

// CompleteGet implements driver.Host.
func (s *Slot) CompleteGet(request driver.RequestID, result driver.GetResult) {
	index := slices.IndexFunc(s.probes, func(probe pendingProbe) bool { return probe.request == request })
	if index < 0 || !s.IsAlive() {
		return
	}
	probe := s.probes[index]
	s.probes = slices.Delete(s.probes, index, index+1)
	event := probe.BuildEvent(check.KindRetrieve)
	event.SetGetResult(result, func(record *core.Record) check.Hash { return s.Recorder.hashContent(probe.Feed, record) })
	s.observe(event)
}

// ReportEvent implements driver.Host.
func (s *Slot) ReportEvent(event driver.Event) {
	if !s.IsAlive() {
		return
	}
	var kind check.Kind
	switch event.Kind {
	case driver.EventFetched:
		kind = check.KindFetched
	case driver.EventHeld:
		kind = check.KindHeld
	case driver.EventSaved:
		kind = check.KindSaved
	case driver.EventStored:
		s.CrashWinner(scenario.PhaseAfterStore)
		return
	default:
		return
	}
	if feed, isFound := s.harness.GetFeedIndex(event.Feed); isFound {
		s.observe(check.Event{Kind: kind, Feed: feed, Version: event.Version, Hash: event.Hash})
	}
}
