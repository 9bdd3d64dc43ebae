package cluster

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
	"github.com/fetchmesh/fetchmesh/internal/webrtc"
)

const sampleInterval = time.Second

// tab is the application in one tab process: it watches feeds through the
// native driver and reports what it would display.
type tab struct {
	workload.Tab
	config      tabConfig
	id          int
	workload    *workload.Workload
	clock       clock
	conditioner *conditioner
	node        *node.Node
	feedIndexes map[core.FeedID]int
	// fail ends RunTab.
	fail context.CancelCauseFunc

	outputMutex sync.Mutex
	output      *gob.Encoder

	// watchMutex guards watches, and orders the events about them.
	watchMutex     sync.Mutex
	watches        map[int]*watch
	displayedBytes atomic.Int64

	clockOffset atomic.Int64
	faults      faultState
}

func buildPeerOptions(config driver.Config, drawn workload.Tab) driver.Options {
	return driver.Options{Config: config, Namespace: workload.Namespace, Seed: drawn.Seed, IsMobile: drawn.Class.IsMobile}
}

// RunTab is the body of a tab process, whose standard input and output belong to
// the supervisor. It returns after the end of input.
func RunTab(input io.Reader, output io.Writer) error {
	t := &tab{output: gob.NewEncoder(output), watches: map[int]*watch{}, feedIndexes: map[core.FeedID]int{}}
	commands := gob.NewDecoder(bufio.NewReader(input))
	if err := commands.Decode(&t.config); err != nil {
		return fmt.Errorf("read the tab's configuration from fetchmesh cluster: %w", err)
	}
	ctx, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	t.fail = fail
	if err := t.start(); err != nil {
		return fmt.Errorf("tab %d: %w", t.id, err)
	}
	go t.readCommands(commands)
	go t.sendSamples(ctx)
	<-ctx.Done()
	err := context.Cause(ctx)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if err = errors.Join(err, t.node.Close()); err != nil {
		return fmt.Errorf("tab %d: %w", t.id, err)
	}
	return nil
}

func (t *tab) start() error {
	t.workload, t.clock = workload.New(t.config.Scenario), newClock(t.config.EpochMilliseconds)
	t.Tab = t.config.Tab
	t.id = computeTabID(t.workload, t.Slot, t.Generation)
	t.conditioner = newConditioner(t.workload, t.clock, endpoint{t.Slot, t.Generation, t.ClassIndex})
	t.clockOffset.Store(int64(t.ClockSkew))
	t.faults.verdicts = make(chan struct{})
	for _, feed := range t.workload.Feeds {
		t.feedIndexes[feed.ID] = feed.Index
	}
	options := node.Options{
		Peer:           buildPeerOptions(t.workload.Configure(t.config.Config), t.Tab),
		Trackers:       []string{t.config.TrackerURL},
		Network:        webrtc.Options{BindAddress: t.config.BindAddress, WrapSocket: t.conditioner.wrapSocket},
		StateDirectory: t.config.StateDirectory,
		GetClockOffset: func() time.Duration { return time.Duration(t.clockOffset.Load()) },
		ObserveEvent:   t.observeEvent,
	}
	if t.config.IsLogging {
		options.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})).With("tab", t.id)
	}
	var err error
	if t.node, err = node.New(options); err != nil {
		return err
	}
	t.scheduleFaults()
	for _, feed := range t.config.Feeds {
		t.subscribe(feed)
	}
	t.scheduleSwap(0)
	return nil
}

// sendMessage writes at once, so that a message outlives a SIGKILL.
func (t *tab) sendMessage(next message) {
	t.outputMutex.Lock()
	defer t.outputMutex.Unlock()
	if err := t.output.Encode(next); err != nil {
		t.fail(err)
	}
}

func (t *tab) sendEvent(event check.Event) {
	event.Time, event.Tab = t.clock.getTime(), t.id
	t.sendMessage(message{Event: &event})
}

// readCommands never waits for the node, which may be waiting for commandContinue.
func (t *tab) readCommands(commands *gob.Decoder) {
	defer close(t.faults.verdicts)
	for {
		var next command
		if err := commands.Decode(&next); err != nil {
			t.fail(err)
			return
		}
		switch next.Kind {
		case commandApplyEvent:
			go t.applyEvent(&t.workload.Events[next.EventIndex])
		case commandProbe:
			go t.retrieveVersion(next)
		case commandResume:
			go t.reportResume()
		case commandContinue:
			t.faults.verdicts <- struct{}{}
		}
	}
}

// observeEvent is node.Options.ObserveEvent.
func (t *tab) observeEvent(event driver.Event, _ *provider.Feed) {
	observed := &check.Event{Time: t.clock.getTime(), Tab: t.id, Feed: t.feedIndexes[event.Feed], Version: event.Version, Hash: event.Hash}
	switch event.Kind {
	case driver.EventFetched:
		observed.Kind = check.KindFetched
		t.sendMessage(message{Event: observed})
	case driver.EventHeld:
		observed.Kind = check.KindHeld
		t.sendMessage(message{Event: observed})
	case driver.EventSaved:
		observed.Kind = check.KindSaved
		t.sendMessage(message{Event: observed, Holders: event.Holders[:]})
	}
	if phase, isPhase := crashPhases[event.Kind]; isPhase {
		t.offerCrash(phase)
	}
}

func (t *tab) retrieveVersion(received command) {
	probe := received.Probe
	feed, err := t.declareFeed(probe.Feed)
	var result driver.GetResult
	if err == nil && probe.IsByVersion() {
		result, err = t.node.Get(context.Background(), feed, probe.Version)
	} else if err == nil {
		result, err = t.node.GetByHash(context.Background(), feed, probe.Version, probe.Hash)
	}
	if errors.Is(err, node.ErrClosed) {
		return
	}
	event := probe.BuildEvent(check.KindRetrieve)
	event.Time, event.Tab = t.clock.getTime(), t.id
	event.Elapsed = event.Time - received.StartedAt
	event.SetGetResult(result, func(record *core.Record) check.Hash { return sha256.Sum256(record.Content) })
	t.sendMessage(message{Event: &event})
}

func (t *tab) sendSamples(ctx context.Context) {
	socketCount := 0
	for ticks, from := time.Tick(sampleInterval), t.clock.getTime(); ; {
		var timerDelay time.Duration
		select {
		case dueAt := <-ticks:
			timerDelay = time.Since(dueAt)
		case <-ctx.Done():
			return
		}
		stats, used, now := t.node.GetStats(), t.conditioner.takeUsage(), t.clock.getTime()
		// An attempt opens one socket at each end, and the hook does not say which end offered.
		socketCount += used.socketCount
		t.sendMessage(message{Sample: &sample{From: from, Until: now, TimerDelay: timerDelay, Stats: stats, QueueDelays: used.queueDelays, Traffic: check.Traffic{
			UploadedBytes: used.uploadedBytes, DisplayedBytes: t.displayedBytes.Swap(0),
			LinkTime: time.Duration(stats.LinkCount) * (now - from), MaxLinkCount: stats.LinkCount, LinkAttemptCount: socketCount / 2,
		}}})
		socketCount, from = socketCount%2, now
	}
}
