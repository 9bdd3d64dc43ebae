package display_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// respondOnce makes the next response that of a provider whose versions and clock are ahead.
func respondOnce(s *coretest.Source, versionShift uint64, timeShift time.Duration) {
	n := s.Network
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		n.Respond = func(*core.Descriptor) driver.FetchResult { return s.Build() }
		s.Shift += versionShift
		defer func() { s.Shift -= versionShift }()
		return buildEarlier(n, -timeShift, s.Build)
	}
}

func TestFeedIsLiveAgainAfterAWrongVersion(t *testing.T) {
	faults := map[string]func(s *coretest.Source){
		"huge version": func(s *coretest.Source) { respondOnce(s, 9e12, 0) },
		"hour ahead":   func(s *coretest.Source) { respondOnce(s, 0, time.Hour) },
		"restart":      func(s *coretest.Source) { s.Shift -= s.GetVersion() },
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
							n := coretest.NewNetwork(t, tabCount)
							s := coretest.NewSource(n, period, kind)
							if isFirst {
								addFault(s)
							}
							id := n.SubscribeAll(s.Descriptor)
							if !isFirst {
								n.Run(time.Minute)
								addFault(s)
							}
							for count := len(n.RequestTimes); len(n.RequestTimes) == count; {
								n.Run(coretest.SampleInterval)
							}
							n.Run(time.Second)
							s.RequireRecovery(coretest.RecoveryLimit - time.Second)
							if epoch := n.Tabs[0].Values[id].Epoch; !isFirst && (epoch == 1) != (name == "restart") {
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
			n := coretest.NewNetwork(t, 8)
			s := coretest.NewSource(n, 2*time.Second, kind)
			n.AllowsNewEpochs = false
			n.SubscribeAll(s.Descriptor)
			n.Run(2 * time.Minute)
			n.Respond = func(*core.Descriptor) driver.FetchResult { return buildEarlier(n, time.Minute, s.Build) }
			n.Run(35 * time.Second)
			n.Respond = func(*core.Descriptor) driver.FetchResult { return s.Build() }
			s.RequireRecovery(2 * time.Minute)
		})
	}
}

func TestGetFindsTheVersionOfTheLatestEpoch(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 12)
	s := coretest.NewSource(n, 2*time.Second, "times")
	n.SubscribeAll(s.Descriptor)
	n.Run(time.Minute)
	s.Shift -= 20
	n.ContentBytes++
	s.RequireRecovery(coretest.RecoveryLimit)
	n.RequireGet(n.Tabs[5], s.Descriptor, s.GetVersion()-2, 3*time.Second)
}

