package main

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
)

const (
	crowdScenario = "crowd"
	tabsScenario  = "tabs"
	// wideAreaScenarios stands for both in the list of checks.
	wideAreaScenarios = "crowd and tabs"
	faultHolderKill   = "a stream's holder is killed"
	faultHolderPause  = "a stream's holder is paused"
	faultBrowserKill  = "a browser is killed"
	tabsPerBrowser    = 3
	// quietSeconds is the time from the last fault's start to the end, which has the sweep.
	quietSeconds = 150
)

func isWideArea(scenarioName string) bool {
	return scenarioName == crowdScenario || scenarioName == tabsScenario
}

// prepareWideArea creates the network and the feeds, and returns the provider's listener.
func (r *run) prepareWideArea() (listener net.Listener, err error) {
	if r.network, err = createNetwork(); err != nil {
		return nil, err
	}
	r.provider.hasOwnDate, r.trackerURL = true, "ws://"+serviceAddress+":0"
	r.sources = slices.Concat(timedSources, orderingSources[:1], wideAreaSources)
	r.catalog.drawWideAreaFeeds(r.random, r.duration)
	return net.Listen("tcp", serviceAddress+":0")
}

// allowOrigins answers preflights and the pages' reference clock, and adds the headers of CORS to the responses of next.
func allowOrigins(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for _, name := range []string{"Allow-Origin", "Allow-Headers", "Expose-Headers"} {
			writer.Header().Set("Access-Control-"+name, "*")
		}
		writer.Header().Set("Access-Control-Max-Age", "600")
		writer.Header().Set("Cache-Control", "no-store")
		if request.Method != http.MethodOptions && request.URL.Path != "/clock" {
			next.ServeHTTP(writer, request)
		}
	})
}

// drawSubscriptions returns the feeds of the client with the given index among clientCount. Every client watches the three
// most popular feeds, and each feed has at least three watchers.
func (r *run) drawSubscriptions(index, clientCount int) (feeds []*feed) {
	for rank, candidate := range slices.Concat(r.catalog.production, r.catalog.ordering) {
		if (index+rank)%(clientCount/3) == 0 || r.random.Float64() < max(0.2, 3/float64(rank+1)) {
			feeds = append(feeds, candidate)
		}
	}
	return feeds
}

// scheduleHosts starts the native clients and the browsers within 10 s. The last native client is a leaf that watches only the books.
func (r *run) scheduleHosts(nativeCount, browserCount int) error {
	clientCount := nativeCount - 1 + browserCount*tabsPerBrowser
	for index := range nativeCount {
		p := profile{namespace: productionNamespace, feeds: r.drawSubscriptions(index, clientCount), isCLI: index%10 == 3}
		if index == nativeCount-1 {
			p.feeds = slices.DeleteFunc(slices.Clone(r.catalog.production), func(f *feed) bool { return !f.isBook })
			p.isCLI, p.isReceiveOnly = true, true
		}
		var err error
		if p.host, err = r.network.addHost(index%10 < 3 && !p.isReceiveOnly); err != nil {
			return err
		}
		p.side = p.host.side
		r.scheduleAction(10*r.random.Float64(), func() { r.startClient(p) })
	}
	for index := range browserCount {
		h, err := r.network.addHost(false)
		if err == nil {
			err = r.serveSite(h, r.distDirectory)
		}
		if err != nil {
			return err
		}
		b := &browser{host: h, directory: fmt.Sprint("browser-", index+1)}
		for tab := range tabsPerBrowser {
			feeds := r.drawSubscriptions(nativeCount-1+index*tabsPerBrowser+tab, clientCount)
			b.tabs = append(b.tabs, profile{namespace: productionNamespace, feeds: feeds, side: h.side, browser: b, tab: tab + 1})
		}
		r.browsers = append(r.browsers, b)
		r.scheduleBrowserStart(b, 10*r.random.Float64())
	}
	return nil
}

func (r *run) scheduleBrowserStart(b *browser, seconds float64) {
	r.scheduleAfter(seconds, func() {
		if err := r.startBrowser(b); err != nil {
			r.fail(fmt.Errorf("start the browser on %s: %w", b.directory, err))
		}
	})
}

// fault is one kind of fault. The next fault of its sequence starts after seconds.
type fault struct {
	name    string
	seconds float64
	apply   func()
}

// scheduleSequence applies faults in random order from firstSecond until lastSecond, each once before any is repeated.
func (r *run) scheduleSequence(firstSecond, lastSecond float64, faults []fault) {
	for second := firstSecond; ; {
		for _, index := range r.random.Perm(len(faults)) {
			if second > lastSecond {
				return
			}
			r.scheduleFault(second, faults[index].name, faults[index].apply)
			second += faults[index].seconds + r.random.Float64()
		}
	}
}

