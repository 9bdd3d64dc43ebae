package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

const writeRetryInterval = time.Second

// State is what a subscriber may show of a feed.
type State struct {
	// Record is nil until the feed has a value.
	Record *core.Record
	// Epoch is the run's start epoch plus driver.Value.Epoch.
	Epoch  uint64
	Origin driver.Origin
	// Stored is the last value that the feed's subscriptions have shown, if it has a Record. It precedes Record if every subscriber has rejected that.
	Stored driver.Value
	// Cached is what the store had before these subscriptions, or nil once Stored has a Record. No promise covers it.
	Cached *core.Record
	// Rejection is set if the subscribers' functions have rejected Record. It is not stored, so it must not be shown.
	Rejection error
	Status    driver.Status
	// LiveUntil is when a live value turns stale if nothing more arrives.
	LiveUntil time.Time
	// HasTurnedStale is shared by consecutive live states, and is set when they end. Later evidence can end them before LiveUntil.
	HasTurnedStale *atomic.Bool
	// Err is ErrClosed, a failure to store a newer version or, if IsProviderErr,
	// the cause of a provider status, which only the peer that sent the request knows in full.
	Err           error
	IsProviderErr bool
	// sequence grows with each change of the other fields but LiveUntil.
	sequence uint64
}

// watch is one subscribed feed. A value from the core is pending until it is
// stored. Meanwhile subscribers see the previous one, under that value's own
// lease, so a slow disk makes a feed stale and never wrong.
type watch struct {
	id core.FeedID
	// feed is derived from subscriptions, which is in order of age, and is replaced and never changed in place.
	feed          Feed
	subscriptions []*Subscription
	credentialsID uint32
	// storageKey is the result of computeStorageKey. isFloorInherited is storedFloor.isInherited, until the first write.
	storageKey       core.FeedID
	isFloorInherited bool
	foreignFloor     *foreignFloor
	// firstSampleHash is that of the content whose first sample is stored, if needsFirstSample.
	firstSampleHash [sha256.Size]byte
	cached          *core.Record
	checked         checkedValue
	// published is the check of shown.
	published  checkedValue
	isChecking bool
	// status is the core's status of the newest value, which is pending if there is one.
	status  driver.Status
	pending *driver.Value
	shown   driver.Value
	stored  driver.Value
	// liveUntil is the end of the lease of shown.
	liveUntil          core.Time
	fetchErr, storeErr error
	// leaseTimer runs while a value is pending, because the core then no longer tracks the lease of shown.
	leaseTimer *time.Timer
	// floorTimer is that of limitUnknownFloor, or nil.
	floorTimer *time.Timer
	// isChanged means that the watch is in Node.changedWatches.
	isChanged bool

	history History
	state   State
	// hasChanged is closed and replaced when state changes.
	hasChanged chan struct{}
}

func (h host) Display(value driver.Value) {
	w := h.watches[value.Feed]
	if w.pending == nil {
		w.liveUntil = value.PreviousStaleAt
	}
	w.status, w.pending = value.Status, &value
	h.markChanged(w)
}

func (h host) SetStatus(id core.FeedID, status driver.Status) {
	if w := h.watches[id]; w != nil {
		w.status = status
		h.markChanged(w)
	}
}

// setFetchError records the outcome of this peer's last request for w.
func (n *Node) setFetchError(w *watch, err error) {
	if w.fetchErr != nil || err != nil {
		w.fetchErr = err
		n.markChanged(w)
	}
}

// markChanged makes the current call refresh w.state. It must follow each change that a subscriber may wait for.
func (n *Node) markChanged(w *watch) {
	if !w.isChanged {
		w.isChanged, n.changedWatches = true, append(n.changedWatches, w)
	}
}

// refreshChangedWatches ends a call.
func (n *Node) refreshChangedWatches() {
	for _, w := range n.changedWatches {
		n.refreshWatch(w)
		w.isChanged = false
	}
	clear(n.changedWatches)
	n.changedWatches = n.changedWatches[:0]
}

