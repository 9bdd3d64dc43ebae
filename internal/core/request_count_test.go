package core

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// stoppableSource publishes a version every period until stoppedAt, and logs the requests for each.
type stoppableSource struct {
	network      *testNetwork
	descriptor   *Descriptor
	period       time.Duration
	stoppedAt    Time
	requestTimes map[uint64][]Time
	// firstVersion was published at startedAt.
	firstVersion uint64
	startedAt    Time
}

func newStoppableSource(n *testNetwork, contract Contract, period time.Duration) *stoppableSource {
	s := &stoppableSource{n, &Descriptor{Source: "stoppable", Name: "a", Contract: contract}, period, never, map[uint64][]Time{}, 1, 0}
	n.respond = func(*Descriptor) driver.FetchResult {
		version := s.getVersion()
		s.requestTimes[version] = append(s.requestTimes[version], n.now)
		return driver.FetchResult{Version: version, Content: fmt.Append(nil, version), AsOf: testEpoch + n.now.Milliseconds()}
	}
	return s
}

func (s *stoppableSource) getVersion() uint64 {
	return s.firstVersion + uint64((min(s.network.now, s.stoppedAt)-s.startedAt)/s.period)
}

func (s *stoppableSource) setPeriod(period time.Duration) {
	s.firstVersion, s.startedAt, s.period = s.getVersion(), s.network.now.Truncate(s.period), period
}

// getResumeTimeout returns the time within which the end of a pause is found, and the feed is prompt again.
func (s *stoppableSource) getResumeTimeout() time.Duration {
	if s.descriptor.IsBatched() {
		return 11 * time.Minute
	}
	return 5 * time.Minute
}

func (s *stoppableSource) checkVersionLimit(t *testing.T) {
	t.Helper()
	const limit = schedule.MaxRequestsPerVersion
	for version, times := range s.requestTimes {
		for index := limit; index < len(times); index++ {
			if times[index]-times[index-limit] < 10*time.Minute {
				t.Errorf("version %d was requested over 8 times in 10 minutes, at %v", version, times)
				break
			}
		}
	}
}

// requireCurrentVersion fails unless every running watcher shows a version that was current within the last 30 s or one period.
func (s *stoppableSource) requireCurrentVersion(t *testing.T) {
	t.Helper()
	for _, tab := range s.network.listRunning() {
		var version uint64
		if value := tab.values[s.descriptor.ComputeID("test")]; value.Record != nil {
			version, _ = strconv.ParseUint(string(value.Record.Content), 10, 64)
		}
		if version+uint64(max(30*time.Second/s.period, 1)) < s.getVersion() {
			t.Fatalf("tab %d does not show version %d at %v, after requests at %v", tab.index, s.getVersion(), s.network.now, s.network.requestTimes[max(len(s.network.requestTimes)-8, 0):])
		}
	}
}

// restartAll closes the tabs of disks, and starts one that watches descriptor on each.
func (n *testNetwork) restartAll(disks []*testDisk, descriptor *Descriptor) {
	for _, disk := range disks {
		if disk.tab != nil {
			disk.closeTab()
		}
	}
	for _, disk := range disks {
		disk.start(n, driver.Options{})
		disk.tab.subscribe(descriptor, buildSubscribeOptions(descriptor))
		n.run(200 * time.Millisecond)
	}
}

func newTestDisks(count int) (disks []*testDisk) {
	for range count {
		disks = append(disks, &testDisk{entries: map[store.Key][]byte{}, writeDelay: 20 * time.Millisecond})
	}
	return disks
}

var countedContracts = map[string]Contract{
	"declared":    {Timing: record.TimingDeclared, Period: 4 * time.Second},
	"blind":       {MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second},
	"unversioned": {IsUnversioned: true},
}

// runCountedCases runs test for each of countedContracts, batched and not.
func runCountedCases(t *testing.T, test func(t *testing.T, newSource func(*testNetwork) *stoppableSource)) {
	for name, contract := range countedContracts {
		for _, isBatched := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " batched ", isBatched), func(t *testing.T) {
				t.Parallel()
				test(t, func(n *testNetwork) *stoppableSource {
					s := newStoppableSource(n, contract, 4*time.Second)
					if isBatched {
						s.makeBatched()
					}
					return s
				})
			})
		}
	}
}

