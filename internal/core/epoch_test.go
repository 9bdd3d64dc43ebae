package core

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const recoveryLimit = 30 * time.Second

// testSource is a provider of one feed whose versions a test can shift.
type testSource struct {
	network    *testNetwork
	descriptor *Descriptor
	hasTimes   bool
	// shift is added to every version.
	shift uint64
}

func newTestSource(n *testNetwork, period time.Duration, kind string) *testSource {
	s := &testSource{network: n, descriptor: newTestDescriptor("eth"), hasTimes: kind != "no times", shift: 1000}
	if s.descriptor.Contract.Period = period; kind != "signed" {
		s.descriptor.PublicKey = nil
	}
	n.allowsNewEpochs, n.respond = true, func(*Descriptor) driver.FetchResult { return s.build() }
	return s
}

func (s *testSource) getVersion() uint64 { return s.network.getVersion(s.descriptor) + s.shift }

func (s *testSource) build() driver.FetchResult {
	n := s.network
	result := n.signResponse(s.descriptor, s.getVersion(), n.now.Truncate(s.descriptor.Contract.Period))
	if !s.hasTimes {
		result.PublishedAt, result.AsOf = 0, 0
	}
	return result
}

// respondOnce makes the next response that of a provider whose versions and clock are ahead.
func (s *testSource) respondOnce(versionShift uint64, timeShift time.Duration) {
	n := s.network
	n.respond = func(*Descriptor) driver.FetchResult {
		n.respond = func(*Descriptor) driver.FetchResult { return s.build() }
		s.shift += versionShift
		defer func() { s.shift -= versionShift }()
		return n.buildEarlier(-timeShift, s.build)
	}
}

func (s *testSource) isLiveEverywhere() bool {
	id := s.descriptor.ComputeID("test")
	return !slices.ContainsFunc(s.network.listRunning(), func(tab *testTab) bool {
		value := tab.values[id]
		return value.Record == nil || value.Status != driver.StatusLive || value.Record.Version != s.getVersion()
	})
}

// requireRecovery fails unless all tabs show the provider's version as live within limit, and again in the following periods.
func (s *testSource) requireRecovery(limit time.Duration) {
	n := s.network
	n.t.Helper()
	for range 3 {
		for deadline := n.now + limit; !s.isLiveEverywhere(); n.run(sampleInterval) {
			if n.now > deadline {
				value := n.listRunning()[0].values[s.descriptor.ComputeID("test")]
				n.t.Fatalf("not all tabs show version %d as live after %v; the first shows %+v as %v", s.getVersion(), limit, value.Record.GetPosition(), value.Status)
			}
		}
		n.run(s.descriptor.Contract.Period)
	}
}

func TestFeedIsLiveAgainAfterAWrongVersion(t *testing.T) {
	faults := map[string]func(s *testSource){
		"huge version": func(s *testSource) { s.respondOnce(9e12, 0) },
		"hour ahead":   func(s *testSource) { s.respondOnce(0, time.Hour) },
		"restart":      func(s *testSource) { s.shift -= s.getVersion() },
	}
	for name, addFault := range faults {
		for _, kind := range []string{"signed", "times", "no times"} {
			for _, tabCount := range []int{1, 8} {
				for _, period := range []time.Duration{2 * time.Second, 12 * time.Second} {
					for _, isFirst := range []bool{false, true} {
						if isFirst && name == "restart" {
							continue
						}
						t.Run(fmt.Sprint(name, "/", kind, "/", tabCount, " tabs/", period, "/first ", isFirst), func(t *testing.T) {
							t.Parallel()
							n := newTestNetwork(t, tabCount)
							s := newTestSource(n, period, kind)
							if isFirst {
								addFault(s)
							}
							id := n.subscribeAll(s.descriptor)
							if !isFirst {
								n.run(time.Minute)
								addFault(s)
							}
							for count := len(n.requestTimes); len(n.requestTimes) == count; {
								n.run(sampleInterval)
							}
							n.run(time.Second)
							s.requireRecovery(recoveryLimit - time.Second)
							if epoch := n.tabs[0].values[id].Epoch; !isFirst && (epoch == 1) != (name == "restart") {
								t.Errorf("the epoch is %d", epoch)
							}
						})
					}
				}
			}
		}
	}
}