// refreshWatch updates w.state, and wakes its subscribers if that has changed.
func (n *Node) refreshWatch(w *watch) {
	if len(w.subscriptions) == 0 {
		if w.leaseTimer.Stop(); w.floorTimer != nil {
			w.floorTimer.Stop()
		}
		return
	}
	if w.pending == nil {
		w.liveUntil = n.peer.GetStaleTime(w.id)
	}
	if n.checkPending(w); w.pending != nil && w.liveUntil > n.now {
		w.leaseTimer.Reset(w.liveUntil - n.now)
	} else {
		w.leaseTimer.Stop()
	}
	state := n.buildState(w)
	if previous := w.state.HasTurnedStale; state.Status == driver.StatusLive {
		if state.HasTurnedStale = previous; previous == nil {
			state.HasTurnedStale = new(atomic.Bool)
		}
	} else if previous != nil {
		previous.Store(true)
	}
	if state.Record != w.state.Record || state.Status != w.state.Status || (state.Err == nil) != (w.state.Err == nil) || (state.Rejection == nil) != (w.state.Rejection == nil) {
		state.sequence++
		close(w.hasChanged)
		w.hasChanged = make(chan struct{})
	}
	w.state = state
	w.recordLease(n.readAt)
}

func (n *Node) buildState(w *watch) State {
	state := State{Record: w.shown.Record, Origin: w.shown.Origin, Stored: w.stored, Cached: w.cached, Rejection: w.published.rejection, Status: w.status, Err: w.storeErr, sequence: w.state.sequence}
	if state.Record != nil {
		state.Epoch = n.startEpoch + w.shown.Epoch
	}
	switch {
	case w.status >= driver.StatusProviderThrottled && state.Err == nil:
		if state.Err = provider.DescribeItemError(n.peer.GetItemError(w.id)); state.Err == nil {
			state.Err = w.fetchErr
		} else if w.fetchErr != nil {
			state.Err = fmt.Errorf("%w; this peer's last request: %w", state.Err, w.fetchErr)
		}
		state.IsProviderErr = state.Err != nil
	case w.status != driver.StatusLive:
	case state.Record == nil:
		state.Status = driver.StatusUnconfirmed
	case w.liveUntil > n.now:
		state.LiveUntil = n.readAt.Add(w.liveUntil - n.now)
	case w.state.Status != driver.StatusLive:
		state.Status = w.state.Status
	default:
		state.Status = driver.StatusExpired
	}
	return state
}

// writePendingValues stores all pending values in one transaction, shows them, and repeats.
func (n *Node) writePendingValues() {
	n.waitForReference()
	var retry <-chan time.Time
	var committedAt time.Time
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.hasPendingWrite:
		case <-retry:
		}
		n.waitForCommitInterval(committedAt, valueCommitInterval)
		committedAt = time.Now()
		var writes map[*watch]checkedValue
		var transaction storeWrite
		n.call(func(core.Time) { writes, transaction = n.collectWrites() })
		var err error
		if len(transaction.values) > 0 {
			err = n.store.save(transaction)
		}
		if retry = nil; err != nil {
			err = fmt.Errorf("write to the state directory: %w", err)
			n.options.Logger.Error("new versions are withheld", "error", err)
			retry = time.After(writeRetryInterval)
		}
		n.call(func(core.Time) {
			for w, written := range writes {
				n.markChanged(w)
				if w.storeErr = err; err != nil {
					continue
				}
				if w.shown, w.liveUntil = *written.value, written.liveUntil; n.sleepCount != written.sleepCount {
					w.liveUntil = 0
				}
				if w.published = written; written.rejection == nil {
					n.recordStoredValue(w)
				}
				if w.pending == written.value {
					w.pending = nil
				}
				if w.checked.value == written.value {
					w.checked = checkedValue{}
					delete(n.checkedWatches, w)
				}
			}
		})
	}
}