func TestLonePeerKeepsTheCountOfAStoppedFeedAcrossRestarts(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*testNetwork) *stoppableSource) {
		n, disks := newTestNetwork(t, 0), newTestDisks(1)
		s := newSource(n)
		s.stoppedAt = n.now + 20*time.Second
		for range 100 {
			n.restartAll(disks, s.descriptor)
			n.run(8 * time.Second)
		}
		s.checkVersionLimit(t)
		s.stoppedAt = never
		n.run(s.getResumeTimeout())
		s.requireCurrentVersion(t)
	})
}

func TestLonePeerThatRestartsKeepsTheAverageOfAHealthyFeed(t *testing.T) {
	for _, period := range []time.Duration{2 * time.Second, 12 * time.Second, 30 * time.Second, time.Minute} {
		t.Run(period.String(), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(12) {
				n, disks := newSeededTestNetwork(t, seed, 0), newTestDisks(1)
				s := newStoppableSource(n, Contract{Timing: record.TimingDeclared, Period: period}, period)
				startedAt := n.now
				for n.now < startedAt+10*time.Minute {
					n.restartAll(disks, s.descriptor)
					n.run(5*time.Second + time.Duration(n.random.Int64N(int64(6*time.Second))))
				}
				s.checkVersionLimit(t)
				if count, limit := len(n.requestTimes), 1.5*float64((n.now-startedAt)/period)+schedule.MaxRequestsPerVersion; float64(count) > limit {
					t.Errorf("seed %d: %d requests were made, expected at most %v", seed, count, limit)
				}
				n.run(3*period + driver.FreshnessBound)
				s.requireCurrentVersion(t)
			}
		})
	}
}

func TestCountOfAStoppedFeedOutlivesARestartOfAllPeers(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*testNetwork) *stoppableSource) {
		for seed := range uint64(4) {
			n, disks := newSeededTestNetwork(t, seed, 0), newTestDisks(12)
			s := newSource(n)
			n.restartAll(disks, s.descriptor)
			n.run(time.Minute)
			s.stoppedAt = n.now
			n.run(80 * time.Second)
			slices.Reverse(disks)
			n.restartAll(disks, s.descriptor)
			n.run(9 * time.Minute)
			s.checkVersionLimit(t)
			s.stoppedAt = never
			n.run(s.getResumeTimeout())
			s.requireCurrentVersion(t)
		}
	})
}

func TestCountOfAPauseThatHasEndedDoesNotDelayALaterRun(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*testNetwork) *stoppableSource) {
		n, disks := newTestNetwork(t, 0), newTestDisks(8)
		s := newSource(n)
		n.restartAll(disks, s.descriptor)
		n.run(3 * time.Minute)
		s.stoppedAt = n.now
		n.run(3 * time.Minute)
		s.stoppedAt = never
		n.run(7 * time.Minute)
		for _, disk := range disks {
			n.restartAll([]*testDisk{disk}, s.descriptor)
			for _, other := range disks {
				other.tab.isStopped = other != disk
			}
			if n.countRequests(20*time.Second) == 0 {
				t.Errorf("tab %d has made no request within 20s", disk.tab.index)
			}
		}
	})
}

func TestStoredLedgerIsDeletedOnceItIsExpiredOrDamaged(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		n, disks := newTestNetwork(t, 0), newTestDisks(1)
		s := newStoppableSource(n, countedContracts["declared"], 4*time.Second)
		n.restartAll(disks, s.descriptor)
		n.run(20 * time.Second)
		disk, key := disks[0], fetch.BuildLedgerKey(s.descriptor.ComputeID("test"))
		disk.tab.isStopped = true
		lifetime := fetch.ElectionLifetime
		if isDamaged {
			disk.entries[key], lifetime = disk.entries[key][:20], 0
		}
		disk.start(n, driver.Options{})
		if n.run(lifetime - time.Minute*time.Duration(driver.CompareBools(!isDamaged, false))); disk.entries[key] == nil {
			t.Fatal("storage has no ledger")
		}
		if n.run(150 * time.Second); disk.entries[key] != nil {
			t.Errorf("isDamaged %v: storage still has the ledger", isDamaged)
		}
	}
}

func TestPrivateFeedStoresNoLedger(t *testing.T) {
	n, disk := newTestNetwork(t, 0), newTestDisks(1)[0]
	disk.start(n, driver.Options{})
	disk.tab.subscribe(newStoppableSource(n, countedContracts["declared"], 4*time.Second).descriptor, driver.SubscribeOptions{IsPrivate: true})
	if n.run(time.Minute); len(n.requestTimes) == 0 || len(disk.entries) > 0 {
		t.Errorf("%d requests left the entries %x, expected some and none", len(n.requestTimes), slices.Collect(maps.Keys(disk.entries)))
	}
}

