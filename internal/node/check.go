package node

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// checkedValue is a pending value that the subscribers' functions have judged.
type checkedValue struct {
	value *driver.Value
	// rejection is set if each of subscriptions has rejected the value. It is then neither stored nor shown.
	rejection     error
	subscriptions []*Subscription
	// liveUntil is the end of the value's lease, as known when Node.sleepCount was sleepCount.
	liveUntil  core.Time
	sleepCount int
}

// setSubscriptions makes the oldest subscription supply the credentials of the requests, and all of them check a response before it is shared.
func (w *watch) setSubscriptions(subscriptions []*Subscription) {
	if w.subscriptions = subscriptions; len(subscriptions) == 0 {
		return
	}
	w.feed = subscriptions[0].feed
	w.feed.CheckContent = func(content []byte) error {
		for _, s := range subscriptions {
			if err := s.checkContent(content); err != nil {
				return err
			}
		}
		return nil
	}
}

func (s *Subscription) checkContent(content []byte) error {
	if s.feed.CheckContent == nil {
		return nil
	}
	return s.feed.CheckContent(content)
}

// checkPending makes w.pending available to writePendingValues. A peer's value is checked first, one at a time for each feed.
func (n *Node) checkPending(w *watch) {
	if w.pending == nil && w.published.rejection != nil && !slices.Equal(w.published.subscriptions, w.subscriptions) {
		// A new subscriber may accept the value.
		w.pending = new(w.shown)
	}
	if w.pending == nil || w.isChecking || w.pending == w.checked.value || n.isWithheld(w) {
		return
	}
	checked := checkedValue{value: w.pending, subscriptions: w.subscriptions, liveUntil: n.peer.GetStaleTime(w.id), sleepCount: n.sleepCount}
	finish := func(core.Time) {
		w.checked, w.isChecking, n.checkedWatches[w] = checked, false, struct{}{}
		n.markChanged(w)
		select {
		case n.hasPendingWrite <- struct{}{}:
		default:
		}
	}
	subscriptions := w.subscriptions
	if checked.value.Origin == driver.OriginProvider || slices.ContainsFunc(subscriptions, func(s *Subscription) bool { return s.feed.CheckContent == nil }) {
		finish(n.now)
		return
	}
	w.isChecking = true
	// Close does not wait for this goroutine, because it runs the application's functions.
	go func() {
		for _, s := range subscriptions {
			if checked.rejection = s.checkContent(checked.value.Record.Content); checked.rejection == nil {
				break
			}
		}
		n.callInTurn(&n.subscriberQueue, finish)
	}()
}