// collectWrites returns the checked value of each feed that has one, and the transaction that stores those which are not rejected.
func (n *Node) collectWrites() (map[*watch]checkedValue, storeWrite) {
	if n.startEpoch == 0 {
		n.startEpoch = selectStartEpoch(n.store.getStartEpoch(), n.estimateUTC())
	}
	writes, transaction := map[*watch]checkedValue{}, storeWrite{values: map[core.FeedID]storedValue{}, startEpoch: n.startEpoch}
	for w := range n.checkedWatches {
		write := w.checked
		if len(w.subscriptions) == 0 {
			delete(n.checkedWatches, w)
			continue
		} else if write.value == w.pending {
			write.liveUntil, write.sleepCount = n.peer.GetStaleTime(w.id), n.sleepCount
		}
		if writes[w] = write; write.rejection != nil {
			continue
		}
		encoded := write.value.Record.Encoded
		transaction.values[w.storageKey] = storedValue{record: encoded, epoch: write.value.Epoch, ownerTag: computeOwnerTag(&w.feed, encoded)}
		if transaction.addFirstSample(w, write.value.Record); w.isFloorInherited {
			// The next owner must not inherit it too.
			transaction.deletedKeys = append(transaction.deletedKeys, w.id)
		}
	}
	return writes, transaction
}

// recordStoredValue follows the write of w.shown.
func (n *Node) recordStoredValue(w *watch) {
	w.stored, w.cached, w.isFloorInherited = w.shown, nil, false
	w.stored.Epoch += n.startEpoch
	w.firstSampleHash = w.shown.Record.Hash
	if source := w.feed.Source; source.IsPrivate && source.Owner == "" {
		n.lastFetches[w.storageKey] = w.feed.getFetchIdentity()
	} else {
		delete(n.lastFetches, w.storageKey)
	}
}

// Subscription is one subscriber's view of a feed. Its methods compute the
// status when they return, so a slow or suspended caller never gets an old "live".
type Subscription struct {
	node   *Node
	id     core.FeedID
	feed   Feed
	watch  *watch
	ctx    context.Context
	cancel context.CancelFunc
	// nextSequence is the lowest sequence that Next has not returned. Node.mutex guards it.
	nextSequence uint64
}

// Subscribe starts to watch feed. The oldest open subscription to a feed supplies Fetch, the headers
// and the secrets. Those to a private feed must agree in all of them, and in the owner.
func (n *Node) Subscribe(feed Feed) (*Subscription, error) {
	id := feed.Descriptor.ComputeID(n.options.Peer.Namespace)
	n.subscriptionMutex.Lock()
	defer n.subscriptionMutex.Unlock()
	floor, err := n.loadFloor(id, &feed)
	firstSampleHash, sampleErr := n.loadFirstSample(&feed, &floor)
	if n.ctx.Err() != nil {
		return nil, ErrClosed
	} else if err = cmp.Or(err, sampleErr); err != nil {
		return nil, fmt.Errorf("read the state directory: %w", err)
	}
	subscription := &Subscription{node: n, id: id, feed: feed}
	err = ErrClosed
	n.call(func(now core.Time) {
		w := n.watches[id]
		if w == nil {
			if identity, isKnown := n.lastFetches[floor.key]; isKnown && identity != feed.getFetchIdentity() {
				floor.role = roleOtherCredentials
			}
			w = &watch{
				id: id, feed: feed, credentialsID: n.selectCredentialsID(&feed), storageKey: floor.key, isFloorInherited: floor.isInherited, cached: floor.decodeCachedRecord(),
				foreignFloor: floor.buildForeignFloor(&feed), firstSampleHash: firstSampleHash,
				status: driver.StatusUnconfirmed, state: State{Status: driver.StatusUnconfirmed}, hasChanged: make(chan struct{}),
			}
			w.leaseTimer = time.AfterFunc(time.Hour, func() { n.callInTurn(&n.subscriberQueue, func(core.Time) { n.markChanged(w) }) })
			n.watches[id] = w
			n.markChanged(w)
			options := floor.buildSubscribeOptions(&feed)
			options.CredentialsID = w.credentialsID
			if _, err = n.peer.Subscribe(now, feed.Descriptor, options); err != nil {
				delete(n.watches, id)
				return
			}
			if n.replaceCredentials(&feed) {
				n.peer.RenewCredentials(now, id)
			}
			n.limitUnknownFloor(w, floor)
		} else if w.feed.Source.IsPrivate != feed.Source.IsPrivate {
			err = errors.New("feed is already subscribed with the other scope")
			return
		} else if feed.Source.IsPrivate && (!w.feed.Source.HasSameCredentials(feed.Source) || w.feed.getFetchIdentity() != feed.getFetchIdentity()) {
			err = errors.New("private feed is already subscribed with another owner, URL or Fetch, other headers or other secrets; name the user in a parameter, or close that subscription first")
			return
		}
		w.setSubscriptions(append(slices.Clip(w.subscriptions), subscription))
		subscription.watch, err = w, nil
		n.markChanged(w)
	})
	if err != nil {
		return nil, err
	}
	subscription.ctx, subscription.cancel = context.WithCancel(n.ctx)
	return subscription, nil
}

