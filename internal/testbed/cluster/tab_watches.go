package cluster

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// maxReadTime bounds the time between reading a state and its timestamp. A longer
// read was interrupted, by SIGSTOP for example, and is repeated.
const maxReadTime = 20 * time.Millisecond

// watch is one subscription with the state that was last reported.
type watch struct {
	feed         int
	subscription *node.Subscription
	record       *core.Record
	status       driver.Status
}

func (t *tab) declareFeed(feed int) (*provider.Feed, error) {
	query := url.Values{"tab": {strconv.Itoa(t.id)}, "class": {t.Class.Name}}
	return mockprovider.DeclareFeed(&t.workload.Feeds[feed], t.config.ProviderURL, "?"+query.Encode())
}

// subscribe starts to watch feed, unless the tab already does.
func (t *tab) subscribe(feed int) {
	t.watchMutex.Lock()
	defer t.watchMutex.Unlock()
	if t.watches[feed] != nil {
		return
	}
	t.sendEvent(check.Event{Kind: check.KindSubscribe, Feed: feed})
	w := &watch{feed: feed}
	declared, err := t.declareFeed(feed)
	if err == nil {
		w.subscription, err = t.node.Subscribe(node.Feed{Feed: declared, Fetch: t.buildFetchHook()})
	}
	if err != nil {
		t.fail(fmt.Errorf("subscribe to feed %d: %w", feed, err))
		return
	}
	t.watches[feed] = w
	go func() {
		for _, err := w.subscription.Next(context.Background()); err == nil; _, err = w.subscription.Next(context.Background()) {
			t.watchMutex.Lock()
			t.reportState(w)
			t.watchMutex.Unlock()
		}
	}()
}

// reportState reports the changes since its last call for w. The caller holds watchMutex.
func (t *tab) reportState(w *watch) {
	var state node.State
	var now time.Duration
	for isTimely := false; !isTimely; {
		startedAt := t.clock.getTime()
		state, now = w.subscription.GetState(), t.clock.getTime()
		isTimely = now-startedAt <= maxReadTime
	}
	if state.Record == nil || errors.Is(state.Err, node.ErrClosed) || (state.Record == w.record && state.Status == w.status) {
		return
	}
	event := check.Event{Time: now, Kind: check.KindStatus, Tab: t.id, Feed: w.feed, Status: state.Status}
	if state.Record != w.record {
		event.Kind, event.Version, event.Hash = check.KindDisplay, state.Record.Version, sha256.Sum256(state.Record.Content)
		event.Epoch = state.Epoch
		event.HasWrongAnnouncement = event.Hash != state.Record.Hash
		t.displayedBytes.Add(int64(len(state.Record.Content)))
	}
	w.record, w.status = state.Record, state.Status
	t.sendMessage(message{Event: &event})
}

// reportResume reports what the application reads first after a pause, and then the resume.
func (t *tab) reportResume() {
	t.watchMutex.Lock()
	defer t.watchMutex.Unlock()
	for _, w := range t.watches {
		t.reportState(w)
	}
	t.sendEvent(check.Event{Kind: check.KindResume})
}

func (t *tab) scheduleSwap(swapIndex int) {
	time.AfterFunc(t.workload.DrawSwapDelay(t.Slot, t.Generation, swapIndex), func() {
		t.watchMutex.Lock()
		dropped, added, isPossible := t.workload.DrawSwap(t.Slot, t.Generation, swapIndex, slices.Collect(maps.Keys(t.watches)))
		if isPossible {
			t.sendEvent(check.Event{Kind: check.KindUnsubscribe, Feed: dropped})
			t.watches[dropped].subscription.Close()
			delete(t.watches, dropped)
		}
		t.watchMutex.Unlock()
		if isPossible {
			t.subscribe(added)
		}
		t.scheduleSwap(swapIndex + 1)
	})
}

// applyEvent applies an event that has selected this tab.
func (t *tab) applyEvent(event *workload.Event) {
	switch event.Type {
	case scenario.EventFlashSubscribe:
		t.subscribe(event.Feeds[0])
	case scenario.EventClockJump:
		t.clockOffset.Add(int64(event.Offset))
	}
}