func TestLaggingReplicaStartsNoEpoch(t *testing.T) {
	for _, kind := range []string{"signed", "times", "no times"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 8)
			s := newTestSource(n, 2*time.Second, kind)
			n.allowsNewEpochs = false
			n.subscribeAll(s.descriptor)
			n.run(2 * time.Minute)
			n.respond = func(*Descriptor) driver.FetchResult { return n.buildEarlier(time.Minute, s.build) }
			n.run(35 * time.Second)
			n.respond = func(*Descriptor) driver.FetchResult { return s.build() }
			s.requireRecovery(2 * time.Minute)
		})
	}
}

func TestGetFindsTheVersionOfTheLatestEpoch(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 12)
	s := newTestSource(n, 2*time.Second, "times")
	n.subscribeAll(s.descriptor)
	n.run(time.Minute)
	s.shift -= 20
	n.contentBytes++
	s.requireRecovery(recoveryLimit)
	n.requireGet(n.tabs[5], s.descriptor, s.getVersion()-2, 3*time.Second)
}

// encodeForeignRecord returns a record as an earlier release stored it, with a signature that is not valid for any current feed.
func encodeForeignRecord(version uint64, publishedAt int64) []byte {
	stored := Record{
		Version: version, PublishedAt: publishedAt, HasContent: true, Content: []byte("stored"), Hash: sha256.Sum256([]byte("stored")),
		Signer: make([]byte, 32), Signature: make([]byte, 64),
	}
	return stored.Encode()
}

func TestMeshOverrulesAWrongRestoredVersion(t *testing.T) {
	for _, kind := range []string{"times", "no times"} {
		for _, version := range []uint64{9e12, 5000} {
			for _, tabCount := range []int{0, 8} {
				t.Run(fmt.Sprint(kind, "/", version, "/", tabCount, " other tabs"), func(t *testing.T) {
					t.Parallel()
					n := newTestNetwork(t, tabCount)
					s := newTestSource(n, 2*time.Second, kind)
					n.subscribeAll(s.descriptor)
					n.run(10 * time.Second)
					tab := n.addTab(driver.Options{})
					id := tab.subscribe(s.descriptor, driver.SubscribeOptions{Restored: encodeForeignRecord(version, s.build().PublishedAt), RestoredEpoch: 3})
					if value := tab.values[id]; value.Record != nil || value.Status == driver.StatusLive {
						t.Fatalf("the value before any response is %+v, expected none", value)
					}
					s.requireRecovery(recoveryLimit)
					if epoch := tab.values[id].Epoch; epoch != 4 {
						t.Errorf("the epoch is %d, expected 4", epoch)
					}
				})
			}
		}
	}
}

// A lease without times needs two requests that lacked a version, and the search for the phase may make only one.
func TestFeedWithoutTimesStaysLiveAfterANewEpoch(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		n := newSeededTestNetwork(t, seed, 8)
		s := newTestSource(n, 12*time.Second, "no times")
		id := n.subscribeAll(s.descriptor)
		n.run(time.Minute)
		s.shift -= 500
		n.run(90 * time.Second)
		getReplacedAt := func(version uint64) Time { return getPeriodEnd(s.descriptor)(version - s.shift) }
		if live := n.requireNoOutdatedLiveValue(id, time.Minute, getReplacedAt); live < 0.95 {
			t.Errorf("seed %d: the feed was live for %.0f%% of the time, expected at least 95%%", seed, 100*live)
		}
	}
}

