package main

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	runDuration           = 235 * time.Second
	productionClientCount = 44
	stagingClientCount    = 4
	throttledRequestRate  = 3
	retryAfterMs          = 2000
	faultTrackerStop      = "tracker stops"
	faultTrackerRestart   = "tracker restarts"
	getsPerSecond         = 20
)

// scheduleClients starts the clients within 10 s. The feed of rank k has a watcher share of about 2/(k+2), and at least one watcher.
func (r *run) scheduleClients() {
	for index := range productionClientCount + stagingClientCount {
		p := profile{namespace: stagingNamespace, feeds: r.catalog.staging}
		if index < productionClientCount {
			p = profile{namespace: productionNamespace, isCLI: index%10 == 3, isReceiveOnly: index >= productionClientCount-2}
			for rank, candidate := range r.catalog.production {
				if rank == index || r.random.Float64() < 2/float64(rank+2) {
					p.feeds = append(p.feeds, candidate)
				}
			}
			if index%3 == 0 {
				p.feeds = append(p.feeds, r.catalog.ordering...)
			}
			if index%15 == 0 {
				p.feeds = append(p.feeds, r.catalog.private)
			}
		}
		r.scheduleAction(10*r.random.Float64(), func() { r.startClient(p) })
	}
	r.scheduleAction(1, func() { r.startClient(profile{namespace: loneNamespace, feeds: r.catalog.lone}) })
}

// scheduleGets requests random saved versions. Every fourth is one of the 10 most recent.
func (r *run) scheduleGets() {
	for index := range int(runDuration.Seconds()-12) * getsPerSecond {
		r.scheduleAction(float64(index)/getsPerSecond, func() {
			candidates := r.saved
			if index%4 == 0 {
				candidates = candidates[max(0, len(candidates)-10):]
			}
			if len(candidates) > 0 {
				r.requestSaved(r.listRunning(), candidates[r.random.IntN(len(candidates))])
			}
		})
	}
}

func (r *run) requestSaved(callers []*process, key versionKey) {
	if requested := r.catalog.byPath[r.feedPaths[key.feed]]; requested != nil && !isOrderingFeed(requested.getPath()) {
		r.requestVersion(callers, requested, key.version)
	}
}

func (r *run) scheduleFault(second float64, name string, action func()) {
	r.scheduleAction(second, func() {
		fmt.Printf("%3.0f s  %s\n", second, name)
		r.recorder.addEntry(entry{Event: "fault", Reason: name})
		action()
	})
}

// scheduleFaults is the table in README.md. No fault follows second 180, which leaves time for checkRecovery.
func (r *run) scheduleFaults() {
	for _, second := range []float64{20, 23, 26, 29, 32, 35, 38, 41, 172, 176} {
		r.scheduleAction(second, func() { r.fetcherKillCount++ })
	}
	for _, second := range []float64{45, 50, 55, 60, 140, 178} {
		r.scheduleFault(second, "kill all holders of a version but one", r.killHolders)
	}
	r.scheduleFault(65, "kill 30% within a minute", func() {
		for _, p := range r.selectShare(0.3) {
			r.scheduleAction(65+55*r.random.Float64(), func() { r.killAndRestart(p, "leave", 122+5*r.random.Float64()) })
		}
	})
	for _, pause := range []struct{ start, length, share float64 }{{75, 20, 0.1}, {113, 3, 0.1}, {138, 10, 0.05}, {168, 7, 0.1}} {
		r.scheduleFault(pause.start, fmt.Sprintf("pause %.0f%% for %.0f s", 100*pause.share, pause.length), func() {
			for _, p := range r.selectShare(pause.share) {
				r.sendSignal(p, "pause", "")
				r.scheduleAction(pause.start+pause.length, func() { r.sendSignal(p, "resume", "") })
				// Random callers too often miss the few seconds after a resume.
				r.scheduleAction(pause.start+pause.length+0.5, func() {
					for range min(3, len(r.saved)) {
						r.requestSaved([]*process{p}, r.saved[r.random.IntN(len(r.saved))])
					}
				})
			}
		})
	}
	r.scheduleFault(90, "provider fails", func() { r.provider.isFailing.Store(true) })
	r.scheduleFault(105, "provider recovers", func() { r.provider.isFailing.Store(false) })
	r.scheduleFault(135, faultTrackerStop, r.stopTracker)
	r.scheduleFault(145, "provider throttles", func() { r.provider.limiter.SetLimit(throttledRequestRate) })
	r.scheduleFault(158, faultTrackerRestart, r.startTracker)
	r.scheduleFault(160, "provider ends throttling", func() { r.provider.limiter.SetLimit(rate.Inf) })
}

func (r *run) selectShare(share float64) []*process {
	running := r.listRunning()
	return running[:min(len(running), int(share*productionClientCount+0.999))]
}

// killAndRestart kills p and restarts it at restartSecond, one time in three with an empty state directory.
func (r *run) killAndRestart(p *process, reason string, restartSecond float64) {
	if p.isKilled {
		return
	}
	r.sendSignal(p, "kill", reason)
	next := p.profile
	if r.random.IntN(3) == 0 {
		next.directory = ""
	}
	r.scheduleAction(restartSecond, func() { r.startClient(next) })
}

// killFetcher kills a client within 3 ms of a response, so before, during or after its announcement and its write to disk.
func (r *run) killFetcher(client int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.fetcherKillCount == 0 || client < 1 || r.processes[client-1].namespace != productionNamespace {
		return
	}
	r.fetcherKillCount--
	second := r.recorder.getTime() / 1000
	r.scheduleAction(second+max(0, 0.005*r.random.Float64()-0.002), func() { r.killAndRestart(r.processes[client-1], "fetcher", second+1) })
}

// killHolders leaves one holder of the latest saved version that has three running ones, and requests that version.
func (r *run) killHolders() {
	running := r.listRunning()
	for _, key := range slices.Backward(r.saved) {
		holders := slices.DeleteFunc(slices.Clone(running), func(p *process) bool { return !slices.Contains(r.holders[key], p) })
		if len(holders) < 3 {
			continue
		}
		for _, p := range holders[1:] {
			r.killAndRestart(p, "holder", r.recorder.getTime()/1000+2)
		}
		for range 5 {
			r.requestSaved(r.listRunning(), key)
		}
		return
	}
}