// encodeForeignRecord returns a record as an earlier release stored it, with a signature that is not valid for any current feed.
func encodeForeignRecord(version uint64, publishedAt int64) []byte {
	stored := core.Record{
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
					n := coretest.NewNetwork(t, tabCount)
					s := coretest.NewSource(n, 2*time.Second, kind)
					n.SubscribeAll(s.Descriptor)
					n.Run(10 * time.Second)
					tab := n.AddTab(driver.Options{})
					id := tab.Subscribe(s.Descriptor, driver.SubscribeOptions{Restored: encodeForeignRecord(version, s.Build().PublishedAt), RestoredEpoch: 3})
					if value := tab.Values[id]; value.Record != nil || value.Status == driver.StatusLive {
						t.Fatalf("the value before any response is %+v, expected none", value)
					}
					s.RequireRecovery(coretest.RecoveryLimit)
					if epoch := tab.Values[id].Epoch; epoch != 4 {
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
		n := coretest.NewSeededNetwork(t, seed, 8)
		s := coretest.NewSource(n, 12*time.Second, "no times")
		id := n.SubscribeAll(s.Descriptor)
		n.Run(time.Minute)
		s.Shift -= 500
		n.Run(90 * time.Second)
		getReplacedAt := func(version uint64) core.Time { return getPeriodEnd(s.Descriptor)(version - s.Shift) }
		if live := requireNoOutdatedLiveValue(n, id, time.Minute, getReplacedAt); live < 0.95 {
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
			n := coretest.NewNetwork(t, 8)
			s := coretest.NewSource(n, period, test.kind)
			id := n.SubscribeAll(s.Descriptor)
			n.Run(time.Minute)
			s.Shift -= 500 * test.meshEpoch
			tab := n.AddTab(driver.Options{IsReceiveOnly: true})
			n.Run(2*time.Minute - n.Now%period - time.Second)
			// Until two requests have come just too early, a lease without times may end right after the next result is due.
			watcher := n.Tabs[0].Peer
			for end := n.Now + 5*time.Minute; n.Now < end && watcher.Feeds.Get(id).Notice.LeaseAt < watcher.Env.Now-time.Second; {
				n.Run(period)
			}
			for _, other := range n.Tabs {
				other.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) { return result, 5 * time.Second }
			}
			n.Run(1200 * time.Millisecond)
			s.Shift -= test.versionDecrease
			result := s.Build()
			restored := core.Record{
				Epoch: test.localEpoch, Version: result.Version, PublishedAt: result.PublishedAt, Signature: result.Signature,
				HasContent: true, Content: result.Content, Hash: sha256.Sum256(result.Content),
			}
			if test.kind != "signed" {
				restored.Signer = make([]byte, 32)
			}
			tab.Subscribe(s.Descriptor, driver.SubscribeOptions{Restored: restored.Encode()})
			n.Run(time.Second)
			f := fetch.FeedOf(tab.Peer.Feeds.Get(id))
			if status, _ := tab.Peer.Display.EvaluateLease(f.AsDisplay()); status != driver.StatusLive || f.Record.Epoch != test.meshEpoch || f.Record.Hash == restored.Hash {
				t.Fatalf("the mesh's record is %v, expected an older live one of epoch %d", status, test.meshEpoch)
			}
			if value := tab.Values[id]; value.Record != nil || value.Status == driver.StatusLive {
				t.Errorf("the tab shows %+v, expected no value before the stored version %d", value, restored.Version)
			}
			for _, other := range n.Tabs {
				other.AlterResponse = nil
			}
			s.RequireRecovery(2 * coretest.RecoveryLimit)
		})
	}
}

func TestOldDiskIsNeverShown(t *testing.T) {
	t.Parallel()
	checkRestartWithOldDisk(t, "signed", 0)
	checkRestartWithOldDisk(t, "no times", time.Minute)
}

func checkRestartWithOldDisk(t *testing.T, kind string, age time.Duration) {
	n := coretest.NewNetwork(t, 8)
	descriptor := coretest.NewSource(n, 2*time.Second, kind).Descriptor
	id := n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	old := n.Tabs[0].Values[id].Record
	n.Run(time.Minute)
	startTab := func() (first driver.Value) {
		tab := n.AddTab(driver.Options{})
		tab.Subscribe(descriptor, driver.SubscribeOptions{Restored: old.Encoded, RestoredAge: age})
		for deadline := n.Now + display.CatchUpTimeout; tab.Values[id].Record == nil && n.Now <= deadline; {
			n.Run(time.Millisecond)
		}
		return tab.Values[id]
	}
	expected := n.Tabs[0].Values[id].Record.Version
	if first := startTab(); first.Record == nil || first.Record.Version < expected {
		t.Errorf("the first value is %+v, expected at least version %d", first.Record, expected)
	}
	n.IsTrackerDown = true
	if first := startTab(); first.Record != nil || first.Status == driver.StatusLive {
		t.Errorf("the first value of an offline tab is %+v, expected none", first)
	}
}

