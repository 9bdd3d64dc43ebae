package display_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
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

// The peer has shown the large side's versions, and then restarts on a side that cannot reach the provider.
func TestRestartedPeerOnAnOutdatedSideShowsNoEarlierVersion(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		for _, kind := range []string{"signed", "no times"} {
			t.Run(disk+"/"+kind, func(t *testing.T) {
				t.Parallel()
				n := coretest.NewNetwork(t, 20)
				s := coretest.NewSource(n, 2*time.Second, kind)
				id := n.SubscribeAll(s.Descriptor)
				n.Run(20 * time.Second)
				var options driver.SubscribeOptions
				if disk == "old" {
					options = driver.SubscribeOptions{Restored: n.Tabs[0].Values[id].Record.Encoded, RestoredAge: time.Minute}
				}
				isOnSmallSide := func(tab *coretest.Tab) bool { return tab.Index%10 < 3 }
				n.Partition(func(tab *coretest.Tab) int { return driver.CompareBools(isOnSmallSide(tab), false) })
				failRequest := func(driver.FetchResult) (driver.FetchResult, time.Duration) {
					return driver.FetchResult{Outcome: driver.OutcomeFailed}, 0
				}
				for _, tab := range n.Tabs {
					if isOnSmallSide(tab) {
						tab.AlterResponse = failRequest
					}
				}
				n.Run(20 * time.Second)
				shownVersion, restarted := n.Tabs[5].Values[id].Record.Version, n.AddTab(driver.Options{})
				restarted.AlterResponse = failRequest
				restarted.Subscribe(s.Descriptor, options)
				for end := n.Now + 2*time.Minute; n.Now < end && restarted.Values[id].Record == nil; n.Run(coretest.SampleInterval) {
					if end-n.Now < time.Minute {
						n.IsCut = nil
					}
				}
				if first := restarted.Values[id]; first.Record == nil || first.Record.Version < shownVersion {
					t.Errorf("the first value is %+v, expected at least version %d", first.Record, shownVersion)
				}
			})
		}
	}
}

func TestOutdatedValueIsShownIfNoPeerFetches(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 6)
	descriptor := coretest.NewDescriptor("eth")
	id := n.Tabs[0].Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(10 * time.Second)
	old := n.Tabs[0].Values[id].Record
	n.Tabs[0].Call(func(now core.Time) { n.Tabs[0].Peer.Unsubscribe(now, id) })
	n.Run(time.Minute)
	tab := n.AddTab(driver.Options{IsReceiveOnly: true})
	tab.Subscribe(descriptor, driver.SubscribeOptions{Restored: old.Encoded, RestoredAge: time.Minute})
	if n.Run(display.CatchUpTimeout + 10*time.Second); tab.Values[id].Record == nil || tab.Values[id].Status == driver.StatusLive {
		t.Errorf("the tab shows %+v, expected a stale value", tab.Values[id])
	}
}

func TestReplayDoesNotReplaceARestoredSignedRecord(t *testing.T) {
	for name, test := range map[string]struct {
		restoredAt, replayedAt int64
		firstReplayedVersion   uint64
	}{
		"without times":                {0, 0, 3200},
		"higher version of an old run": {coretest.Epoch, coretest.Epoch - 3_600_000, 9000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := coretest.NewNetwork(t, 0)
			descriptor, tab := coretest.NewDescriptor("eth"), n.AddTab(driver.Options{IsReceiveOnly: true})
			encodeSigned := func(version uint64, publishedAt int64) []byte {
				signed := core.Record{Version: version, PublishedAt: publishedAt, HasContent: true, Content: fmt.Append(nil, version)}
				signed.Hash = sha256.Sum256(signed.Content)
				signed.Signature = ed25519.Sign(coretest.ProviderKey, record.AppendStatement(nil, descriptor.Source, descriptor.Name, version, signed.Hash, publishedAt, 0, 0))
				return signed.Encode()
			}
			id := tab.Subscribe(descriptor, driver.SubscribeOptions{Restored: encodeSigned(5000, test.restoredAt)})
			for index := range uint64(15) {
				n.Run(2 * time.Second)
				tab.Call(func(now core.Time) {
					p, f := tab.Peer, fetch.FeedOf(tab.Peer.Feeds.Get(id))
					p.HandleTimer(now)
					replayed := p.Feeds.VerifyRecord(f.AsFeed(), encodeSigned(test.firstReplayedVersion+index, test.replayedAt), p.Env.ID)
					p.Delivery.AcceptUpdate(f.AsDelivery(), replayed, feed.Notice{CheckedAt: p.Env.Now, LeaseAt: p.Env.Now, DueAt: p.Env.Now + 2*time.Second}, nil, driver.OriginPeer, p.Env.Now)
				})
			}
			if value := tab.Values[id]; value.Record != nil || value.Status == driver.StatusLive {
				t.Errorf("the tab shows %+v, expected no value before the stored version 5000", value)
			}
		})
	}
}