// GetState returns the current state. After Close that is the last value, stale, with ErrClosed.
func (s *Subscription) GetState() (state State) {
	s.readLocked(func() { state = s.getStateLocked() })
	return state
}

// readLocked runs read with the node locked, also after Close. It first runs the due timers, and takes over the end of the lease, which the core changes without a call.
func (s *Subscription) readLocked(read func()) {
	n := s.node
	if !n.callInTurn(&n.subscriberQueue, func(core.Time) {
		n.markChanged(s.watch)
		n.refreshChangedWatches()
		read()
	}) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		read()
	}
}

func (s *Subscription) getStateLocked() State {
	state := s.watch.state
	if s.ctx.Err() != nil {
		state = State{Record: state.Record, Epoch: state.Epoch, Origin: state.Origin, Stored: state.Stored, Cached: state.Cached, Rejection: state.Rejection, Status: driver.StatusIsolated, Err: ErrClosed}
	}
	return state
}

// Next waits until the state differs from the one that it last returned. The
// first call returns at once. A slow caller skips intermediate states.
func (s *Subscription) Next(ctx context.Context) (State, error) {
	// A caller that is slower than the feed always finds a new state, and so never waits for ctx.
	if err := ctx.Err(); err != nil {
		return s.GetState(), err
	}
	for {
		var state State
		var hasChanged chan struct{}
		var isNew bool
		s.readLocked(func() {
			state, hasChanged = s.getStateLocked(), s.watch.hasChanged
			isNew, s.nextSequence = state.sequence >= s.nextSequence, state.sequence+1
		})
		if errors.Is(state.Err, ErrClosed) {
			return state, ErrClosed
		} else if isNew {
			return state, nil
		}
		select {
		case <-hasChanged:
		case <-s.ctx.Done():
		case <-ctx.Done():
			return s.GetState(), ctx.Err()
		}
	}
}

// Close ends the subscription. It may be called more than once.
func (s *Subscription) Close() {
	n := s.node
	n.subscriptionMutex.Lock()
	defer n.subscriptionMutex.Unlock()
	if s.ctx.Err() != nil {
		return
	}
	s.cancel()
	n.call(func(now core.Time) {
		remaining := slices.DeleteFunc(slices.Clone(s.watch.subscriptions), func(other *Subscription) bool { return other == s })
		n.markChanged(s.watch)
		if s.watch.setSubscriptions(remaining); len(remaining) == 0 {
			n.peer.Unsubscribe(now, s.id)
			delete(n.watches, s.id)
		}
	})
}
