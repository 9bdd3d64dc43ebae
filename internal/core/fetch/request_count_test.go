package fetch_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func setPeriod(s *coretest.StoppableSource, period time.Duration) {
	s.FirstVersion, s.StartedAt, s.Period = s.GetVersion(), s.Network.Now.Truncate(s.Period), period
}

// getResumeTimeout returns the time within which the end of a pause is found, and the feed is prompt again.
func getResumeTimeout(s *coretest.StoppableSource) time.Duration {
	if s.Descriptor.IsBatched() {
		return 11 * time.Minute
	}
	return 5 * time.Minute
}

func checkVersionLimit(s *coretest.StoppableSource, t *testing.T) {
	t.Helper()
	const limit = ledger.MaxRequestsPerVersion
	for version, times := range s.RequestTimes {
		for index := limit; index < len(times); index++ {
			if times[index]-times[index-limit] < 10*time.Minute {
				t.Errorf("version %d was requested over 8 times in 10 minutes, at %v", version, times)
				break
			}
		}
	}
}

// requireCurrentVersion fails unless every running watcher shows a version that was current within the last 30 s or one period.
func requireCurrentVersion(s *coretest.StoppableSource, t *testing.T) {
	t.Helper()
	for _, tab := range s.Network.ListRunning() {
		var version uint64
		if value := tab.Values[s.Descriptor.ComputeID("test")]; value.Record != nil {
			version, _ = strconv.ParseUint(string(value.Record.Content), 10, 64)
		}
		if version+uint64(max(30*time.Second/s.Period, 1)) < s.GetVersion() {
			t.Fatalf("tab %d does not show version %d at %v, after requests at %v", tab.Index, s.GetVersion(), s.Network.Now, s.Network.RequestTimes[max(len(s.Network.RequestTimes)-8, 0):])
		}
	}
}

var countedContracts = map[string]core.Contract{
	"declared":    {Timing: record.TimingDeclared, Period: 4 * time.Second},
	"blind":       {MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second},
	"unversioned": {IsUnversioned: true},
}

// runCountedCases runs test for each of countedContracts, batched and not.
func runCountedCases(t *testing.T, test func(t *testing.T, newSource func(*coretest.Network) *coretest.StoppableSource)) {
	for name, contract := range countedContracts {
		for _, isBatched := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " batched ", isBatched), func(t *testing.T) {
				t.Parallel()
				test(t, func(n *coretest.Network) *coretest.StoppableSource {
					s := coretest.NewStoppableSource(n, contract, 4*time.Second)
					if isBatched {
						makeBatched(s)
					}
					return s
				})
			})
		}
	}
}

func TestLonePeerKeepsTheCountOfAStoppedFeedAcrossRestarts(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*coretest.Network) *coretest.StoppableSource) {
		n, disks := coretest.NewNetwork(t, 0), coretest.NewDisks(1)
		s := newSource(n)
		s.StoppedAt = n.Now + 20*time.Second
		for range 100 {
			n.RestartAll(disks, s.Descriptor)
			n.Run(8 * time.Second)
		}
		checkVersionLimit(s, t)
		s.StoppedAt = wire.Never
		n.Run(getResumeTimeout(s))
		requireCurrentVersion(s, t)
	})
}

func TestLonePeerThatRestartsKeepsTheAverageOfAHealthyFeed(t *testing.T) {
	for _, period := range []time.Duration{2 * time.Second, 12 * time.Second, 30 * time.Second, time.Minute} {
		t.Run(period.String(), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(12) {
				n, disks := coretest.NewSeededNetwork(t, seed, 0), coretest.NewDisks(1)
				s := coretest.NewStoppableSource(n, core.Contract{Timing: record.TimingDeclared, Period: period}, period)
				startedAt := n.Now
				for n.Now < startedAt+10*time.Minute {
					n.RestartAll(disks, s.Descriptor)
					n.Run(5*time.Second + time.Duration(n.Random.Int64N(int64(6*time.Second))))
				}
				checkVersionLimit(s, t)
				if count, limit := len(n.RequestTimes), 1.5*float64((n.Now-startedAt)/period)+ledger.MaxRequestsPerVersion; float64(count) > limit {
					t.Errorf("seed %d: %d requests were made, expected at most %v", seed, count, limit)
				}
				n.Run(3*period + driver.FreshnessBound)
				requireCurrentVersion(s, t)
			}
		})
	}
}