// The restored record is the provider's latest. The mesh's is the one before, whose lease has not run out yet.
func TestRestoredRecordIsNotReplacedByAnOlderLiveOne(t *testing.T) {
	const period = 12 * time.Second
	for name, test := range map[string]struct {
		kind                  string
		meshEpoch, localEpoch uint64
		versionDecrease       uint64
	}{
		"withdrawn version":                     {"times", 0, 1, 900},
		"withdrawn version without times":       {"no times", 0, 1, 900},
		"withdrawn version of a signed feed":    {"signed", 0, 0, 900},
		"withdrawn version in the same epoch":   {"times", 0, 0, 900},
		"previous version in a higher epoch":    {"times", 1, 0, 0},
		"previous version in one without times": {"no times", 1, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 8)
			s := newTestSource(n, period, test.kind)
			id := n.subscribeAll(s.descriptor)
			n.run(time.Minute)
			s.shift -= 500 * test.meshEpoch
			tab := n.addTab(driver.Options{IsReceiveOnly: true})
			n.run(2*time.Minute - n.now%period - time.Second)
			// Until two requests have come just too early, a lease without times may end right after the next result is due.
			watcher := n.tabs[0].peer
			for end := n.now + 5*time.Minute; n.now < end && watcher.feeds.Get(id).Notice.LeaseAt < watcher.env.Now-time.Second; {
				n.run(period)
			}
			for _, other := range n.tabs {
				other.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) { return result, 5 * time.Second }
			}
			n.run(1200 * time.Millisecond)
			s.shift -= test.versionDecrease
			result := s.build()
			restored := Record{
				Epoch: test.localEpoch, Version: result.Version, PublishedAt: result.PublishedAt, Signature: result.Signature,
				HasContent: true, Content: result.Content, Hash: sha256.Sum256(result.Content),
			}
			if test.kind != "signed" {
				restored.Signer = make([]byte, 32)
			}
			tab.subscribe(s.descriptor, driver.SubscribeOptions{Restored: restored.Encode()})
			n.run(time.Second)
			f := fetch.FeedOf(tab.peer.feeds.Get(id))
			if status, _ := tab.peer.display.EvaluateLease(f.AsDisplay()); status != driver.StatusLive || f.Record.Epoch != test.meshEpoch || f.Record.Hash == restored.Hash {
				t.Fatalf("the mesh's record is %v, expected an older live one of epoch %d", status, test.meshEpoch)
			}
			if value := tab.values[id]; value.Record != nil || value.Status == driver.StatusLive {
				t.Errorf("the tab shows %+v, expected no value before the stored version %d", value, restored.Version)
			}
			for _, other := range n.tabs {
				other.alterResponse = nil
			}
			s.requireRecovery(2 * recoveryLimit)
		})
	}
}

func TestOldDiskIsNeverShown(t *testing.T) {
	t.Parallel()
	checkRestartWithOldDisk(t, "signed", 0)
	checkRestartWithOldDisk(t, "no times", time.Minute)
}

func checkRestartWithOldDisk(t *testing.T, kind string, age time.Duration) {
	n := newTestNetwork(t, 8)
	descriptor := newTestSource(n, 2*time.Second, kind).descriptor
	id := n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	old := n.tabs[0].values[id].Record
	n.run(time.Minute)
	startTab := func() (first driver.Value) {
		tab := n.addTab(driver.Options{})
		tab.subscribe(descriptor, driver.SubscribeOptions{Restored: old.Encoded, RestoredAge: age})
		for deadline := n.now + display.CatchUpTimeout; tab.values[id].Record == nil && n.now <= deadline; {
			n.run(time.Millisecond)
		}
		return tab.values[id]
	}
	expected := n.tabs[0].values[id].Record.Version
	if first := startTab(); first.Record == nil || first.Record.Version < expected {
		t.Errorf("the first value is %+v, expected at least version %d", first.Record, expected)
	}
	n.isTrackerDown = true
	if first := startTab(); first.Record != nil || first.Status == driver.StatusLive {
		t.Errorf("the first value of an offline tab is %+v, expected none", first)
	}
}

func TestUnversionedContentNeverGoesBackwardBehindCaches(t *testing.T) {
	for name, drawAge := range map[string]func(n *testNetwork) time.Duration{
		"up to 3 s old": func(n *testNetwork) time.Duration { return time.Duration(n.random.Int64N(int64(3 * time.Second))) },
		"two edges": func(n *testNetwork) time.Duration {
			return (n.now + time.Duration(n.random.IntN(2))*30*time.Second) % time.Minute
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 12)
			n.run(time.Minute)
			descriptor := &Descriptor{Source: "s", Contract: Contract{Timing: record.TimingSampled, Period: time.Second, IsUnversioned: true}}
			n.respond = func(*Descriptor) driver.FetchResult {
				age := drawAge(n)
				return driver.FetchResult{Content: fmt.Append(nil, (n.now - age).Milliseconds()), Age: age.Truncate(time.Second), HasAge: true}
			}
			id, shown := n.subscribeAll(descriptor), make([]int, len(n.tabs))
			for end := n.now + 5*time.Minute; n.now < end; n.run(sampleInterval) {
				for index, tab := range n.tabs {
					if current := tab.values[id].Record; current != nil {
						generatedAt, _ := strconv.Atoi(string(current.Content))
						if generatedAt < shown[index] {
							t.Fatalf("tab %d shows content %d after %d", index, generatedAt, shown[index])
						}
						shown[index] = generatedAt
					}
				}
			}
			if age := n.now - time.Duration(slices.Min(shown))*time.Millisecond; age > time.Minute {
				t.Errorf("the content is %v old, expected at most 1m", age)
			}
		})
	}
}

