package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// requireResult fails unless a Get of version by caller ends within timeout with only the latest saved content, as its value or else in its error.
func (n *savedNetwork) requireResult(caller *coretest.Tab, version uint64, timeout time.Duration, expectsValue bool) {
	n.T.Helper()
	var request driver.RequestID
	caller.Call(func(now core.Time) { request, _ = caller.Peer.Get(now, n.descriptor, version) })
	n.Run(timeout)
	found := caller.ListFound(request)
	if hasValue := caller.Gets[request] != nil; len(found) != 1 || n.findPublication(found[0].Content) != n.savedIndexes[version] || hasValue != expectsValue {
		n.T.Errorf("Get of version %d by tab %d found %d contents and has a value: %t, expected the saved one and %t", version, caller.Index, len(found), hasValue, expectsValue)
	}
}

func TestGetReturnsAValueOnlyForAVersionThatTheCallerHasShown(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 8, true, 300)
	n.Loss = 0
	earlier, outsider, newcomer := n.waitUntilSaved(), n.AddTab(driver.Options{IsReceiveOnly: true}), n.AddTab(driver.Options{IsReceiveOnly: true})
	n.Run(10 * time.Second)
	newcomer.Subscribe(n.descriptor, driver.SubscribeOptions{})
	n.Run(20 * time.Second)
	version := n.waitUntilSaved()
	n.Run(10 * time.Second)
	for _, tab := range n.Tabs {
		n.requireResult(tab, version, 3*time.Second, tab != outsider)
	}
	n.requireResult(newcomer, earlier, time.Second, false)
}

// mesh-6. The versions between two reorgs have one content each.
func TestGetOfASourceWithReorgsListsItsContentAtOnce(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 4, false, 300)
	n.Loss = 0
	first := n.waitUntilSaved()
	n.replaceVersion(first)
	n.isHalted = false
	n.Run(24 * time.Second)
	last := n.waitUntilSaved()
	n.replaceVersion(last)
	n.isHalted = false
	n.Run(30 * time.Second)
	for version := first + 1; version < last; version++ {
		n.requireResult(n.Tabs[version%4], version, replication.GetRetryInterval, false)
	}
}

// The watcher sees only rising numbers, and is live before and after the cut.
func TestWatcherThatMissesAReplacementReturnsNoValue(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 6, true, 300)
	watcher := n.AddTab(driver.Options{IsReceiveOnly: true})
	watcher.Subscribe(n.descriptor, driver.SubscribeOptions{})
	n.Run(20 * time.Second)
	version := n.waitUntilSaved()
	n.Run(time.Second)
	n.IsCut = func(_, to *coretest.Tab) bool { return to == watcher }
	n.replaceVersion(version)
	// The watcher's lease still runs, but it began before this call.
	early, _ := watcher.StartGets(n.descriptor, version, nil)
	n.isHalted = false
	n.waitUntilSaved()
	for _, tab := range n.Tabs {
		tab.Peer.Network.Transport.DiscardQueued()
	}
	n.IsCut = nil
	n.RunUntil("the watcher shows a later version", func() bool {
		value := watcher.Values[n.id]
		return value.Record.Version > version && value.Status == driver.StatusLive
	})
	late, _ := watcher.StartGets(n.descriptor, version, nil)
	n.Run(replication.GetTimeLimit)
	for _, request := range []driver.RequestID{early, late} {
		if count := len(watcher.Unconfirmed[request]); count != 2 {
			t.Errorf("call %d returned %v and listed %d contents, expected an error with 2", request, watcher.Gets[request], count)
		}
	}
}

// lead-3. The root's answer with one of two contents is lost until the call has used up its searches.
func TestGetWaitsForAContentThatAHolderHasListed(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 6, false, 300)
	caller, version := n.AddTab(driver.Options{IsReceiveOnly: true}), n.waitUntilSaved()
	n.replaceVersion(version)
	n.isHalted = false
	n.Run(20 * time.Second)
	expected := n.savedIndexes[version]
	for _, tab := range n.Tabs {
		tab.Peer.Env.Faults.RewriteRecord = func(_ core.FeedID, encoded []byte) []byte {
			if found, err := record.Decode(encoded); err == nil && n.findPublication(found.Content) == expected {
				return nil
			}
			return encoded
		}
		n.After(replication.GetTimeLimit, func() { tab.Peer.Env.Faults.RewriteRecord = nil })
	}
	request, _ := caller.StartGets(n.descriptor, version, nil)
	if n.Run(2 * replication.GetTimeLimit); len(caller.Unconfirmed[request]) != 2 {
		t.Errorf("Get listed %d contents, expected 2", len(caller.Unconfirmed[request]))
	}
}

// lead-14.
func TestGetEndsPromptlyJustAfterTheOnlyHolderHasRestarted(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, seed, 3, false, 300)
			version, other := n.waitUntilSaved(), n.AddTab(driver.Options{IsReceiveOnly: true})
			for _, disk := range n.disks {
				disk.Tab.IsStopped = true
			}
			n.Run(time.Second)
			n.startDisk(n.disks[0])
			callers := []*coretest.Tab{other, n.disks[0].Tab}
			n.RunUntil("both have joined", func() bool {
				return other.Peer.GetStats().IsJoined && callers[1].Peer.GetStats().IsJoined && len(callers[1].Peer.Network.Links.All) > 0
			})
			n.requireResult(callers[seed%2], version, 5*time.Second, false)
		})
	}
}

func TestConfirmationOfAnotherCallDoesNotStopTheRetriesOfACallByHash(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 6, false, 300)
	caller, version := n.AddTab(driver.Options{IsReceiveOnly: true}), n.waitUntilSaved()
	n.Run(20 * time.Second)
	n.Loss = 0
	caller.StartGets(n.descriptor, version, []byte("a content that no holder has yet"))
	byVersion, _ := caller.StartGets(n.descriptor, version, n.publications[n.savedIndexes[version]].Content)
	if n.Run(time.Second); len(caller.ListFound(byVersion)) != 1 {
		t.Fatal("the call by version has not been confirmed")
	}
	n.Run(4 * time.Second)
	if count := caller.Peer.Replication.Gets[0].AttemptCount; count < 4 {
		t.Errorf("the call by hash has made %d attempts in 5 s, expected at least 4", count)
	}
}

// last-1. The watcher holds nothing, so only its display knows of the earlier content.
func TestWatcherThatHasShownAReplacementReturnsNoValueForItsNumber(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 6, true, 300)
	n.Loss = 0
	watcher := n.AddTab(driver.Options{IsReceiveOnly: true})
	watcher.Subscribe(n.descriptor, driver.SubscribeOptions{})
	n.Run(20 * time.Second)
	version := n.waitUntilSaved()
	n.replaceVersion(version)
	n.isHalted = false
	n.Run(time.Second)
	request, _ := watcher.StartGets(n.descriptor, version, nil)
	if n.Run(replication.GetTimeLimit); len(watcher.Unconfirmed[request]) != 2 {
		t.Errorf("Get returned %v and listed %d contents, expected an error with 2", watcher.Gets[request], len(watcher.Unconfirmed[request]))
	}
	n.requireResult(watcher, n.waitUntilSaved(), 3*time.Second, true)
}
