package core

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// audit-1. The first response after the restart is dated by Date, and so precedes the stored version.
func TestUnversionedFeedWithASlowDateIsDatedByItsRequestsAfterARestartOfAllPeers(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{0, 2 * time.Second, 5 * time.Second} {
		t.Run(downtime.String(), func(t *testing.T) {
			for seed := range uint64(3) {
				checkVersionsAfterRestart(newSeededTestNetwork(t, seed, 0), downtime)
			}
		})
	}
}

// checkVersionsAfterRestart restarts all watchers of an unversioned feed whose provider's Date is 13 s slow.
// Each version that they then display must be within 250 ms of a request for its content, or of that request's Date.
func checkVersionsAfterRestart(n *testNetwork, downtime time.Duration) {
	const dateLag, tolerance = 13 * time.Second, 250 * time.Millisecond
	s := newStoppableSource(n, Contract{Timing: record.TimingDeclared, Period: 4 * time.Second, IsUnversioned: true}, 4*time.Second)
	id, respond, disks := s.descriptor.ComputeID("test"), n.respond, newTestDisks(4)
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		result := respond(descriptor)
		result.AsOf, result.Date = 0, testEpoch+(n.now-dateLag).Truncate(time.Second).Milliseconds()
		return result
	}
	n.restartAll(disks, s.descriptor)
	n.run(time.Minute)
	for _, disk := range disks {
		disk.tab.call(disk.tab.peer.Close)
		disk.tab.isStopped = true
	}
	n.run(downtime)
	for _, disk := range disks {
		options := driver.SubscribeOptions{Restored: disk.tab.values[id].Record.Encode(), RestoredAge: downtime}
		disk.start(n, driver.Options{})
		disk.tab.subscribe(s.descriptor, options)
		n.run(200 * time.Millisecond)
	}
	var number uint64
	for range 200 {
		n.run(200 * time.Millisecond)
		for _, disk := range disks {
			shown := disk.tab.values[id].Record
			if shown == nil {
				continue
			}
			number, _ = strconv.ParseUint(string(shown.Content), 10, 64)
			datedAt := time.Duration(int64(shown.Version)-testEpoch) * time.Millisecond
			if !slices.ContainsFunc(s.requestTimes[number], func(at Time) bool {
				return (datedAt-at).Abs() <= tolerance || (datedAt-(at-dateLag).Truncate(time.Second)).Abs() <= tolerance
			}) {
				n.t.Fatalf("a version is dated %v, expected within %v of a request at %v", datedAt, tolerance, s.requestTimes[number])
			}
		}
	}
	if number+1 < s.getVersion() {
		n.t.Errorf("content %d is displayed, expected %d or later", number, s.getVersion()-1)
	}
}

// soak-4. No holder has the restored versions, so the watchers renumber the first record.
func TestVersionAboveARestoredValueIsNotInTheFuture(t *testing.T) {
	t.Parallel()
	contracts := map[string]Contract{
		"none":    {Timing: record.TimingNone, MinInterval: time.Second, MaxInterval: 30 * time.Second, IsUnversioned: true},
		"sampled": {Timing: record.TimingSampled, Period: 2 * time.Second, IsUnversioned: true},
	}
	for name, contract := range contracts {
		for _, tabCount := range []int{1, 4} {
			t.Run(fmt.Sprint(name, "/", tabCount, " tabs"), func(t *testing.T) {
				for seed := range uint64(3) {
					checkVersionsAboveRestoredValue(newSeededTestNetwork(t, seed, tabCount), contract)
				}
			})
		}
	}
}

// checkVersionsAboveRestoredValue replaces all tabs with ones that have only their displayed values. The provider's Date is 70 s slow.
func checkVersionsAboveRestoredValue(n *testNetwork, contract Contract) {
	const period, dateLag, downtime, tolerance = 20 * time.Second, 70 * time.Second, 15 * time.Second, 250 * time.Millisecond
	s := newStoppableSource(n, contract, period)
	respond := n.respond
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		result := respond(descriptor)
		result.AsOf, result.Date = 0, testEpoch+(n.now-dateLag).Truncate(time.Second).Milliseconds()
		return result
	}
	id := n.subscribeAll(s.descriptor)
	n.run(10*period - n.now%period + 5*time.Second)
	previous := n.listRunning()
	for _, tab := range previous {
		tab.call(tab.peer.Close)
		tab.isStopped, tab.isOnTracker = true, false
	}
	n.run(downtime)
	for _, tab := range previous {
		n.addTab(driver.Options{}).subscribe(s.descriptor, driver.SubscribeOptions{Restored: tab.values[id].Record.Encode(), RestoredAge: downtime})
		n.run(200 * time.Millisecond)
	}
	for range 900 {
		n.run(200 * time.Millisecond)
		for _, tab := range n.listRunning() {
			if tab.values[id].Record == nil {
				continue
			}
			if lead := time.Duration(int64(tab.values[id].Record.Version)-testEpoch)*time.Millisecond - n.now; lead > tolerance {
				n.t.Fatalf("a version is %v in the future, expected at most %v", lead, tolerance)
			}
		}
	}
	for _, tab := range n.listRunning() {
		if number, _ := strconv.ParseUint(string(tab.values[id].Record.Content), 10, 64); number+1 < s.getVersion() {
			n.t.Errorf("content %d is displayed, expected %d or later", number, s.getVersion()-1)
		}
	}
}
