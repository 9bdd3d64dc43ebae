package replication_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func hasVersion(d *coretest.Disk, descriptor *core.Descriptor, version uint64) bool {
	content := d.Tab.Network.SignResponse(descriptor, version, 0).Content
	return slices.ContainsFunc(slices.Collect(maps.Values(d.Entries)), func(value []byte) bool { return bytes.HasSuffix(value, content) })
}

func requireAllSaved(n *coretest.Network, requester *coretest.Tab, descriptor *core.Descriptor) {
	check := n.StartGets(requester, descriptor)
	n.Run(10 * time.Second)
	check()
}

func TestSavedVersionsSurviveARollingRestart(t *testing.T) {
	for seed := range uint64(5) {
		n, descriptor, id := coretest.NewDiskNetwork(t, seed, 6)
		tabs := slices.Clone(n.Tabs)
		requester := n.AddTab(driver.Options{IsReceiveOnly: true})
		n.Run(10 * time.Second)
		for _, tab := range tabs {
			tab.IsStopped = true
			disk := coretest.GetDisk(tab)
			disk.Start(n, driver.Options{})
			disk.Tab.Subscribe(descriptor, driver.SubscribeOptions{})
			n.After(10*time.Second, n.StartGets(requester, descriptor))
			n.RunUntil("the restarted tab is live", func() bool {
				return disk.Tab.Values[id].Record != nil && disk.Tab.Values[id].Status == driver.StatusLive
			})
		}
		requireAllSaved(n, requester, descriptor)
	}
}

func TestOneRestartedHolderServesEverySavedVersion(t *testing.T) {
	for name, options := range map[string]driver.Options{"router": {}, "leaf": {IsReceiveOnly: true}} {
		t.Run(name, func(t *testing.T) {
			n, descriptor, id := coretest.NewDiskNetwork(t, 1, 20)
			closest := n.ListClosestTabs(id)
			for _, tab := range n.Tabs {
				tab.IsStopped = coretest.GetDisk(tab).HasVersionOf(id)
			}
			saved := n.ListSaved()
			n.Run(20 * time.Second)
			disk := coretest.GetDisk(closest[1])
			disk.Start(n, options)
			n.RunUntil("the restarted tab has joined", func() bool { return disk.Tab.Peer.GetStats().IsJoined })
			requireAllSaved(n, closest[len(closest)-1], descriptor)
			// The root has copied the versions, so they outlive this holder too.
			disk.Tab.IsStopped = true
			n.RequireGet(closest[len(closest)-2], descriptor, saved[0].Version, 10*time.Second)
		})
	}
}

func TestRestoredVersionsAreServedButNeverDisplayed(t *testing.T) {
	n, descriptor, id := coretest.NewDiskNetwork(t, 1, 5)
	tabs := slices.Clone(n.Tabs)
	for _, tab := range tabs {
		tab.IsStopped = true
	}
	n.Run(time.Minute)
	n.Respond = func(*core.Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
	for _, tab := range tabs {
		coretest.GetDisk(tab).Start(n, driver.Options{})
		n.Run(time.Second)
	}
	n.AddTab(driver.Options{})
	n.SubscribeAll(descriptor)
	n.Run(20 * time.Second)
	requireAllSaved(n, n.Tabs[len(n.Tabs)-1], descriptor)
	for _, tab := range n.ListRunning() {
		if shown := tab.Values[id].Record; shown != nil {
			t.Errorf("tab %d displayed version %d while the current one is %d", tab.Index, shown.Version, n.GetVersion(descriptor))
		}
	}
	n.Respond = n.BuildResponse
	// The failed requests count toward the limit of the version, which spaces the next one.
	n.Run(time.Minute)
	n.RequireLive(n.ListRunning(), descriptor)
}

func TestHolderWithAnOldOrEmptyDiskGetsTheMissingVersions(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		n, descriptor, id := coretest.NewDiskNetwork(t, 1, 3)
		disk := coretest.GetDisk(n.ListRoots(id)[0])
		backup := maps.Clone(disk.Entries)
		if n.Run(20 * time.Second); isEmpty {
			clear(backup)
		}
		saved := n.ListSaved()
		disk.Tab.IsStopped, disk.Entries = true, backup
		disk.Start(n, driver.Options{})
		n.Run(30 * time.Second)
		for _, event := range saved {
			if !hasVersion(disk, descriptor, event.Version) {
				t.Errorf("empty disk %t: version %d is not on the disk 30 s after the restart", isEmpty, event.Version)
			}
		}
	}
}

