package core

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// The peer has shown the large side's versions, and then restarts on a side that cannot reach the provider.
func TestRestartedPeerOnAnOutdatedSideShowsNoEarlierVersion(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		for _, kind := range []string{"signed", "no times"} {
			t.Run(disk+"/"+kind, func(t *testing.T) {
				t.Parallel()
				n := newTestNetwork(t, 20)
				s := newTestSource(n, 2*time.Second, kind)
				id := n.subscribeAll(s.descriptor)
				n.run(20 * time.Second)
				var options driver.SubscribeOptions
				if disk == "old" {
					options = driver.SubscribeOptions{Restored: n.tabs[0].values[id].Record.Encoded, RestoredAge: time.Minute}
				}
				isOnSmallSide := func(tab *testTab) bool { return tab.index%10 < 3 }
				n.partition(func(tab *testTab) int { return driver.CompareBools(isOnSmallSide(tab), false) })
				failRequest := func(driver.FetchResult) (driver.FetchResult, time.Duration) {
					return driver.FetchResult{Outcome: driver.OutcomeFailed}, 0
				}
				for _, tab := range n.tabs {
					if isOnSmallSide(tab) {
						tab.alterResponse = failRequest
					}
				}
				n.run(20 * time.Second)
				shownVersion, restarted := n.tabs[5].values[id].Record.Version, n.addTab(driver.Options{})
				restarted.alterResponse = failRequest
				restarted.subscribe(s.descriptor, options)
				for end := n.now + 2*time.Minute; n.now < end && restarted.values[id].Record == nil; n.run(sampleInterval) {
					if end-n.now < time.Minute {
						n.isCut = nil
					}
				}
				if first := restarted.values[id]; first.Record == nil || first.Record.Version < shownVersion {
					t.Errorf("the first value is %+v, expected at least version %d", first.Record, shownVersion)
				}
			})
		}
	}
}

func TestOutdatedValueIsShownIfNoPeerFetches(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 6)
	descriptor := newTestDescriptor("eth")
	id := n.tabs[0].subscribe(descriptor, driver.SubscribeOptions{})
	n.run(10 * time.Second)
	old := n.tabs[0].values[id].Record
	n.tabs[0].call(func(now Time) { n.tabs[0].peer.Unsubscribe(now, id) })
	n.run(time.Minute)
	tab := n.addTab(driver.Options{IsReceiveOnly: true})
	tab.subscribe(descriptor, driver.SubscribeOptions{Restored: old.Encoded, RestoredAge: time.Minute})
	if n.run(display.CatchUpTimeout + 10*time.Second); tab.values[id].Record == nil || tab.values[id].Status == driver.StatusLive {
		t.Errorf("the tab shows %+v, expected a stale value", tab.values[id])
	}
}

func TestReplayDoesNotReplaceARestoredSignedRecord(t *testing.T) {
	for name, test := range map[string]struct {
		restoredAt, replayedAt int64
		firstReplayedVersion   uint64
	}{
		"without times":                {0, 0, 3200},
		"higher version of an old run": {testEpoch, testEpoch - 3_600_000, 9000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 0)
			descriptor, tab := newTestDescriptor("eth"), n.addTab(driver.Options{IsReceiveOnly: true})
			encodeSigned := func(version uint64, publishedAt int64) []byte {
				signed := Record{Version: version, PublishedAt: publishedAt, HasContent: true, Content: fmt.Append(nil, version)}
				signed.Hash = sha256.Sum256(signed.Content)
				signed.Signature = ed25519.Sign(testProviderKey, record.AppendStatement(nil, descriptor.Source, descriptor.Name, version, signed.Hash, publishedAt, 0, 0))
				return signed.Encode()
			}
			id := tab.subscribe(descriptor, driver.SubscribeOptions{Restored: encodeSigned(5000, test.restoredAt)})
			for index := range uint64(15) {
				n.run(2 * time.Second)
				tab.call(func(now Time) {
					p, f := tab.peer, fetch.FeedOf(tab.peer.feeds.Get(id))
					p.HandleTimer(now)
					replayed := p.feeds.VerifyRecord(f.AsFeed(), encodeSigned(test.firstReplayedVersion+index, test.replayedAt), p.env.ID)
					p.delivery.AcceptUpdate(f.AsDelivery(), replayed, feed.Notice{CheckedAt: p.env.Now, LeaseAt: p.env.Now, DueAt: p.env.Now + 2*time.Second}, nil, driver.OriginPeer, p.env.Now)
				})
			}
			if value := tab.values[id]; value.Record != nil || value.Status == driver.StatusLive {
				t.Errorf("the tab shows %+v, expected no value before the stored version 5000", value)
			}
		})
	}
}

