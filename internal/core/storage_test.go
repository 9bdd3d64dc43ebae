package core

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// testDisk is the Storage of one tab and of its successors.
type testDisk struct {
	tab        *testTab
	entries    map[store.Key][]byte
	writeDelay time.Duration
	isBroken   bool
	// pending is the batch that is being written, or nil.
	pending *store.Batch
}

func (d *testDisk) WriteHeld(batch *store.Batch) {
	tab := d.tab
	d.pending = batch
	tab.callAfter(d.writeDelay, func(now Time) {
		d.apply(batch)
		tab.peer.HandleWriteResult(now, !d.isBroken)
	})
}

func (d *testDisk) apply(batch *store.Batch) {
	if d.pending = nil; d.isBroken {
		return
	}
	for _, key := range batch.Deletes {
		delete(d.entries, key)
	}
	for _, entry := range batch.Puts {
		d.entries[entry.Key] = entry.Value
	}
}

// closeTab ends the disk's tab cleanly, which waits for the write in progress.
func (d *testDisk) closeTab() {
	if d.tab.call(d.tab.peer.Close); !d.tab.isStopped && d.pending != nil {
		d.apply(d.pending)
	}
	d.tab.isStopped = true
}

func (d *testDisk) hasVersion(descriptor *Descriptor, version uint64) bool {
	content := d.tab.network.signResponse(descriptor, version, 0).Content
	return slices.ContainsFunc(slices.Collect(maps.Values(d.entries)), func(value []byte) bool { return bytes.HasSuffix(value, content) })
}

// start opens a new tab with the disk.
func (d *testDisk) start(n *testNetwork, options driver.Options) {
	options.Storage, d.pending = d, nil
	d.tab = n.addTab(options)
	var entries []store.Entry
	for _, key := range slices.SortedFunc(maps.Keys(d.entries), func(a, b store.Key) int { return bytes.Compare(a[:], b[:]) }) {
		entries = append(entries, store.Entry{Key: key, Value: d.entries[key]})
	}
	d.tab.call(func(now Time) { d.tab.peer.RestoreHeld(now, entries) })
}

func getDisk(tab *testTab) *testDisk { return tab.peer.env.Options.Storage.(*testDisk) }

// newDiskNetwork returns tabs with disks that have watched one feed for 20 s.
func newDiskNetwork(t *testing.T, seed uint64, tabCount int) (*testNetwork, *Descriptor, FeedID) {
	n := newSeededTestNetwork(t, seed, 0)
	for range tabCount {
		(&testDisk{entries: map[store.Key][]byte{}, writeDelay: 20 * time.Millisecond}).start(n, driver.Options{})
		n.run(time.Second)
	}
	n.run(15 * time.Second)
	descriptor := newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(20 * time.Second)
	return n, descriptor, id
}

// listSaved returns the first EventSaved of each version, in the order of the versions.
func (n *testNetwork) listSaved() []driver.Event {
	saved := map[uint64]driver.Event{}
	for _, tab := range n.tabs {
		for _, event := range tab.events {
			if event.Kind == driver.EventSaved && saved[event.Version].Kind != driver.EventSaved {
				saved[event.Version] = event
			}
		}
	}
	var events []driver.Event
	for _, version := range slices.Sorted(maps.Keys(saved)) {
		events = append(events, saved[version])
	}
	return events
}

// startGets asks for every saved version, by hash and by version. The result checks the answers, and must be called 10 s later.
func (n *testNetwork) startGets(requester *testTab, descriptor *Descriptor) (check func()) {
	saved := n.listSaved()
	if len(saved) < 5 {
		n.t.Fatalf("%d versions are saved, expected at least 5", len(saved))
	}
	byVersion, byHash := make([]driver.RequestID, len(saved)), make([]driver.RequestID, len(saved))
	for index, event := range saved {
		byVersion[index], byHash[index] = requester.startGets(descriptor, event.Version, n.signResponse(descriptor, event.Version, 0).Content)
	}
	return func() {
		for index, event := range saved {
			got, found := requester.gets[byHash[index]], requester.listFound(byVersion[index])
			if got == nil || got.Hash != event.Hash || len(found) != 1 || found[0].Hash != event.Hash {
				n.t.Errorf("GetByHash of the saved version %d returned %v by %v, and Get found %d contents", event.Version, got, n.now, len(found))
			}
		}
	}
}