// applyToFetcher returns the fault that calls apply with the running client that last got a version of a random selected feed.
func (r *run) applyToFetcher(isSelected func(*feed) bool, apply func(*process)) func() {
	return func() {
		running := r.listRunning()
		for _, index := range r.random.Perm(len(r.catalog.production)) {
			if f := r.catalog.production[index]; isSelected(f) && slices.Contains(running, r.fetchers[f.getPath()]) {
				apply(r.fetchers[f.getPath()])
				return
			}
		}
	}
}

// applyToClient returns the fault that calls apply with a random running client that isSelected accepts.
func (r *run) applyToClient(isSelected func(*process) bool, apply func(*process)) func() {
	return func() {
		running := r.listRunning()
		if index := slices.IndexFunc(running, isSelected); index >= 0 {
			apply(running[index])
		}
	}
}

func (r *run) pauseClient(p *process, reason string, seconds float64) {
	r.sendSignal(p, "pause", reason)
	r.scheduleAfter(seconds, func() { r.sendSignal(p, "resume", reason) })
}

// cutSide records a partition from just before its start until just after its end.
func (r *run) cutSide(side int, isOffline bool, seconds float64) {
	time := r.recorder.getTime()
	r.recorder.addEntry(entry{Time: time, Event: "partition", Sides: r.network.setCut(side, true, isOffline)})
	r.scheduleAfter(seconds, func() { r.recorder.addEntry(entry{Event: "partition", Sides: r.network.setCut(side, false, false)}) })
}

// scheduleWideAreaFaults is the table in README.md. Its sequences run at the same time. The first half has no partition,
// so that a get has the limit of 10 s.
func (r *run) scheduleWideAreaFaults(clientFaultSeconds float64) {
	lastSecond := r.duration.Seconds() - quietSeconds
	isStream, isPolled := func(f *feed) bool { return f.stream != "" }, func(f *feed) bool { return f.stream == "" }
	isNative := func(p *process) bool { return p.browser == nil }
	kill := func(p *process) { r.killAndRestart(p, "fault", r.recorder.getTime()/1000+1+3*r.random.Float64()) }
	pause := func(p *process) { r.pauseClient(p, "", 3+9*r.random.Float64()) }
	failStreams := func(name string) fault {
		return fault{name, 14, func() { r.provider.streamFault.Store(&entry{Time: r.recorder.getTime(), Reason: name}) }}
	}
	r.scheduleSequence(25, lastSecond, []fault{
		failStreams(faultStreamClose), failStreams(faultStreamStall), failStreams(faultStreamBacklog),
		{faultHolderKill, 14, r.applyToFetcher(isStream, kill)}, {faultHolderPause, 14, r.applyToFetcher(isStream, pause)},
	})
	r.scheduleSequence(30, lastSecond, []fault{
		{faultProxyKill, 40, func() { r.killProxy(r.findActiveProxy(), proxyFaultSeconds) }},
		{faultProxyPause, 40, r.pauseProxy},
		{faultProxyLoss, 45, func() { r.killProxy(0, proxyLossSeconds); r.killProxy(1, proxyLossSeconds) }},
	})
	r.scheduleSequence(20, lastSecond, []fault{
		{"a client is killed", clientFaultSeconds, r.applyToClient(isNative, kill)},
		{"a client is paused", clientFaultSeconds, r.applyToClient(isNative, pause)},
		{"a client gets an old state directory", clientFaultSeconds, r.applyToClient(isNative, r.restoreStateDirectory)},
		{"a fetcher is killed at its response", clientFaultSeconds, func() { r.fetcherKillCount++ }},
		{"a fetcher is paused", clientFaultSeconds, r.applyToFetcher(isPolled, pause)},
		{"all holders of a version restart", 2 * clientFaultSeconds, func() { r.killAllHolders(r.recorder.getTime() / 1000) }},
	})
	cut := func(isOffline bool) func(*process) {
		return func(p *process) { r.cutSide(p.side, isOffline, 6+14*r.random.Float64()) }
	}
	cuts := []fault{
		{"a stream's holder is cut off from the peers", 25, r.applyToFetcher(isStream, cut(false))},
		{"a stream's holder is offline", 25, r.applyToFetcher(isStream, cut(true))},
		{"a fetcher is offline", 25, r.applyToFetcher(isPolled, cut(true))},
		{"the minority is cut off", 55, func() { r.cutSide(minoritySide, false, 40) }},
	}
	if len(r.browsers) > 0 {
		cuts = append(cuts, fault{"a browser is offline", 25, r.applyToClient(func(p *process) bool { return !isNative(p) }, cut(true))})
	}
	r.scheduleSequence(lastSecond/2+20, lastSecond, cuts)
	r.scheduleFault(lastSecond/4, faultTrackerStop, r.stopTracker)
	r.scheduleFault(lastSecond/4+15, faultTrackerRestart, r.startTracker)
	r.scheduleSweep(0, lastSecond+55, 60)
}