func TestUnversionedContentNeverGoesBackwardBehindCaches(t *testing.T) {
	for name, drawAge := range map[string]func(n *coretest.Network) time.Duration{
		"up to 3 s old": func(n *coretest.Network) time.Duration { return time.Duration(n.Random.Int64N(int64(3 * time.Second))) },
		"two edges": func(n *coretest.Network) time.Duration {
			return (n.Now + time.Duration(n.Random.IntN(2))*30*time.Second) % time.Minute
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := coretest.NewNetwork(t, 12)
			n.Run(time.Minute)
			descriptor := &core.Descriptor{Source: "s", Contract: core.Contract{Timing: record.TimingSampled, Period: time.Second, IsUnversioned: true}}
			n.Respond = func(*core.Descriptor) driver.FetchResult {
				age := drawAge(n)
				return driver.FetchResult{Content: fmt.Append(nil, (n.Now - age).Milliseconds()), Age: age.Truncate(time.Second), HasAge: true}
			}
			id, shown := n.SubscribeAll(descriptor), make([]int, len(n.Tabs))
			for end := n.Now + 5*time.Minute; n.Now < end; n.Run(coretest.SampleInterval) {
				for index, tab := range n.Tabs {
					if current := tab.Values[id].Record; current != nil {
						generatedAt, _ := strconv.Atoi(string(current.Content))
						if generatedAt < shown[index] {
							t.Fatalf("tab %d shows content %d after %d", index, generatedAt, shown[index])
						}
						shown[index] = generatedAt
					}
				}
			}
			if age := n.Now - time.Duration(slices.Min(shown))*time.Millisecond; age > time.Minute {
				t.Errorf("the content is %v old, expected at most 1m", age)
			}
		})
	}
}

