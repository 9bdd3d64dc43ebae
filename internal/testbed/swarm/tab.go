package swarm

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/harness"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkhost"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// sampleInterval is the interval of the report's timeline, at which each tab's driver.Stats are read.
const sampleInterval = 10 * time.Second

// estimateSampleCount is about the number of peer-count estimates per interval, over all hosts.
const estimateSampleCount = 5000

// tab is the harness.Driver of one slot. Only its worker uses it, except for state, worker and tabIndex.
type tab struct {
	worker   *worker
	tabIndex uint32
	// id is the number of the current tab, or -1.
	id int
	// timerAt is the time of the one modeTimer event that is valid, and flushAt the end of the second that traffic covers.
	timerAt, flushAt time.Duration
	// state is for the controller: twice the id, plus 1 if the tab is counted.
	state atomic.Int64
	linkhost.Host
	harness.Slot

	// reportedStats has the message counters that the Shard has or must not count.
	reportedStats driver.Stats
	// deferred has the events that wait for the end of a pause.
	deferred []event
	provider providerClient
	tracker  *trackerClient
}

var _ harness.Driver = (*tab)(nil)

// schedule runs action at time at. Only the tab's worker may call it.
func (t *tab) schedule(at time.Duration, mode eventMode, action func()) {
	t.worker.queue.push(event{message: message{time: at, target: t.id}, tabIndex: t.tabIndex, run: action, mode: mode})
}

// post runs action on the tab's worker at time at, unless the tab with id has ended. Any goroutine may call it.
func (t *tab) post(at time.Duration, id int, mode eventMode, action func()) {
	t.worker.inbox.add(event{message: message{time: at, target: id}, tabIndex: t.tabIndex, run: action, mode: mode})
}

// scheduleTimer keeps an earlier timer event, which finds nothing due and schedules the next.
func (t *tab) scheduleTimer() {
	if resumeTime := t.GetResumeTime(); resumeTime < t.timerAt {
		t.timerAt = resumeTime
		t.worker.timers.push(event{message: message{time: resumeTime}, tabIndex: t.tabIndex, mode: modeTimer})
	}
}

func (t *tab) publishState() {
	state := int64(2 * t.id)
	if t.IsCounted() {
		state++
	}
	if t.state.Load() != state {
		t.state.Store(state)
	}
}

func (t *tab) handleEvent(e *event) {
	switch {
	case e.target != t.id || t.Peer == nil:
		return
	case e.kind == messageCrash:
		t.Crash()
	case t.IsPaused():
		if !e.isDroppedByPause() {
			t.deferred = append(t.deferred, *e)
		}
	case e.run != nil:
		e.run()
	default:
		t.HandleLinkEvent(&linkhost.Event{Kind: linkhost.Kind(e.kind), LinkID: e.id, Payload: e.payload})
	}
	t.FinishCall()
}

// StartTab implements harness.Driver.
func (t *tab) StartTab() {
	h := t.worker.host
	t.id = t.GetTabID()
	t.StartNetwork(&t.Slot, h.harness, h.network, t)
	t.flushAt = h.workload.MeasureStart%time.Second + t.Now.Truncate(time.Second)
	if t.flushAt <= t.Now {
		t.flushAt += time.Second
	}
}

// EndTab implements harness.Driver. Neighbors of a crashed tab learn of it by timeout.
func (t *tab) EndTab(isCrash bool) {
	t.closeStreams()
	if isCrash {
		t.leaveTracker(t.Now + trackerCrashTimeout)
	} else {
		t.leaveTracker(t.Now)
		for request := range t.provider.requests {
			t.CancelFetch(request)
		}
	}
	t.finishMeasurement()
	t.DropLinks()
	t.id, t.flushAt, t.deferred = -1, workload.Never, nil
	t.reportedStats, t.provider = driver.Stats{}, providerClient{}
}

// ResumeTab implements harness.Driver.
func (t *tab) ResumeTab() {
	for _, e := range t.deferred {
		e.time = t.Now
		t.worker.queue.push(e)
	}
	t.deferred = nil
}

// advanceClock reports the traffic of each second that has ended, and sets Now.
func (t *tab) advanceClock(now time.Duration) {
	for ; now >= t.flushAt; t.flushAt += time.Second {
		t.FlushTraffic(t.flushAt-time.Second, t.flushAt, t.tracker != nil && t.tracker.isOpen)
		if measured := t.flushAt - t.worker.host.workload.MeasureStart; measured >= 0 && measured%sampleInterval == 0 {
			t.flushMessageCounts(measured > 0)
			t.samplePeerCount(int(measured/sampleInterval) - 1)
		}
	}
	t.Now = now
}

// flushMessageCounts adds the counters since the previous call, so that a lost host loses at most one interval.
func (t *tab) flushMessageCounts(isMeasured bool) {
	stats := t.Peer.GetStats()
	if isMeasured {
		t.Recorder.Shard.AddMessages(&stats, 1)
		t.Recorder.Shard.AddMessages(&t.reportedStats, -1)
	}
	t.reportedStats = stats
}

// samplePeerCount adds reportedStats to the timeline interval with index, unless that is negative.
func (t *tab) samplePeerCount(index int) {
	if index < 0 {
		return
	}
	stats, counts := &t.reportedStats, t.worker.result.PeerCounts.getInterval(index)
	counts.TabCount++
	if stats.IsJoined && stats.IsRouter {
		counts.RouterCount++
	}
	if stats.IsJoined && t.IsCounted() && rand.IntN(len(t.worker.host.workload.Slots)) < estimateSampleCount {
		counts.Estimates = append(counts.Estimates, stats.PeerCountEstimate)
	}
}

func (t *tab) finishMeasurement() {
	t.FlushTraffic(t.flushAt-time.Second, t.Now, false)
	t.flushMessageCounts(t.Now >= t.worker.host.workload.MeasureStart)
}