func TestSlowDisksDelaySavingButNotDisplay(t *testing.T) {
	n, descriptor, _ := coretest.NewDiskNetwork(t, 1, 8)
	for _, tab := range n.Tabs {
		coretest.GetDisk(tab).WriteDelay = 7 * time.Second
	}
	savedCount := len(n.ListSaved())
	for range 300 {
		n.Run(100 * time.Millisecond)
		n.RequireLive(n.Tabs, descriptor)
		saved := n.ListSaved()
		last := saved[len(saved)-1]
		for _, holder := range last.Holders {
			if !hasVersion(coretest.GetDisk(n.FindTab(holder)), descriptor, last.Version) {
				t.Fatalf("version %d was reported saved before it was on the disk of %x", last.Version, holder)
			}
		}
	}
	if count := len(n.ListSaved()) - savedCount; count < 7 {
		t.Errorf("%d versions were saved in 30 s, expected at least 7", count)
	}
}

func TestSpareTakesThePartOfAHolderWhoseDiskFails(t *testing.T) {
	for _, ranks := range [][]int{{0}, {2}, {0, 1}, {0, 1, 2}, {0, 2, 3}, {1, 2, 3, 4}} {
		n, descriptor, id := coretest.NewDiskNetwork(t, 1, 12)
		closest := n.ListClosestTabs(id)
		for _, rank := range ranks {
			coretest.GetDisk(closest[rank]).IsBroken = true
		}
		first := n.GetVersion(descriptor) + 1
		n.Run(30 * time.Second)
		saved := slices.DeleteFunc(n.ListSaved(), func(event driver.Event) bool { return event.Version < first })
		if len(saved) < int(n.GetVersion(descriptor)-first)-1 {
			t.Errorf("broken holders %v: %d versions of %d to %d are saved", ranks, len(saved), first, n.GetVersion(descriptor))
		}
		for _, event := range saved {
			if slices.ContainsFunc(event.Holders[:], func(holder core.PeerID) bool { return coretest.GetDisk(n.FindTab(holder)).IsBroken }) {
				t.Errorf("broken holders %v: version %d is saved on one of them", ranks, event.Version)
			}
		}
	}
}

func TestPrivateFeedNeverReachesStorage(t *testing.T) {
	n, descriptor, id := coretest.NewDiskNetwork(t, 1, 3)
	for _, tab := range n.Tabs {
		tab.IsStopped = true
	}
	// The application has made the source private since the disk was written.
	disk := coretest.GetDisk(n.Tabs[0])
	expected := maps.Clone(disk.Entries)
	disk.Start(n, driver.Options{})
	disk.Tab.Subscribe(descriptor, driver.SubscribeOptions{IsPrivate: true})
	n.Run(30 * time.Second)
	if status := disk.Tab.Values[id].Status; status != driver.StatusLive {
		t.Errorf("the feed is %v, expected live", status)
	}
	delete(expected, fetch.BuildLedgerKey(id))
	// A router renews its stored role, which names no feed.
	roleKey := store.Key(bytes.Repeat([]byte{0xfd}, len(store.Key{})))
	if role, isStored := disk.Entries[roleKey]; isStored {
		expected[roleKey] = role
	}
	if !maps.EqualFunc(disk.Entries, expected, bytes.Equal) {
		t.Errorf("the disk has %d entries, expected only the %d public versions from before", len(disk.Entries), len(expected))
	}
	// Other peers may still use the source as public.
	n.Grow(1)
	requireAllSaved(n, n.ListRunning()[1], descriptor)
}

func TestRestoredVersionIsReportedHeldBeforeItIsAcknowledged(t *testing.T) {
	t.Parallel()
	n, _, id := coretest.NewDiskNetwork(t, 1, 6)
	disk := coretest.GetDisk(n.Tabs[slices.IndexFunc(n.Tabs, func(tab *coretest.Tab) bool { return fetch.FeedOf(tab.Peer.Feeds.Get(id)).Holding != nil })])
	disk.Tab.IsStopped = true
	disk.Start(n, driver.Options{})
	f := fetch.FeedOf(disk.Tab.Peer.Feeds.Get(id))
	disk.Tab.Peer.Replication.AcknowledgeStored(f.AsReplication())
	if latest := f.Holding.GetLatest(); !slices.Contains(disk.Tab.Events, driver.Event{Kind: driver.EventHeld, Feed: id, Version: latest.Version, Hash: latest.Hash}) {
		t.Errorf("got the events %v, expected EventHeld for version %d", disk.Tab.Events, latest.Version)
	}
}