func TestCountOfAStoppedFeedOutlivesARestartOfAllPeers(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*coretest.Network) *coretest.StoppableSource) {
		for seed := range uint64(4) {
			n, disks := coretest.NewSeededNetwork(t, seed, 0), coretest.NewDisks(12)
			s := newSource(n)
			n.RestartAll(disks, s.Descriptor)
			n.Run(time.Minute)
			s.StoppedAt = n.Now
			n.Run(80 * time.Second)
			slices.Reverse(disks)
			n.RestartAll(disks, s.Descriptor)
			n.Run(9 * time.Minute)
			checkVersionLimit(s, t)
			s.StoppedAt = wire.Never
			n.Run(getResumeTimeout(s))
			requireCurrentVersion(s, t)
		}
	})
}

func TestCountOfAPauseThatHasEndedDoesNotDelayALaterRun(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*coretest.Network) *coretest.StoppableSource) {
		n, disks := coretest.NewNetwork(t, 0), coretest.NewDisks(8)
		s := newSource(n)
		n.RestartAll(disks, s.Descriptor)
		n.Run(3 * time.Minute)
		s.StoppedAt = n.Now
		n.Run(3 * time.Minute)
		s.StoppedAt = wire.Never
		n.Run(7 * time.Minute)
		for _, disk := range disks {
			n.RestartAll([]*coretest.Disk{disk}, s.Descriptor)
			for _, other := range disks {
				other.Tab.IsStopped = other != disk
			}
			if n.CountRequests(20*time.Second) == 0 {
				t.Errorf("tab %d has made no request within 20s", disk.Tab.Index)
			}
		}
	})
}

func TestStoredLedgerIsDeletedOnceItIsExpiredOrDamaged(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		n, disks := coretest.NewNetwork(t, 0), coretest.NewDisks(1)
		s := coretest.NewStoppableSource(n, countedContracts["declared"], 4*time.Second)
		n.RestartAll(disks, s.Descriptor)
		n.Run(20 * time.Second)
		disk, key := disks[0], fetch.BuildLedgerKey(s.Descriptor.ComputeID("test"))
		disk.Tab.IsStopped = true
		lifetime := fetch.ElectionLifetime
		if isDamaged {
			disk.Entries[key], lifetime = disk.Entries[key][:20], 0
		}
		disk.Start(n, driver.Options{})
		if n.Run(lifetime - time.Minute*time.Duration(driver.CompareBools(!isDamaged, false))); disk.Entries[key] == nil {
			t.Fatal("storage has no ledger")
		}
		if n.Run(150 * time.Second); disk.Entries[key] != nil {
			t.Errorf("isDamaged %v: storage still has the ledger", isDamaged)
		}
	}
}

func TestPrivateFeedStoresNoLedger(t *testing.T) {
	n, disk := coretest.NewNetwork(t, 0), coretest.NewDisks(1)[0]
	disk.Start(n, driver.Options{})
	disk.Tab.Subscribe(coretest.NewStoppableSource(n, countedContracts["declared"], 4*time.Second).Descriptor, driver.SubscribeOptions{IsPrivate: true})
	n.Run(time.Minute)
	if delete(disk.Entries, core.BuildRoleKey()); len(n.RequestTimes) == 0 || len(disk.Entries) > 0 {
		t.Errorf("%d requests left the entries %x, expected some and none", len(n.RequestTimes), slices.Collect(maps.Keys(disk.Entries)))
	}
}