func TestUnversionedUpdateHasOneCountAcrossASplit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		n := newSeededTestNetwork(t, seed, 3)
		s := newStoppableSource(n, Contract{Timing: record.TimingDeclared, Period: 4 * time.Second, IsUnversioned: true}, 4*time.Second)
		n.subscribeAll(s.descriptor)
		n.run(time.Minute)
		n.isCut = func(from, to *testTab) bool { return (from.index == int(seed%3)) != (to.index == int(seed%3)) }
		s.stoppedAt = n.now + 40*time.Second
		n.run(70 * time.Second)
		n.isCut = nil
		n.run(9 * time.Minute)
		s.checkVersionLimit(t)
	}
}

// heartbeatHost answers a long poll for the current version with heartbeats only, or not at all if isSilent.
type heartbeatHost struct {
	*testTab
	source   *stoppableSource
	isSilent bool
}

func (h heartbeatHost) Fetch(request driver.FetchRequest) {
	n, version := h.network, h.source.getVersion()
	if !request.HasKnownVersion || request.KnownVersion != version {
		h.testTab.Fetch(request)
		return
	}
	h.source.requestTimes[version] = append(h.source.requestTimes[version], n.now)
	for delay := schedule.HeartbeatInterval; delay < 20*time.Second && !h.isSilent; delay += schedule.HeartbeatInterval {
		h.callAfter(delay, func(now Time) {
			h.peer.HandleFetchResult(now, request.ID, driver.FetchResult{Outcome: driver.OutcomeUnchanged, IsHeartbeat: true, Version: version, AsOf: testEpoch + (n.now - testLatency).Milliseconds()})
		})
	}
}

func TestCanceledLongPollsCountTowardTheirStoppedVersion(t *testing.T) {
	checkCanceledLongPolls(t, false)
}

func TestCanceledLongPollsWithoutHeartbeatsCountTowardTheirStoppedVersion(t *testing.T) {
	checkCanceledLongPolls(t, true)
}

func checkCanceledLongPolls(t *testing.T, isSilent bool) {
	t.Parallel()
	n := newTestNetwork(t, 3)
	s := newStoppableSource(n, Contract{Timing: record.TimingLongPoll, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}, time.Hour)
	for range 30 {
		tab := n.addTab(driver.Options{})
		tab.peer.env.Host = heartbeatHost{tab, s, isSilent}
		tab.subscribe(s.descriptor, driver.SubscribeOptions{})
		n.run(8 * time.Second)
		tab.call(tab.peer.Close)
		tab.isStopped = true
	}
	if s.checkVersionLimit(t); len(s.requestTimes[1]) < 4 {
		t.Errorf("%d requests were made, expected at least 4", len(s.requestTimes[1]))
	}
}

// hangingHost holds a long poll until the next version, and answers none that starts before recoveredAt.
type hangingHost struct {
	*testTab
	source      *stoppableSource
	recoveredAt Time
}

func (h hangingHost) Fetch(request driver.FetchRequest) {
	n, delay := h.network, time.Duration(0)
	if request.HasKnownVersion && request.KnownVersion == h.source.getVersion() {
		delay = h.source.period - n.now%h.source.period
	}
	if n.now >= h.recoveredAt {
		n.after(delay, func() { h.testTab.Fetch(request) })
	}
}

// bill-1.
func TestLongPollResumesAfterReloadsWhileItsProviderHangs(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 3)
	s := newStoppableSource(n, Contract{Timing: record.TimingLongPoll, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}, 4*time.Second)
	tab := n.addTab(driver.Options{})
	tab.peer.env.Host = hangingHost{tab, s, 0}
	id := tab.subscribe(s.descriptor, driver.SubscribeOptions{})
	n.run(30 * time.Second)
	tab.peer.env.Host = hangingHost{tab, s, n.now + 90*time.Second}
	for range 9 {
		tab.call(func(now Time) { tab.peer.Unsubscribe(now, id) })
		tab.subscribe(s.descriptor, driver.SubscribeOptions{})
		n.run(10 * time.Second)
	}
	version := s.getVersion()
	if n.run(2 * time.Minute); tab.values[id].Record.Version < version {
		t.Errorf("the tab has version %d two minutes after the recovery, expected %d or later", tab.values[id].Record.Version, version)
	}
}