// restoreStateDirectory copies the state directory of p, and restarts p on that copy after 15 s unless it has been killed or paused.
func (r *run) restoreStateDirectory(p *process) {
	directory := fmt.Sprintf("client-%d-old", p.number)
	if _, err := os.Stat(filepath.Join(r.outputDirectory, directory)); err == nil {
		return
	}
	r.copyStateDirectory(p, directory)
	r.scheduleAfter(15, func() {
		if !p.isKilled && !p.isPaused {
			r.restartClient(p, directory, r.recorder.getTime()/1000+1)
		}
	})
}

func (r *run) scheduleCrowdFaults() { r.scheduleWideAreaFaults(8) }

// scheduleTabsFaults adds a sequence of faults of tabs, and one of whole browsers.
func (r *run) scheduleTabsFaults() {
	r.scheduleWideAreaFaults(20)
	lastSecond := r.duration.Seconds() - quietSeconds
	isLeader, isFollower := func(p *process) bool { return p.isLeader }, func(p *process) bool { return p.browser != nil && !p.isLeader }
	// The other tabs have calls in progress when the leader stops.
	applyToLeader := func(apply func(*process)) func() {
		return r.applyToClient(isLeader, func(leader *process) {
			for _, p := range r.listRunning() {
				if p.browser == leader.browser && p != leader && len(r.saved) > 0 {
					r.requestSaved([]*process{p}, r.saved[r.random.IntN(len(r.saved))], "")
				}
			}
			apply(leader)
		})
	}
	replace := func(reason string) func(*process) {
		return func(p *process) {
			r.sendSignal(p, "kill", reason)
			next := p.profile
			if reason == reasonReload {
				next.reloadedPage = p.page
				r.startClient(next)
			} else {
				r.scheduleAfter(3, func() { r.startClient(next) })
			}
		}
	}
	r.scheduleSequence(25, lastSecond, []fault{
		{"a leader reloads", 9, applyToLeader(replace(reasonReload))}, {"a leader closes", 9, applyToLeader(replace(reasonClose))},
		{"a leader crashes", 9, applyToLeader(replace("crash"))}, {"a leader freezes", 9, applyToLeader(func(p *process) { r.pauseClient(p, "freeze", 8) })},
		{"a leader's page hangs", 9, applyToLeader(func(p *process) { r.pauseClient(p, reasonHang, hangSeconds) })},
		{"a follower reloads", 5, r.applyToClient(isFollower, replace(reasonReload))},
		{"a follower freezes", 5, r.applyToClient(isFollower, func(p *process) { r.pauseClient(p, "freeze", 8) })},
	})
	applyToBrowser := func(apply func(*browser)) func() {
		return r.applyToClient(func(p *process) bool {
			return p.browser != nil && len(slices.DeleteFunc(r.listRunning(), func(other *process) bool { return other.browser != p.browser })) == tabsPerBrowser
		}, func(p *process) { apply(p.browser) })
	}
	restart := func(b *browser, directory string) {
		r.signalBrowser(b, "kill")
		b.directory = directory
		r.scheduleBrowserStart(b, 2)
	}
	r.scheduleSequence(45, lastSecond, []fault{
		{"a browser is paused", 35, applyToBrowser(func(b *browser) {
			r.signalBrowser(b, "pause")
			r.scheduleAfter(3+9*r.random.Float64(), func() { r.signalBrowser(b, "resume") })
		})},
		{faultBrowserKill, 35, applyToBrowser(func(b *browser) { restart(b, b.directory) })},
		{faultBrowserKill + ", and gets an empty profile", 35, applyToBrowser(func(b *browser) { restart(b, b.directory+"-empty") })},
		{faultBrowserKill + ", and gets an old profile", 45, applyToBrowser(func(b *browser) {
			directory := b.directory + "-old"
			r.signalBrowser(b, "pause")
			if err := runCommand("cp", "-a", filepath.Join(r.outputDirectory, b.directory), filepath.Join(r.outputDirectory, directory)); err != nil {
				r.fail(err)
			}
			r.signalBrowser(b, "resume")
			r.scheduleAfter(15, func() { restart(b, directory) })
		})},
	})
}