func TestUnversionedUpdateHasOneCountAcrossASplit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		n := coretest.NewSeededNetwork(t, seed, 3)
		s := coretest.NewStoppableSource(n, core.Contract{Timing: record.TimingDeclared, Period: 4 * time.Second, IsUnversioned: true}, 4*time.Second)
		n.SubscribeAll(s.Descriptor)
		n.Run(time.Minute)
		n.IsCut = func(from, to *coretest.Tab) bool { return (from.Index == int(seed%3)) != (to.Index == int(seed%3)) }
		s.StoppedAt = n.Now + 40*time.Second
		n.Run(70 * time.Second)
		n.IsCut = nil
		n.Run(9 * time.Minute)
		checkVersionLimit(s, t)
	}
}

// heartbeatHost answers a long poll for the current version with heartbeats only, or not at all if isSilent.
type heartbeatHost struct {
	*coretest.Tab
	source   *coretest.StoppableSource
	isSilent bool
}

func (h heartbeatHost) Fetch(request driver.FetchRequest) {
	n, version := h.Network, h.source.GetVersion()
	if !request.HasKnownVersion || request.KnownVersion != version {
		h.Tab.Fetch(request)
		return
	}
	h.source.RequestTimes[version] = append(h.source.RequestTimes[version], n.Now)
	for delay := schedule.HeartbeatInterval; delay < 20*time.Second && !h.isSilent; delay += schedule.HeartbeatInterval {
		h.CallAfter(delay, func(now core.Time) {
			h.Peer.HandleFetchResult(now, request.ID, driver.FetchResult{Outcome: driver.OutcomeUnchanged, IsHeartbeat: true, Version: version, AsOf: coretest.Epoch + (n.Now - coretest.Latency).Milliseconds()})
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
	n := coretest.NewNetwork(t, 3)
	s := coretest.NewStoppableSource(n, core.Contract{Timing: record.TimingLongPoll, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}, time.Hour)
	for range 30 {
		tab := n.AddTab(driver.Options{})
		tab.Peer.Env.Host = heartbeatHost{tab, s, isSilent}
		tab.Subscribe(s.Descriptor, driver.SubscribeOptions{})
		n.Run(8 * time.Second)
		tab.Call(tab.Peer.Close)
		tab.IsStopped = true
	}
	if checkVersionLimit(s, t); len(s.RequestTimes[1]) < 4 {
		t.Errorf("%d requests were made, expected at least 4", len(s.RequestTimes[1]))
	}
}

// hangingHost holds a long poll until the next version, and answers none that starts before recoveredAt.
type hangingHost struct {
	*coretest.Tab
	source      *coretest.StoppableSource
	recoveredAt core.Time
}

func (h hangingHost) Fetch(request driver.FetchRequest) {
	n, delay := h.Network, time.Duration(0)
	if request.HasKnownVersion && request.KnownVersion == h.source.GetVersion() {
		delay = h.source.Period - n.Now%h.source.Period
	}
	if n.Now >= h.recoveredAt {
		n.After(delay, func() { h.Tab.Fetch(request) })
	}
}

// bill-1.
func TestLongPollResumesAfterReloadsWhileItsProviderHangs(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 3)
	s := coretest.NewStoppableSource(n, core.Contract{Timing: record.TimingLongPoll, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}, 4*time.Second)
	tab := n.AddTab(driver.Options{})
	tab.Peer.Env.Host = hangingHost{tab, s, 0}
	id := tab.Subscribe(s.Descriptor, driver.SubscribeOptions{})
	n.Run(30 * time.Second)
	tab.Peer.Env.Host = hangingHost{tab, s, n.Now + 90*time.Second}
	for range 9 {
		tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, id) })
		tab.Subscribe(s.Descriptor, driver.SubscribeOptions{})
		n.Run(10 * time.Second)
	}
	version := s.GetVersion()
	if n.Run(2 * time.Minute); tab.Values[id].Record.Version < version {
		t.Errorf("the tab has version %d two minutes after the recovery, expected %d or later", tab.Values[id].Record.Version, version)
	}
}