func TestContentThatDiffersInEachResponseAffectsNoOtherFeed(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 20)
	noisy, clean := &Descriptor{Source: "noisy", Provider: "a"}, newTestDescriptor("eth")
	clean.PublicKey = nil
	requestCounts := map[uint64]int{}
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		if descriptor.Source != noisy.Source {
			return n.buildResponse(descriptor)
		}
		version := uint64(min(n.now, 2*time.Minute) / (12 * time.Second))
		requestCounts[version]++
		return driver.FetchResult{Version: version, Content: fmt.Append(nil, n.now)}
	}
	n.subscribeAll(noisy)
	id := n.subscribeAll(clean)
	n.run(10 * time.Second)
	if live := n.requireNoOutdatedLiveValue(id, 5*time.Minute, getPeriodEnd(clean)); live < 0.999 {
		t.Errorf("the other feed was live for %.1f%% of the time, expected 99.9%%", 100*live)
	}
	for version, count := range requestCounts {
		if count > 8 {
			t.Errorf("version %d was requested %d times, expected at most 8", version, count)
		}
	}
}

func TestFeedThatIsNeverLiveFollowsARestartAtOneRequestPerVersion(t *testing.T) {
	for _, kind := range []string{"signed", "times"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 8)
			s := newTestSource(n, 2*time.Second, kind)
			n.respond = func(*Descriptor) driver.FetchResult {
				result := s.build()
				if result.Date = testEpoch + (n.now + 20*time.Second).Milliseconds(); kind == "times" {
					result.AsOf = 0
				}
				return result
			}
			id := n.subscribeAll(s.descriptor)
			n.run(time.Minute)
			if requestCount := len(n.requestTimes); requestCount > 39 {
				t.Errorf("30 versions took %d requests, expected at most 39", requestCount)
			}
			s.shift -= s.getVersion()
			n.run(recoveryLimit)
			for _, tab := range n.tabs {
				if value := tab.values[id]; value.Epoch != 1 || value.Record.Version > s.getVersion() || value.Record.Version+1 < s.getVersion() {
					t.Errorf("tab %d shows version %d of epoch %d, expected %d of epoch 1", tab.index, value.Record.Version, value.Epoch, s.getVersion())
				}
			}
		})
	}
}

// Only the other side of a partition saw a withdrawn version, so its epoch is higher. Its last record is one version behind, and still has a lease.
func TestOlderRecordOfAHigherOrderIsNotDisplayed(t *testing.T) {
	const period = 3 * time.Second
	for name, test := range map[string]struct {
		kind            string
		versionIncrease uint64
		leaseExcess     time.Duration
		epoch           uint64
	}{
		"previous version":                        {"times", 0, 0, 1},
		"previous version without times":          {"no times", 0, 0, 1},
		"previous version from a lagging replica": {"times", 0, 10 * time.Second, 1},
		"withdrawn version":                       {"times", 1e9, 0, 1},
		"withdrawn version of the same epoch":     {"times", 1e9, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 8)
			s := newTestSource(n, period, test.kind)
			id := n.subscribeAll(s.descriptor)
			n.run(time.Minute - n.now%period + period/2)
			result := n.buildEarlier(period, s.build)
			older := &Record{
				Epoch: test.epoch, Version: result.Version + test.versionIncrease, PublishedAt: result.PublishedAt,
				HasContent: true, Content: result.Content, Hash: sha256.Sum256(result.Content),
			}
			signer := n.tabs[0].peer
			signer.feeds.SignRecord(signer.feeds.Get(id), older)
			for _, tab := range n.tabs {
				p, f := tab.peer, fetch.FeedOf(tab.peer.feeds.Get(id))
				tab.call(func(now Time) {
					p.HandleTimer(now)
					received := feed.Notice{CheckedAt: p.env.Now - period, LeaseAt: p.env.Now - period/2 + test.leaseExcess, DueAt: p.env.Now}
					p.delivery.AcceptUpdate(f.AsDelivery(), p.feeds.VerifyRecord(f.AsFeed(), older.Encode(), signer.env.ID), received, nil, driver.OriginPeer, p.env.Now)
				})
				if status, _ := p.display.EvaluateLease(f.AsDisplay()); status != driver.StatusLive || f.Record.Compare(older) != 0 {
					t.Fatalf("tab %d has the record %+v as %v, expected %+v as live", tab.index, f.Record.GetPosition(), status, older.GetPosition())
				}
				if value := tab.values[id]; value.Record.Version != s.getVersion() {
					t.Fatalf("tab %d shows version %d as %v, expected version %d", tab.index, value.Record.Version, value.Status, s.getVersion())
				}
			}
			s.requireRecovery(recoveryLimit)
			for _, tab := range n.tabs {
				if epoch := tab.values[id].Epoch; epoch != 0 {
					t.Errorf("tab %d shows epoch %d, expected 0", tab.index, epoch)
				}
			}
		})
	}
}