// restartWatchers replaces every tab with one that has its last value, and holds nothing.
func (n *testNetwork) restartWatchers(descriptor *Descriptor) {
	id, stopped := descriptor.ComputeID("test"), n.listRunning()
	for _, tab := range stopped {
		tab.isStopped = true
	}
	for _, tab := range stopped {
		restarted := n.addTab(driver.Options{})
		restarted.values[id] = tab.values[id]
		restarted.subscribe(descriptor, driver.SubscribeOptions{Restored: tab.values[id].Record.Encoded})
		n.run(time.Second)
	}
}

func TestLaggingReplicaStartsNoEpochAfterARestart(t *testing.T) {
	for _, lag := range []time.Duration{30 * time.Second, 3 * time.Minute} {
		t.Run(lag.String(), func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 4)
			s := newTestSource(n, 2*time.Second, "no times")
			id := n.subscribeAll(s.descriptor)
			n.run(4 * time.Minute)
			n.respond = func(*Descriptor) driver.FetchResult { return n.buildEarlier(lag, s.build) }
			n.restartWatchers(s.descriptor)
			n.run(40 * time.Second)
			n.respond = func(*Descriptor) driver.FetchResult { return s.build() }
			s.requireRecovery(2 * time.Minute)
			for _, tab := range n.listRunning() {
				if epoch := tab.values[id].Epoch; epoch != 0 {
					t.Errorf("tab %d shows epoch %d, expected 0", tab.index, epoch)
				}
			}
		})
	}
}

// The content has changed and changed back since the only fetcher last showed it.
func TestReturningContentDoesNotReuseARestoredVersion(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 4)
	descriptor := &Descriptor{Source: "flag", Contract: Contract{Timing: record.TimingSampled, Period: 2 * time.Second, IsUnversioned: true}}
	n.respond = func(*Descriptor) driver.FetchResult { return driver.FetchResult{Content: []byte("a")} }
	buildStored := func(content string, age time.Duration) *Record {
		version := uint64(testEpoch + (n.now - age).Milliseconds())
		return &Record{Version: version, Hash: sha256.Sum256([]byte(content)), HasContent: true, Content: []byte(content), Signer: make([]byte, 32)}
	}
	watcher, between := n.addTab(driver.Options{IsReceiveOnly: true}), buildStored("b", time.Minute)
	id := n.tabs[0].subscribe(descriptor, driver.SubscribeOptions{Restored: buildStored("a", 2*time.Minute).Encode()})
	watcher.subscribe(descriptor, driver.SubscribeOptions{Restored: between.Encode()})
	n.run(15 * time.Second)
	if value := watcher.values[id]; string(value.Record.Content) != "a" || value.Epoch != 0 || value.Record.Version <= between.Version {
		t.Errorf("the watcher shows %q as version %d of epoch %d, expected \"a\" after version %d of epoch 0", value.Record.Content, value.Record.Version, value.Epoch, between.Version)
	}
}

