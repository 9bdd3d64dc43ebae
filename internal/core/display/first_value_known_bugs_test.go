package display_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// checkFirstValueAfterLastWatcher restarts a feed's only watcher without its subscription, and checks the first value of a later receive-only tab.
// If hasCut, the watcher fetches its last version while it is cut off from the other tabs.
func checkFirstValueAfterLastWatcher(t *testing.T, hasCut bool) {
	n := coretest.NewNetwork(t, 0)
	for _, disk := range coretest.NewDisks(6) {
		disk.Start(n, driver.Options{})
		n.Run(time.Second)
	}
	n.Run(20 * time.Second)
	descriptor := coretest.NewUnsignedDescriptor("a")
	id, _, watchers := n.StartWatchers(descriptor, 1)
	watcher := watchers[0]
	previousVersion := watcher.Values[id].Record.Version
	if hasCut {
		n.IsCut = func(from, to *coretest.Tab) bool { return from == watcher || to == watcher }
	}
	n.Run(8 * time.Second)
	lastVersion := watcher.Values[id].Record.Version
	if lastVersion <= previousVersion {
		t.Fatalf("the watcher displays version %d, expected one above %d", lastVersion, previousVersion)
	}
	watcher.Call(watcher.Peer.Close)
	watcher.IsStopped = true
	n.Run(2 * time.Second)
	n.IsCut = nil
	coretest.GetDisk(watcher).Start(n, driver.Options{})
	n.Run(30 * time.Second)
	if !slices.ContainsFunc(n.ListSaved(), func(event driver.Event) bool { return event.Version == lastVersion }) {
		t.Fatalf("version %d has no EventSaved", lastVersion)
	}

	newcomer := n.AddTab(driver.Options{IsReceiveOnly: true})
	newcomer.Subscribe(descriptor, driver.SubscribeOptions{})
	subscribedAt := n.Now
	for newcomer.Values[id].Record == nil && n.Now < subscribedAt+2*display.CatchUpTimeout {
		n.Run(coretest.SampleInterval)
	}
	// The promise also allows a tab to wait for the next request.
	if first := newcomer.Values[id].Record; first != nil && first.Version < lastVersion {
		t.Errorf("the first value is version %d, which version %d replaced before the tab started", first.Version, lastVersion)
	}
}

func TestFirstValueIsNotAReplacedVersionAfterTheLastWatcherLeft(t *testing.T) {
	t.Parallel()
	checkFirstValueAfterLastWatcher(t, false)
}

func TestFirstValueIsNotAReplacedVersionAfterTheLastWatcherLeftDuringACut(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "mixed-1", "replaced before the tab started", func(t *testing.T) {
		checkFirstValueAfterLastWatcher(t, true)
	})
}