func (n *testNetwork) requireAllSaved(requester *testTab, descriptor *Descriptor) {
	check := n.startGets(requester, descriptor)
	n.run(10 * time.Second)
	check()
}

func (n *testNetwork) runUntil(what string, condition func() bool) {
	n.t.Helper()
	for deadline := n.now + time.Minute; !condition(); n.run(50 * time.Millisecond) {
		if n.now > deadline {
			n.t.Fatalf("timeout waiting until %s", what)
		}
	}
}

func TestSavedVersionsSurviveARollingRestart(t *testing.T) {
	for seed := range uint64(5) {
		n, descriptor, id := newDiskNetwork(t, seed, 6)
		tabs := slices.Clone(n.tabs)
		requester := n.addTab(driver.Options{IsReceiveOnly: true})
		n.run(10 * time.Second)
		for _, tab := range tabs {
			tab.isStopped = true
			disk := getDisk(tab)
			disk.start(n, driver.Options{})
			disk.tab.subscribe(descriptor, driver.SubscribeOptions{})
			n.after(10*time.Second, n.startGets(requester, descriptor))
			n.runUntil("the restarted tab is live", func() bool {
				return disk.tab.values[id].Record != nil && disk.tab.values[id].Status == driver.StatusLive
			})
		}
		n.requireAllSaved(requester, descriptor)
	}
}

func TestOneRestartedHolderServesEverySavedVersion(t *testing.T) {
	for name, options := range map[string]driver.Options{"router": {}, "leaf": {IsReceiveOnly: true}} {
		t.Run(name, func(t *testing.T) {
			n, descriptor, id := newDiskNetwork(t, 1, 20)
			closest := n.listClosestTabs(id)
			for _, tab := range n.tabs {
				tab.isStopped = len(getDisk(tab).entries) > 0
			}
			saved := n.listSaved()
			n.run(20 * time.Second)
			disk := getDisk(closest[1])
			disk.start(n, options)
			n.runUntil("the restarted tab has joined", func() bool { return disk.tab.peer.GetStats().IsJoined })
			n.requireAllSaved(closest[len(closest)-1], descriptor)
			// The root has copied the versions, so they outlive this holder too.
			disk.tab.isStopped = true
			n.requireGet(closest[len(closest)-2], descriptor, saved[0].Version, 10*time.Second)
		})
	}
}

func TestRestoredVersionsAreServedButNeverDisplayed(t *testing.T) {
	n, descriptor, id := newDiskNetwork(t, 1, 5)
	tabs := slices.Clone(n.tabs)
	for _, tab := range tabs {
		tab.isStopped = true
	}
	n.run(time.Minute)
	n.respond = func(*Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
	for _, tab := range tabs {
		getDisk(tab).start(n, driver.Options{})
		n.run(time.Second)
	}
	n.addTab(driver.Options{})
	n.subscribeAll(descriptor)
	n.run(20 * time.Second)
	n.requireAllSaved(n.tabs[len(n.tabs)-1], descriptor)
	for _, tab := range n.listRunning() {
		if shown := tab.values[id].Record; shown != nil {
			t.Errorf("tab %d displayed version %d while the current one is %d", tab.index, shown.Version, n.getVersion(descriptor))
		}
	}
	n.respond = n.buildResponse
	n.run(30 * time.Second)
	n.requireLive(n.listRunning(), descriptor)
}

func TestHolderWithAnOldOrEmptyDiskGetsTheMissingVersions(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		n, descriptor, id := newDiskNetwork(t, 1, 3)
		disk := getDisk(n.listRoots(id)[0])
		backup := maps.Clone(disk.entries)
		if n.run(20 * time.Second); isEmpty {
			clear(backup)
		}
		saved := n.listSaved()
		disk.tab.isStopped, disk.entries = true, backup
		disk.start(n, driver.Options{})
		n.run(30 * time.Second)
		for _, event := range saved {
			if !disk.hasVersion(descriptor, event.Version) {
				t.Errorf("empty disk %t: version %d is not on the disk 30 s after the restart", isEmpty, event.Version)
			}
		}
	}
}