func TestOldDiskFromBeforeARestartedNumberingIsNotShown(t *testing.T) {
	for _, kind := range []string{"signed", "times", "no times"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 6)
			s := newTestSource(n, 2*time.Second, kind)
			id := n.subscribeAll(s.descriptor)
			n.run(20 * time.Second)
			old := n.tabs[0].values[id].Record
			s.shift -= s.getVersion()
			s.requireRecovery(recoveryLimit)
			// The restarted mesh counts its epochs from zero again.
			for _, tab := range n.tabs {
				tab.isStopped = true
			}
			n.grow(4)
			n.subscribeAll(s.descriptor)
			n.run(10 * time.Second)
			tab := n.addTab(driver.Options{})
			tab.subscribe(s.descriptor, driver.SubscribeOptions{Restored: old.Encoded, RestoredAge: time.Minute})
			for end := n.now + time.Minute; n.now < end && tab.values[id].Record == nil; {
				n.run(time.Millisecond)
			}
			if first := tab.values[id]; first.Record == nil || first.Record.Version > s.getVersion() || first.Epoch != 1 {
				t.Errorf("the first value is %+v, expected version %d of epoch 1", first, s.getVersion())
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
				n := newTestNetwork(t, 3)
				s, tab := newOrderedSource(n, Contract{HasReorgs: true}, 0), n.addTab(driver.Options{IsReceiveOnly: true})
				n.run(5 * time.Second)
				buildFork := func(content string, revision uint64, age time.Duration) []byte {
					fork := &Record{Version: 100, Revision: revision, HasContent: true, Content: []byte(content), Hash: sha256.Sum256([]byte(content))}
					*map[string]*int64{"publishedAt": &fork.PublishedAt, "asOf": &fork.AsOf}[field] = testEpoch + (n.now - age).Milliseconds()
					tab.peer.feeds.SignRecord(newTestFeed(func(f *fetch.Feed) { f.ID = s.id }).AsFeed(), fork)
					return fork.Encode()
				}
				deliver := func(encoded []byte) {
					tab.call(func(now Time) {
						p, f := tab.peer, fetch.FeedOf(tab.peer.feeds.Get(s.id))
						p.HandleTimer(now)
						p.delivery.AcceptUpdate(f.AsDelivery(), p.feeds.VerifyRecord(f.AsFeed(), encoded, p.env.ID), feed.Notice{CheckedAt: p.env.Now, LeaseAt: p.env.Now, DueAt: p.env.Now + 2*time.Second}, nil, driver.OriginPeer, p.env.Now)
					})
				}
				if replacement := buildFork("replacement", 1, 0); isRestored {
					tab.subscribe(s.descriptor, driver.SubscribeOptions{Restored: replacement})
				} else {
					tab.subscribe(s.descriptor, driver.SubscribeOptions{})
					deliver(replacement)
				}
				n.run(time.Second)
				deliver(buildFork("withdrawn", 2, 3*time.Second))
				if value := tab.getValueOrFloor(s.id); string(value.Record.Content) != "replacement" {
					t.Errorf("the tab shows %q, expected the replacement", value.Record.Content)
				}
			})
		}
	}
}

// The only fetcher's clock is slow, and no holder has the watcher's last version.
func TestSlowClockOfTheFirstFetcherStartsNoEpoch(t *testing.T) {
	for _, lag := range []time.Duration{30 * time.Second, time.Hour} {
		runWithAndWithoutBatches(t, lag.String(), func(t *testing.T, batchLimit int) {
			n := newTestNetwork(t, 5)
			s, fetcher := newOrderedSource(n, Contract{IsUnversioned: true}, batchLimit), n.tabs[0]
			fetcher.peer.env.Options.WallClock = fetcher.peer.env.Options.WallClock.Add(-lag)
			stored := Record{Version: uint64(testEpoch + n.now.Milliseconds()), Hash: sha256.Sum256([]byte("0")), HasContent: true, Content: []byte("0"), Signer: make([]byte, 32)}
			s.subscribe(n.tabs[:1])
			n.run(5 * time.Second)
			watcher := n.addTab(driver.Options{IsReceiveOnly: true})
			watcher.subscribe(s.descriptor, driver.SubscribeOptions{Restored: stored.Encode(), ResolveItem: func(string) *Descriptor { return s.descriptor }})
			s.requireAscendingRanks(make([]int, len(n.tabs)), 20*time.Second)
			value := watcher.values[s.id]
			if age := n.now.Milliseconds() - int64(parseRank(value.Record)); value.Epoch != 0 || value.Status != driver.StatusLive || age > 3000 {
				t.Errorf("the watcher shows content of %d ms ago as %v in epoch %d, expected a current live one in epoch 0", age, value.Status, value.Epoch)
			}
		})
	}
}