func TestRestartIsFollowedDespiteOneLaggingResponse(t *testing.T) {
	for _, kind := range []string{"signed", "times", "no times"} {
		for _, tabCount := range []int{1, 8} {
			for laggingIndex := 1; laggingIndex <= 3; laggingIndex++ {
				t.Run(fmt.Sprint(kind, "/", tabCount, " tabs/response ", laggingIndex), func(t *testing.T) {
					t.Parallel()
					n := newTestNetwork(t, tabCount)
					s := newTestSource(n, 3*time.Second, kind)
					n.subscribeAll(s.descriptor)
					n.run(time.Minute - n.now%(3*time.Second) + 2*time.Second)
					last, firstIndex := s.build(), len(n.requestTimes)
					s.shift -= s.getVersion()
					n.respond = func(*Descriptor) driver.FetchResult {
						if len(n.requestTimes)-1 == firstIndex+laggingIndex {
							return last
						}
						return s.build()
					}
					s.requireRecovery(recoveryLimit)
				})
			}
		}
	}
}

// The provider stops at the first version of a restarted sequence, which is accepted only if it has a publish time.
func TestHeldVersionIsRequestedAtMost8Times(t *testing.T) {
	for _, kind := range []string{"times", "no times"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 8)
			s := newTestSource(n, 3*time.Second, kind)
			n.subscribeAll(s.descriptor)
			n.run(time.Minute - n.now%(3*time.Second))
			s.shift -= 500
			stopped, previousCount := s.build(), len(n.requestTimes)
			n.respond = func(*Descriptor) driver.FetchResult { return stopped }
			n.run(10 * time.Minute)
			if count := len(n.requestTimes) - previousCount; count < 4 || count > 8 {
				t.Errorf("the version was requested %d times, expected 4 to 8", count)
			}
		})
	}
}

// Each split leaves the feed's ledger in debt, and its numbering restarts every 75 s.
func TestRestartsAreFollowedAfterSplits(t *testing.T) {
	const period, sequenceLength, shareReturnTime = 3 * time.Second, 25, 30 * time.Second
	for _, batchLimit := range []int{0, 6} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint("batch limit ", batchLimit, "/seed ", seed), func(t *testing.T) {
				t.Parallel()
				n := newSeededTestNetwork(t, seed, 20)
				descriptor := &Descriptor{Source: "restarts", Name: "feed", Contract: Contract{Timing: record.TimingDeclared, Period: period}, Batch: record.Batch{Limit: batchLimit}}
				n.allowsNewEpochs, n.respond = true, func(*Descriptor) driver.FetchResult {
					count := n.getVersion(descriptor)
					return driver.FetchResult{Version: count%sequenceLength + 1, Content: fmt.Append(nil, count), PublishedAt: testEpoch + n.now.Truncate(period).Milliseconds()}
				}
				n.respondToBatch = func([]driver.FetchItem) driver.FetchResult {
					return driver.FetchResult{Items: []driver.FetchResult{n.respond(nil)}}
				}
				for _, tab := range n.tabs {
					tab.subscribe(descriptor, driver.SubscribeOptions{ResolveItem: func(string) *Descriptor { return descriptor }})
				}
				n.run(2 * time.Minute)
				for range 2 {
					n.partition(func(tab *testTab) int { return driver.CompareBools(tab.index%10 < 3, false) })
					n.run(time.Minute)
					n.isCut = nil
					n.run(shareReturnTime)
				}
				for end := n.now + 3*time.Minute; n.now < end; n.run(time.Second) {
					shown := n.tabs[0].values[descriptor.ComputeID("test")].Record
					if age := n.now - time.Duration(shown.PublishedAt-testEpoch)*time.Millisecond; age > recoveryLimit {
						t.Fatalf("version %d is %v old at %v, expected at most %v", shown.Version, age, n.now, recoveryLimit)
					}
				}
			})
		}
	}
}