func TestSlowDisksDelaySavingButNotDisplay(t *testing.T) {
	n, descriptor, _ := newDiskNetwork(t, 1, 8)
	for _, tab := range n.tabs {
		getDisk(tab).writeDelay = 7 * time.Second
	}
	savedCount := len(n.listSaved())
	for range 300 {
		n.run(100 * time.Millisecond)
		n.requireLive(n.tabs, descriptor)
		saved := n.listSaved()
		last := saved[len(saved)-1]
		for _, holder := range last.Holders {
			if !getDisk(n.findTab(holder)).hasVersion(descriptor, last.Version) {
				t.Fatalf("version %d was reported saved before it was on the disk of %x", last.Version, holder)
			}
		}
	}
	if count := len(n.listSaved()) - savedCount; count < 7 {
		t.Errorf("%d versions were saved in 30 s, expected at least 7", count)
	}
}

func TestSpareTakesThePartOfAHolderWhoseDiskFails(t *testing.T) {
	for _, ranks := range [][]int{{0}, {2}, {0, 1}, {0, 1, 2}, {0, 2, 3}, {1, 2, 3, 4}} {
		n, descriptor, id := newDiskNetwork(t, 1, 12)
		closest := n.listClosestTabs(id)
		for _, rank := range ranks {
			getDisk(closest[rank]).isBroken = true
		}
		first := n.getVersion(descriptor) + 1
		n.run(30 * time.Second)
		saved := slices.DeleteFunc(n.listSaved(), func(event driver.Event) bool { return event.Version < first })
		if len(saved) < int(n.getVersion(descriptor)-first)-1 {
			t.Errorf("broken holders %v: %d versions of %d to %d are saved", ranks, len(saved), first, n.getVersion(descriptor))
		}
		for _, event := range saved {
			if slices.ContainsFunc(event.Holders[:], func(holder PeerID) bool { return getDisk(n.findTab(holder)).isBroken }) {
				t.Errorf("broken holders %v: version %d is saved on one of them", ranks, event.Version)
			}
		}
	}
}

func TestPrivateFeedNeverReachesStorage(t *testing.T) {
	n, descriptor, id := newDiskNetwork(t, 1, 3)
	for _, tab := range n.tabs {
		tab.isStopped = true
	}
	// The application has made the source private since the disk was written.
	disk := getDisk(n.tabs[0])
	expected := maps.Clone(disk.entries)
	disk.start(n, driver.Options{})
	disk.tab.subscribe(descriptor, driver.SubscribeOptions{IsPrivate: true})
	n.run(30 * time.Second)
	if status := disk.tab.values[id].Status; status != driver.StatusLive {
		t.Errorf("the feed is %v, expected live", status)
	}
	delete(expected, fetch.BuildLedgerKey(id))
	if !maps.EqualFunc(disk.entries, expected, bytes.Equal) {
		t.Errorf("the disk has %d entries, expected only the %d public versions from before", len(disk.entries), len(expected))
	}
	// Other peers may still use the source as public.
	n.grow(1)
	n.requireAllSaved(n.listRunning()[1], descriptor)
}

func TestRestoredVersionIsReportedHeldBeforeItIsAcknowledged(t *testing.T) {
	t.Parallel()
	n, _, id := newDiskNetwork(t, 1, 6)
	disk := getDisk(n.tabs[slices.IndexFunc(n.tabs, func(tab *testTab) bool { return fetch.FeedOf(tab.peer.feeds.Get(id)).Holding != nil })])
	disk.tab.isStopped = true
	disk.start(n, driver.Options{})
	f := fetch.FeedOf(disk.tab.peer.feeds.Get(id))
	disk.tab.peer.replication.AcknowledgeStored(f.AsReplication())
	if latest := f.Holding.GetLatest(); !slices.Contains(disk.tab.events, driver.Event{Kind: driver.EventHeld, Feed: id, Version: latest.Version, Hash: latest.Hash}) {
		t.Errorf("got the events %v, expected EventHeld for version %d", disk.tab.events, latest.Version)
	}
}
