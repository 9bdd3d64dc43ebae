package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// minLatenessMs is the smallest delay of a timer or a disk write that is recorded.
const minLatenessMs = 50

// probeTimers calls report for each timer of this process that fires over minLatenessMs late, until ctx ends.
func probeTimers(ctx context.Context, report func(latenessMs float64)) {
	const interval = 50 * time.Millisecond
	for ctx.Err() == nil {
		dueAt := time.Now().Add(interval)
		time.Sleep(interval)
		if latenessMs := float64(time.Since(dueAt).Milliseconds()); latenessMs > minLatenessMs {
			report(latenessMs)
		}
	}
}

// probeDisk records each synced write beside the state directories that takes over minLatenessMs.
func (r *run) probeDisk() {
	file, err := os.Create(filepath.Join(r.outputDirectory, "disk-probe"))
	if err != nil {
		r.fail(err)
		return
	}
	defer file.Close()
	for ; r.ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
		startedAt := time.Now()
		if _, err = file.WriteAt(make([]byte, 4096), 0); err == nil {
			err = file.Sync()
		}
		if err != nil {
			r.fail(err)
		} else if latenessMs := float64(time.Since(startedAt).Milliseconds()); latenessMs > minLatenessMs {
			r.recorder.addEntry(entry{Event: "slow_sync", LatenessMs: latenessMs})
		}
	}
}

// listLateness returns the delays of event that overlap [from, to], without those that a pause caused.
func listLateness(h *history, event string, from, to float64) (delays []float64) {
	for _, e := range h.byEvent[event] {
		begin := e.Time - e.LatenessMs
		if begin <= to && from <= e.Time && (e.Client == 0 || h.clients[e.Client].isRunning(begin, e.Time)) {
			delays = append(delays, e.LatenessMs)
		}
	}
	return delays
}

// describeLateness gives the host's worst delays during a violation. It excuses none.
func describeLateness(h *history, from, to float64) string {
	return fmt.Sprintf("timers up to %.0f ms late, syncs up to %.0f ms",
		slices.Max(append(listLateness(h, "late_timer", from, to), 0)), slices.Max(append(listLateness(h, "slow_sync", from, to), 0)))
}

func describeHost(h *history) string {
	timers, syncs := listLateness(h, "late_timer", 0, h.endTime), listLateness(h, "slow_sync", 0, h.endTime)
	return fmt.Sprintf("%d timers over %d ms late (%s); %d syncs over %d ms (%s)",
		len(timers), minLatenessMs, formatPercentiles(timers), len(syncs), minLatenessMs, formatPercentiles(syncs))
}
