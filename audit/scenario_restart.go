package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	refusalSeconds   = 12
	rootPauseSeconds = 12
)

// adjustRestartProfile makes 8 clients leaves, caps two, and lets every third watch the epoch feeds.
func (r *run) adjustRestartProfile(index int, p *profile) {
	if index%3 == 1 {
		p.feeds = append(p.feeds, r.catalog.epochs...)
	}
	// A feed that only leaves or capped clients watch would never be live, so these watch the 10 most popular ones.
	if index >= productionClientCount-10 {
		p.feeds = slices.DeleteFunc(p.feeds, func(f *feed) bool { return slices.Index(r.catalog.production, f) >= 10 })
		p.isReceiveOnly = index >= productionClientCount-8
		if !p.isReceiveOnly {
			p.requestCap = new(float64(index % 2 * 3))
		}
	}
}

// scheduleRestartFaults is the table in README.md. Until second 100 the faults do not overlap.
func (r *run) scheduleRestartFaults() {
	var timed []string
	for _, f := range r.catalog.production {
		if f.mode == "declared" {
			timed = append(timed, f.getPath())
		}
	}
	for index, status := range []int{http.StatusUnauthorized, http.StatusTooManyRequests, http.StatusUnauthorized} {
		second := 25 + 15*float64(index)
		r.scheduleFault(second, fmt.Sprintf("the provider answers one fetcher with %d", status), func() {
			if p := r.fetchers[timed[index]]; p != nil {
				r.provider.clientStatuses.Store(p.number, status)
				r.scheduleAction(second+refusalSeconds, func() { r.provider.clientStatuses.Delete(p.number) })
			}
		})
	}
	for index, second := range []float64{70, 86} {
		r.scheduleAction(second, func() {
			if p := r.roots[timed[index]]; p != nil {
				r.recorder.addEntry(entry{Event: "fault", Reason: faultRootPause, Client: p.number, Feed: timed[index]})
				r.sendSignal(p, "pause", "")
				r.scheduleAction(second+rootPauseSeconds, func() { r.sendSignal(p, "resume", "") })
			}
		})
	}
	for _, second := range []float64{104, 110, 116} {
		r.scheduleFault(second, "kill all holders of a version", func() { r.killAllHolders(second) })
	}
	r.scheduleFault(125, "rolling restart", func() {
		for index, p := range r.listRunning() {
			r.scheduleRollingRestart(index, p)
		}
	})
	r.scheduleFault(205, "kill every client", func() {
		for _, p := range r.listRunning() {
			r.restartClient(p, p.directory, 208+4*r.random.Float64())
		}
	})
	r.scheduleSweep(0, 243, 25)
}

// restartClient kills p and starts it at restartSecond on directory, which is a new one if it is empty.
func (r *run) restartClient(p *process, directory string, restartSecond float64) {
	r.sendSignal(p, "kill", "restart")
	next := p.profile
	next.directory = directory
	r.scheduleAction(restartSecond, func() { r.startClient(next) })
}

// killAllHolders restarts every holder of the latest saved version after 2 s, and requests that version a second later.
func (r *run) killAllHolders(second float64) {
	if len(r.saved) == 0 {
		return
	}
	key := r.saved[len(r.saved)-1]
	for _, p := range r.holders[key] {
		if !p.isKilled && (p.browser == nil || p.isRunning()) {
			r.restartClient(p, p.directory, second+2)
		}
	}
	r.scheduleAction(second+3, func() {
		for range 5 {
			r.requestSaved(r.listRunning(), key, "")
		}
	})
}

// scheduleRollingRestart restarts one client every 1.5 s. Of every 12, one gets an empty state directory, and one a copy
// of its own that was made at the start of the rolling restart.
func (r *run) scheduleRollingRestart(index int, p *process) {
	second, directory := 126+1.5*float64(index), p.directory
	switch index % 12 {
	case 5:
		directory = ""
	case 11:
		directory += "-old"
		r.copyStateDirectory(p, directory)
	}
	r.scheduleAction(second, func() { r.restartClient(p, directory, second+1) })
}

// copyStateDirectory pauses p meanwhile, so that the copy is equal to what a crash would leave.
func (r *run) copyStateDirectory(p *process, directory string) {
	r.sendSignal(p, "pause", "copy")
	err := waitUntilStopped(p)
	if err == nil {
		err = os.CopyFS(filepath.Join(r.outputDirectory, directory), os.DirFS(filepath.Join(r.outputDirectory, p.directory)))
	}
	if err != nil {
		r.fail(fmt.Errorf("copy the state directory of client %d: %w", p.number, err))
	}
	r.sendSignal(p, "resume", "")
}

// waitUntilStopped returns once SIGSTOP has taken effect on p.
func waitUntilStopped(p *process) error {
	for {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.command.Process.Pid))
		if err != nil || strings.Contains(string(status), "State:\tT") {
			return err
		}
	}
}
