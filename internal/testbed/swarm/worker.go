package swarm

import (
	"fmt"
	"slices"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/harness"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

const (
	// minBatchInterval is the least time between two batches of a worker. It is part of the reported lag.
	minBatchInterval = 2 * time.Millisecond
	// pauseThreshold is the gap between two clock readings of a worker from which its tabs count as paused.
	pauseThreshold = 500 * time.Millisecond
)

// interval is a period of the run.
type interval struct{ From, Until time.Duration }

func (i interval) overlaps(other interval) bool {
	return i.From <= other.Until && other.From <= i.Until
}

// worker runs a fixed set of tabs on one goroutine. Tabs see the real time at which
// an event runs, not the time at which it was due, so lag is never hidden.
type worker struct {
	host     *host
	recorder *harness.Recorder
	tabs     []tab
	// timers has the events with modeTimer, and queue all others.
	queue, timers eventQueue
	inbox         inbox[event]
	// batch and order are the scratch space of runBatch.
	batch []event
	order []uint64
	// now is the latest clock reading. resumedAt is the end of the last pause, or the first reading.
	now, resumedAt time.Duration
	// forwardedCount is the number of recorder.Events that the controllers have seen.
	forwardedCount int
	// result accumulates the fields of the next workerResult.
	result workerResult
	lag    *hdrhistogram.Histogram

	resultRequests chan struct{}
	results        chan workerResult
}

func newWorker(h *host, tabCount, firstSlot, slotStep int) *worker {
	w := &worker{
		host: h, recorder: h.harness.NewRecorder(), tabs: make([]tab, tabCount), lag: newLagHistogram(),
		resultRequests: make(chan struct{}, 1), results: make(chan workerResult, 1),
	}
	for index := range w.tabs {
		t := &w.tabs[index]
		h.harness.InitSlot(&t.Slot, firstSlot+index*slotStep, t)
		t.worker, t.tabIndex, t.Recorder, t.flushAt, t.timerAt, t.id = w, uint32(index), w.recorder, workload.Never, workload.Never, -1
		t.scheduleTimer()
	}
	return w
}

func (w *worker) run() error {
	h := w.host
	for deadline := max(h.clock.getTime(), 0) + synchronizationTimeout; !h.clock.isSynchronized.Load(); {
		if !h.sleep(clockSampleInterval / 4) {
			return nil
		}
		if h.clock.getTime() > deadline {
			return fmt.Errorf("host 0 has not answered on UDP address %v within %v of the start", h.options.Hosts[0], synchronizationTimeout)
		}
	}
	w.now = h.clock.getTime()
	w.resumedAt = w.now
	for end := h.workload.MeasureEnd; w.readClock() < end && h.ctx.Err() == nil; {
		for _, e := range w.inbox.drain() {
			w.queue.push(e)
		}
		startedAt := w.now
		w.runBatch()
		time.Sleep(startedAt + minBatchInterval - w.now)
		select {
		case <-w.resultRequests:
			w.results <- w.takeResult(false)
		default:
		}
	}
	for index := range w.tabs {
		if t := &w.tabs[index]; t.Peer != nil && h.ctx.Err() == nil {
			t.advanceClock(w.now)
			t.finishMeasurement()
			w.recorder.Shard.CloseTab(&t.Observed, w.now)
		}
	}
	select {
	case w.results <- w.takeResult(true):
	case <-h.ctx.Done():
	}
	return nil
}

// runBatch runs the due events, grouped by tab. The cost of an event is mostly cache misses,
// so a worker that falls behind has larger batches and gets faster.
func (w *worker) runBatch() {
	for w.queue.hasDue(w.now) {
		e := w.queue.pop()
		w.order = append(w.order, uint64(e.tabIndex)<<32|uint64(len(w.batch)))
		w.batch = append(w.batch, e)
	}
	slices.Sort(w.order)
	w.runTimers()
	for _, key := range w.order {
		if w.readClock() < w.host.workload.MeasureEnd {
			w.runEvent(&w.batch[uint32(key)])
			w.runTimers()
		}
	}
	clear(w.batch)
	w.batch, w.order = w.batch[:0], w.order[:0]
}

// runTimers runs between any two events, because a real tab's timer does not wait for other
// tabs' messages. A backlog then acts as network delay, and does not delay stale marks.
func (w *worker) runTimers() {
	for dueAt := w.now; w.timers.hasDue(dueAt) && w.readClock() < w.host.workload.MeasureEnd; {
		e := w.timers.pop()
		w.runEvent(&e)
	}
}

// readClock advances w.now, up to the end of the run, and handles a pause since the previous reading.
func (w *worker) readClock() time.Duration {
	for end := w.host.workload.MeasureEnd; ; {
		pausedAt := w.now
		w.now = min(max(w.host.clock.getTime(), w.now), end)
		if w.now-pausedAt < pauseThreshold || w.now <= 0 {
			return w.now
		}
		w.result.Pauses, w.resumedAt = append(w.result.Pauses, interval{pausedAt, w.now}), w.now
		for index := range w.tabs {
			if t := &w.tabs[index]; t.Peer != nil {
				t.advanceClock(pausedAt)
				t.SetPaused(true)
			}
		}
		for index := 0; index < len(w.tabs) && w.now < end; index++ {
			if t := &w.tabs[index]; t.Peer != nil {
				// The time to resume all tabs is lag, not another pause.
				w.now = min(max(w.host.clock.getTime(), w.now), end)
				t.advanceClock(w.now)
				t.SetPaused(false)
				t.scheduleTimer()
			}
		}
	}
}

func (w *worker) runEvent(e *event) {
	t := &w.tabs[e.tabIndex]
	// As in a scenario's pause, tabs get no messages that were due during a pause of the host.
	if (e.mode == modeTimer && e.time != t.timerAt) || (e.time < w.resumedAt && e.isDroppedByPause()) {
		return
	}
	recordLag(w.lag, w.now-max(e.time, w.resumedAt))
	if e.mode == modeDetached {
		e.run()
		return
	}
	tokens := &w.host.controller.crashTokens
	tokenCount := int(tokens.Load())
	w.recorder.CrashTokenCount = tokenCount
	t.advanceClock(w.now)
	if e.mode != modeTimer {
		t.handleEvent(e)
	} else if t.timerAt = workload.Never; t.GetResumeTime() <= w.now {
		t.Run()
	}
	t.scheduleTimer()
	t.publishState()
	if usedCount := tokenCount - w.recorder.CrashTokenCount; usedCount > 0 {
		tokens.Add(int64(-usedCount))
	}
	w.forwardObservations()
}

func (w *worker) forwardObservations() {
	for ; w.forwardedCount < len(w.recorder.Events); w.forwardedCount++ {
		w.host.controller.forwardObservation(&w.recorder.Events[w.forwardedCount])
	}
}

func (w *worker) takeResult(isFinal bool) workerResult {
	w.forwardObservations()
	result := w.result
	result.Time, result.isFinal, result.lag = w.now, isFinal, w.lag
	result.Events, result.EventCounts = w.recorder.Events, w.recorder.EventCounts
	result.Partial = w.recorder.Shard.TakePartial()
	result.ClosePreview = w.recorder.Shard.PreviewClose(func(yield func(*check.Tab) bool) {
		for index := range w.tabs {
			if t := &w.tabs[index]; t.Peer != nil {
				if result.TabCount++; !yield(&t.Observed) {
					return
				}
			}
		}
	}, w.now)
	w.result, w.lag, w.forwardedCount = workerResult{}, newLagHistogram(), 0
	w.recorder.Events, w.recorder.EventCounts = nil, map[scenario.EventType]int{}
	return result
}