// restartWatchers replaces every tab with one that has its last value, and holds nothing.
func restartWatchers(n *coretest.Network, descriptor *core.Descriptor) {
	id, stopped := descriptor.ComputeID("test"), n.ListRunning()
	for _, tab := range stopped {
		tab.IsStopped = true
	}
	for _, tab := range stopped {
		restarted := n.AddTab(driver.Options{})
		restarted.Values[id] = tab.Values[id]
		restarted.Subscribe(descriptor, driver.SubscribeOptions{Restored: tab.Values[id].Record.Encoded})
		n.Run(time.Second)
	}
}

func TestLaggingReplicaStartsNoEpochAfterARestart(t *testing.T) {
	for _, lag := range []time.Duration{30 * time.Second, 3 * time.Minute} {
		t.Run(lag.String(), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewNetwork(t, 4)
			s := coretest.NewSource(n, 2*time.Second, "no times")
			id := n.SubscribeAll(s.Descriptor)
			n.Run(4 * time.Minute)
			n.Respond = func(*core.Descriptor) driver.FetchResult { return buildEarlier(n, lag, s.Build) }
			restartWatchers(n, s.Descriptor)
			n.Run(40 * time.Second)
			n.Respond = func(*core.Descriptor) driver.FetchResult { return s.Build() }
			s.RequireRecovery(2 * time.Minute)
			for _, tab := range n.ListRunning() {
				if epoch := tab.Values[id].Epoch; epoch != 0 {
					t.Errorf("tab %d shows epoch %d, expected 0", tab.Index, epoch)
				}
			}
		})
	}
}

// The content has changed and changed back since the only fetcher last showed it.
func TestReturningContentDoesNotReuseARestoredVersion(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 4)
	descriptor := &core.Descriptor{Source: "flag", Contract: core.Contract{Timing: record.TimingSampled, Period: 2 * time.Second, IsUnversioned: true}}
	n.Respond = func(*core.Descriptor) driver.FetchResult { return driver.FetchResult{Content: []byte("a")} }
	buildStored := func(content string, age time.Duration) *core.Record {
		version := uint64(coretest.Epoch + (n.Now - age).Milliseconds())
		return &core.Record{Version: version, Hash: sha256.Sum256([]byte(content)), HasContent: true, Content: []byte(content), Signer: make([]byte, 32)}
	}
	watcher, between := n.AddTab(driver.Options{IsReceiveOnly: true}), buildStored("b", time.Minute)
	id := n.Tabs[0].Subscribe(descriptor, driver.SubscribeOptions{Restored: buildStored("a", 2*time.Minute).Encode()})
	watcher.Subscribe(descriptor, driver.SubscribeOptions{Restored: between.Encode()})
	n.Run(15 * time.Second)
	if value := watcher.Values[id]; string(value.Record.Content) != "a" || value.Epoch != 0 || value.Record.Version <= between.Version {
		t.Errorf("the watcher shows %q as version %d of epoch %d, expected \"a\" after version %d of epoch 0", value.Record.Content, value.Record.Version, value.Epoch, between.Version)
	}
}

func TestOldDiskFromBeforeARestartedNumberingIsNotShown(t *testing.T) {
	for _, kind := range []string{"signed", "times", "no times"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n := coretest.NewNetwork(t, 6)
			s := coretest.NewSource(n, 2*time.Second, kind)
			id := n.SubscribeAll(s.Descriptor)
			n.Run(20 * time.Second)
			old := n.Tabs[0].Values[id].Record
			s.Shift -= s.GetVersion()
			s.RequireRecovery(coretest.RecoveryLimit)
			// The restarted mesh counts its epochs from zero again.
			for _, tab := range n.Tabs {
				tab.IsStopped = true
			}
			n.Grow(4)
			n.SubscribeAll(s.Descriptor)
			n.Run(10 * time.Second)
			tab := n.AddTab(driver.Options{})
			tab.Subscribe(s.Descriptor, driver.SubscribeOptions{Restored: old.Encoded, RestoredAge: time.Minute})
			for end := n.Now + time.Minute; n.Now < end && tab.Values[id].Record == nil; {
				n.Run(time.Millisecond)
			}
			if first := tab.Values[id]; first.Record == nil || first.Record.Version > s.GetVersion() || first.Epoch != 1 {
				t.Errorf("the first value is %+v, expected version %d of epoch 1", first, s.GetVersion())
			}
		})
	}
}