func TestContentThatDiffersInEachResponseAffectsNoOtherFeed(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 20)
	noisy, clean := &core.Descriptor{Source: "noisy", Provider: "a"}, coretest.NewDescriptor("eth")
	clean.PublicKey = nil
	requestCounts := map[uint64]int{}
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		if descriptor.Source != noisy.Source {
			return n.BuildResponse(descriptor)
		}
		version := uint64(min(n.Now, 2*time.Minute) / (12 * time.Second))
		requestCounts[version]++
		return driver.FetchResult{Version: version, Content: fmt.Append(nil, n.Now)}
	}
	n.SubscribeAll(noisy)
	id := n.SubscribeAll(clean)
	n.Run(10 * time.Second)
	if live := requireNoOutdatedLiveValue(n, id, 5*time.Minute, getPeriodEnd(clean)); live < 0.999 {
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
			n := coretest.NewNetwork(t, 8)
			s := coretest.NewSource(n, 2*time.Second, kind)
			n.Respond = func(*core.Descriptor) driver.FetchResult {
				result := s.Build()
				if result.Date = coretest.Epoch + (n.Now + 20*time.Second).Milliseconds(); kind == "times" {
					result.AsOf = 0
				}
				return result
			}
			id := n.SubscribeAll(s.Descriptor)
			n.Run(time.Minute)
			if requestCount := len(n.RequestTimes); requestCount > 39 {
				t.Errorf("30 versions took %d requests, expected at most 39", requestCount)
			}
			s.Shift -= s.GetVersion()
			n.Run(coretest.RecoveryLimit)
			for _, tab := range n.Tabs {
				if value := tab.Values[id]; value.Epoch != 1 || value.Record.Version > s.GetVersion() || value.Record.Version+1 < s.GetVersion() {
					t.Errorf("tab %d shows version %d of epoch %d, expected %d of epoch 1", tab.Index, value.Record.Version, value.Epoch, s.GetVersion())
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
			n := coretest.NewNetwork(t, 8)
			s := coretest.NewSource(n, period, test.kind)
			id := n.SubscribeAll(s.Descriptor)
			n.Run(time.Minute - n.Now%period + period/2)
			result := buildEarlier(n, period, s.Build)
			older := &core.Record{
				Epoch: test.epoch, Version: result.Version + test.versionIncrease, PublishedAt: result.PublishedAt,
				HasContent: true, Content: result.Content, Hash: sha256.Sum256(result.Content),
			}
			signer := n.Tabs[0].Peer
			signer.Feeds.SignRecord(signer.Feeds.Get(id), older)
			for _, tab := range n.Tabs {
				p, f := tab.Peer, fetch.FeedOf(tab.Peer.Feeds.Get(id))
				tab.Call(func(now core.Time) {
					p.HandleTimer(now)
					received := feed.Notice{CheckedAt: p.Env.Now - period, LeaseAt: p.Env.Now - period/2 + test.leaseExcess, DueAt: p.Env.Now}
					p.Delivery.AcceptUpdate(f.AsDelivery(), p.Feeds.VerifyRecord(f.AsFeed(), older.Encode(), signer.Env.ID), received, nil, driver.OriginPeer, p.Env.Now)
				})
				if status, _ := p.Display.EvaluateLease(f.AsDisplay()); status != driver.StatusLive || f.Record.Compare(older) != 0 {
					t.Fatalf("tab %d has the record %+v as %v, expected %+v as live", tab.Index, f.Record.GetPosition(), status, older.GetPosition())
				}
				if value := tab.Values[id]; value.Record.Version != s.GetVersion() {
					t.Fatalf("tab %d shows version %d as %v, expected version %d", tab.Index, value.Record.Version, value.Status, s.GetVersion())
				}
			}
			s.RequireRecovery(coretest.RecoveryLimit)
			for _, tab := range n.Tabs {
				if epoch := tab.Values[id].Epoch; epoch != 0 {
					t.Errorf("tab %d shows epoch %d, expected 0", tab.Index, epoch)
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
					n := coretest.NewNetwork(t, tabCount)
					s := coretest.NewSource(n, 3*time.Second, kind)
					n.SubscribeAll(s.Descriptor)
					n.Run(time.Minute - n.Now%(3*time.Second) + 2*time.Second)
					last, firstIndex := s.Build(), len(n.RequestTimes)
					s.Shift -= s.GetVersion()
					n.Respond = func(*core.Descriptor) driver.FetchResult {
						if len(n.RequestTimes)-1 == firstIndex+laggingIndex {
							return last
						}
						return s.Build()
					}
					s.RequireRecovery(coretest.RecoveryLimit)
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
			n := coretest.NewNetwork(t, 8)
			s := coretest.NewSource(n, 3*time.Second, kind)
			n.SubscribeAll(s.Descriptor)
			n.Run(time.Minute - n.Now%(3*time.Second))
			s.Shift -= 500
			stopped, previousCount := s.Build(), len(n.RequestTimes)
			n.Respond = func(*core.Descriptor) driver.FetchResult { return stopped }
			n.Run(10 * time.Minute)
			if count := len(n.RequestTimes) - previousCount; count < 4 || count > 8 {
				t.Errorf("the version was requested %d times, expected 4 to 8", count)
			}
		})
	}
}

// Each split leaves the feed's ledger in deficit, and its numbering restarts every 75 s.
func TestRestartsAreFollowedAfterSplits(t *testing.T) {
	const period, sequenceLength, shareReturnTime = 3 * time.Second, 25, 30 * time.Second
	for _, batchLimit := range []int{0, 6} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint("batch limit ", batchLimit, "/seed ", seed), func(t *testing.T) {
				t.Parallel()
				n := coretest.NewSeededNetwork(t, seed, 20)
				descriptor := &core.Descriptor{Source: "restarts", Name: "feed", Contract: core.Contract{Timing: record.TimingDeclared, Period: period}, Batch: record.Batch{Limit: batchLimit}}
				n.AllowsNewEpochs, n.Respond = true, func(*core.Descriptor) driver.FetchResult {
					count := n.GetVersion(descriptor)
					return driver.FetchResult{Version: count%sequenceLength + 1, Content: fmt.Append(nil, count), PublishedAt: coretest.Epoch + n.Now.Truncate(period).Milliseconds()}
				}
				n.RespondToBatch = func([]driver.FetchItem) driver.FetchResult {
					return driver.FetchResult{Items: []driver.FetchResult{n.Respond(nil)}}
				}
				for _, tab := range n.Tabs {
					tab.Subscribe(descriptor, driver.SubscribeOptions{ResolveItem: func(string) *core.Descriptor { return descriptor }})
				}
				n.Run(2 * time.Minute)
				for range 2 {
					n.Partition(func(tab *coretest.Tab) int { return driver.CompareBools(tab.Index%10 < 3, false) })
					n.Run(time.Minute)
					n.IsCut = nil
					n.Run(shareReturnTime)
				}
				for end := n.Now + 3*time.Minute; n.Now < end; n.Run(time.Second) {
					shown := n.Tabs[0].Values[descriptor.ComputeID("test")].Record
					if age := n.Now - time.Duration(shown.PublishedAt-coretest.Epoch)*time.Millisecond; age > coretest.RecoveryLimit {
						t.Fatalf("version %d is %v old at %v, expected at most %v", shown.Version, age, n.Now, coretest.RecoveryLimit)
					}
				}
			})
		}
	}
}
