package main

import (
	"fmt"
	"slices"
	"time"
)

const (
	churnScenario         = "churn"
	restartScenario       = "restart"
	splitScenario         = "split"
	unreliableScenario    = "unreliable"
	productionClientCount = 44
	stagingClientCount    = 4
	throttledRequestRate  = 3
	retryAfterMs          = 2000
	faultTrackerStop      = "tracker stops"
	faultTrackerRestart   = "tracker restarts"
	faultProviderStall    = "provider stalls"
	providerStallMs       = 20000
	faultRootPause        = "pause a feed's root"
	reasonClientRefused   = "client refused"
	reasonSweep           = "sweep"
	getsPerSecond         = 20
)

// scenario is one fault schedule, with its changes to the clients.
type scenario struct {
	duration time.Duration
	// adjustProfile changes the production client with the given index. It may be nil.
	adjustProfile  func(r *run, index int, p *profile)
	scheduleFaults func(*run)
	// nativeCount and browserCount belong to the wide-area scenarios.
	nativeCount, browserCount int
}

var scenarios = map[string]scenario{
	churnScenario:      {duration: 235 * time.Second, scheduleFaults: (*run).scheduleChurnFaults},
	restartScenario:    {duration: 300 * time.Second, adjustProfile: (*run).adjustRestartProfile, scheduleFaults: (*run).scheduleRestartFaults},
	splitScenario:      {duration: 600 * time.Second, adjustProfile: (*run).adjustSplitProfile, scheduleFaults: (*run).scheduleSplitFaults},
	unreliableScenario: {duration: 600 * time.Second, adjustProfile: (*run).adjustUnreliableProfile, scheduleFaults: (*run).scheduleUnreliableFaults},
	crowdScenario:      {duration: 600 * time.Second, scheduleFaults: (*run).scheduleCrowdFaults, nativeCount: 41},
	tabsScenario:       {duration: 600 * time.Second, scheduleFaults: (*run).scheduleTabsFaults, nativeCount: 11, browserCount: 3},
}

// scheduleClients starts the clients within 10 s. The feed of rank k has a watcher share of about 2/(k+2), and at least one watcher.
func (r *run) scheduleClients() {
	for index := range productionClientCount + stagingClientCount {
		p := profile{namespace: stagingNamespace, feeds: r.catalog.staging}
		if index < productionClientCount {
			p = profile{namespace: productionNamespace, isCLI: index%10 == 3, isReceiveOnly: index >= productionClientCount-2}
			for rank, candidate := range r.catalog.production {
				if rank%(productionClientCount-2) == index || r.random.Float64() < 2/float64(rank+2) {
					p.feeds = append(p.feeds, candidate)
				}
			}
			if index%3 == 0 {
				p.feeds = append(p.feeds, r.catalog.ordering...)
			}
			if index%15 == 0 {
				p.feeds = append(p.feeds, r.catalog.private)
			}
			if r.adjustProfile != nil {
				r.adjustProfile(r, index, &p)
			}
		}
		r.scheduleAction(10*r.random.Float64(), func() { r.startClient(p) })
	}
	r.scheduleAction(1, func() { r.startClient(profile{namespace: loneNamespace, feeds: r.catalog.lone}) })
	r.scheduleAction(2, func() { r.startClient(profile{namespace: fixtureNamespace, feeds: r.catalog.fixture}) })
}

// scheduleGets requests random saved versions. Every fourth is one of the 10 most recent.
// Every tenth is followed by a call for a reorg, versionless or epoch feed.
func (r *run) scheduleGets() {
	for index := range int(r.duration.Seconds()-12) * getsPerSecond {
		r.scheduleAction(float64(index)/getsPerSecond, func() {
			candidates := r.saved
			if index%4 == 0 {
				candidates = candidates[max(0, len(candidates)-10):]
			}
			if len(candidates) > 0 {
				r.requestSaved(r.listRunning(), candidates[r.random.IntN(len(candidates))], "")
			}
			if index%10 == 0 && len(r.savedOrdering) > 0 {
				r.requestSaved(r.listRunning(), r.savedOrdering[r.random.IntN(len(r.savedOrdering))], "")
			}
		})
	}
}

func (r *run) requestSaved(callers []*process, key versionKey, reason string) {
	if requested := r.catalog.byPath[r.feedPaths[key.feed]]; requested != nil {
		r.requestVersion(callers, requested, key.version, r.savedHashes[key], reason)
	}
}

// scheduleSweep requests every version that was saved from firstSecond until second, spread over lengthSeconds.
// Of a book it requests every third, because all of them would exceed the uplink of the holder that answers.
func (r *run) scheduleSweep(firstSecond, second, lengthSeconds float64) {
	var firstIndex, firstOrderingIndex int
	r.scheduleAction(firstSecond, func() { firstIndex, firstOrderingIndex = len(r.saved), len(r.savedOrdering) })
	r.scheduleFault(second, "get every saved version", func() {
		keys := slices.Concat(r.saved[firstIndex:], r.savedOrdering[firstOrderingIndex:])
		keys = slices.DeleteFunc(keys, func(key versionKey) bool { return getSource(r.feedPaths[key.feed]).isBook && key.version%3 != 0 })
		for index, key := range keys {
			r.scheduleAction(second+lengthSeconds*float64(index)/float64(len(keys)), func() { r.requestSaved(r.listRunning(), key, reasonSweep) })
		}
	})
}

func (r *run) scheduleFault(second float64, name string, action func()) {
	r.scheduleAction(second, func() {
		fmt.Printf("%3.0f s  %s\n", second, name)
		r.recorder.addEntry(entry{Event: "fault", Reason: name})
		action()
	})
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

// handleResponse notes the feed's fetcher. While fetcherKillCount is positive it kills that client within 3 ms,
// so before, during or after it sends its result and writes to disk.
func (r *run) handleResponse(client int, feedPath string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if client < 1 {
		return
	}
	r.fetchers[feedPath] = r.processes[client-1]
	if r.fetcherKillCount == 0 || r.processes[client-1].isPaused || r.processes[client-1].namespace != productionNamespace {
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
			r.requestSaved(r.listRunning(), key, "")
		}
		return
	}
}