// A fetcher that has just restarted knows no record, so it dates a lagging replica's fork after the replacement.
func TestLaggingForkWithALaterRequestIsNotDisplayed(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		for _, field := range []string{"publishedAt", "asOf"} {
			t.Run(fmt.Sprint(field, "/restored ", isRestored), func(t *testing.T) {
				t.Parallel()
				n := coretest.NewNetwork(t, 3)
				s, tab := coretest.NewOrderedSource(n, core.Contract{HasReorgs: true}, 0), n.AddTab(driver.Options{IsReceiveOnly: true})
				n.Run(5 * time.Second)
				buildFork := func(content string, revision uint64, age time.Duration) []byte {
					fork := &core.Record{Version: 100, Revision: revision, HasContent: true, Content: []byte(content), Hash: sha256.Sum256([]byte(content))}
					*map[string]*int64{"publishedAt": &fork.PublishedAt, "asOf": &fork.AsOf}[field] = coretest.Epoch + (n.Now - age).Milliseconds()
					tab.Peer.Feeds.SignRecord(coretest.NewFeed(func(f *fetch.Feed) { f.ID = s.ID }).AsFeed(), fork)
					return fork.Encode()
				}
				deliver := func(encoded []byte) {
					tab.Call(func(now core.Time) {
						p, f := tab.Peer, fetch.FeedOf(tab.Peer.Feeds.Get(s.ID))
						p.HandleTimer(now)
						p.Delivery.AcceptUpdate(f.AsDelivery(), p.Feeds.VerifyRecord(f.AsFeed(), encoded, p.Env.ID), feed.Notice{CheckedAt: p.Env.Now, LeaseAt: p.Env.Now, DueAt: p.Env.Now + 2*time.Second}, nil, driver.OriginPeer, p.Env.Now)
					})
				}
				if replacement := buildFork("replacement", 1, 0); isRestored {
					tab.Subscribe(s.Descriptor, driver.SubscribeOptions{Restored: replacement})
				} else {
					tab.Subscribe(s.Descriptor, driver.SubscribeOptions{})
					deliver(replacement)
				}
				n.Run(time.Second)
				deliver(buildFork("withdrawn", 2, 3*time.Second))
				if value := getValueOrFloor(tab, s.ID); string(value.Record.Content) != "replacement" {
					t.Errorf("the tab shows %q, expected the replacement", value.Record.Content)
				}
			})
		}
	}
}

// The only fetcher's clock is slow, and no holder has the watcher's last version.
func TestSlowClockOfTheFirstFetcherStartsNoEpoch(t *testing.T) {
	for _, lag := range []time.Duration{30 * time.Second, time.Hour} {
		coretest.RunWithAndWithoutBatches(t, lag.String(), func(t *testing.T, batchLimit int) {
			n := coretest.NewNetwork(t, 5)
			s, fetcher := coretest.NewOrderedSource(n, core.Contract{IsUnversioned: true}, batchLimit), n.Tabs[0]
			fetcher.Peer.Env.Options.WallClock = fetcher.Peer.Env.Options.WallClock.Add(-lag)
			stored := core.Record{Version: uint64(coretest.Epoch + n.Now.Milliseconds()), Hash: sha256.Sum256([]byte("0")), HasContent: true, Content: []byte("0"), Signer: make([]byte, 32)}
			s.Subscribe(n.Tabs[:1])
			n.Run(5 * time.Second)
			watcher := n.AddTab(driver.Options{IsReceiveOnly: true})
			watcher.Subscribe(s.Descriptor, driver.SubscribeOptions{Restored: stored.Encode(), ResolveItem: func(string) *core.Descriptor { return s.Descriptor }})
			requireAscendingRanks(s, make([]int, len(n.Tabs)), 20*time.Second)
			value := watcher.Values[s.ID]
			if age := n.Now.Milliseconds() - int64(parseRank(value.Record)); value.Epoch != 0 || value.Status != driver.StatusLive || age > 3000 {
				t.Errorf("the watcher shows content of %d ms ago as %v in epoch %d, expected a current live one in epoch 0", age, value.Status, value.Epoch)
			}
		})
	}
}

// The group that names the next request can be a new one, which has not seen the results of the previous group.
func TestDueTimeOfAGroupDoesNotEndTheCatchUp(t *testing.T) {
	t.Parallel()
	n := coretest.NewBatchNetwork(t, 6)
	id := n.Tabs[0].SubscribeItem("coin1", false)
	n.Run(20 * time.Second)
	n.RespondToItem = func(string) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
	n.Run(30 * time.Second)
	tab := n.AddTab(driver.Options{IsReceiveOnly: true})
	tab.SubscribeItem("coin1", false)
	if n.Run(display.CatchUpTimeout - time.Second); tab.Values[id].Record != nil {
		t.Errorf("the tab shows version %d, whose lease ended before its start, expected no value yet", tab.Values[id].Record.Version)
	}
	if n.Run(10 * time.Second); tab.Values[id].Record == nil || tab.Values[id].Status == driver.StatusLive {
		t.Errorf("the tab shows %+v, expected a stale value", tab.Values[id])
	}
}

func TestNewTabShowsAPausedBatchedFeedWithoutWaiting(t *testing.T) {
	t.Parallel()
	n := coretest.NewBatchNetwork(t, 6)
	n.Tabs[0].SubscribeItem("coin1", false)
	id := n.Tabs[0].SubscribeItem("coin2", false)
	n.Run(30 * time.Second)
	n.StopItem("coin2")
	n.Run(3 * time.Minute)
	tab := n.AddTab(driver.Options{IsReceiveOnly: true})
	tab.SubscribeItem("coin2", false)
	n.Run(driver.FreshnessBound)
	if shown, expected := tab.Values[id], n.Tabs[0].Values[id].Record.Version; shown.Record == nil || shown.Record.Version != expected || shown.Status == driver.StatusLive {
		t.Errorf("the tab shows %+v, expected version %d as stale", shown, expected)
	}
}
