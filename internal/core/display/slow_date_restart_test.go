package display_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// audit-1. The first response after the restart is dated by Date, and so precedes the stored version.
func TestUnversionedFeedWithASlowDateIsDatedByItsRequestsAfterARestartOfAllPeers(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{0, 2 * time.Second, 5 * time.Second} {
		t.Run(downtime.String(), func(t *testing.T) {
			for seed := range uint64(3) {
				checkVersionsAfterRestart(coretest.NewSeededNetwork(t, seed, 0), downtime)
			}
		})
	}
}

// checkVersionsAfterRestart restarts all watchers of an unversioned feed whose provider's Date is 13 s slow.
// Each version that they then display must be within 250 ms of a request for its content, or of that request's Date.
func checkVersionsAfterRestart(n *coretest.Network, downtime time.Duration) {
	const dateLag, tolerance = 13 * time.Second, 250 * time.Millisecond
	s := coretest.NewStoppableSource(n, core.Contract{Timing: record.TimingDeclared, Period: 4 * time.Second, IsUnversioned: true}, 4*time.Second)
	id, respond, disks := s.Descriptor.ComputeID("test"), n.Respond, coretest.NewDisks(4)
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		result := respond(descriptor)
		result.AsOf, result.Date = 0, coretest.Epoch+(n.Now-dateLag).Truncate(time.Second).Milliseconds()
		return result
	}
	n.RestartAll(disks, s.Descriptor)
	n.Run(time.Minute)
	for _, disk := range disks {
		disk.Tab.Call(disk.Tab.Peer.Close)
		disk.Tab.IsStopped = true
	}
	n.Run(downtime)
	for _, disk := range disks {
		options := driver.SubscribeOptions{Restored: disk.Tab.Values[id].Record.Encode(), RestoredAge: downtime}
		disk.Start(n, driver.Options{})
		disk.Tab.Subscribe(s.Descriptor, options)
		n.Run(200 * time.Millisecond)
	}
	var number uint64
	for range 200 {
		n.Run(200 * time.Millisecond)
		for _, disk := range disks {
			shown := disk.Tab.Values[id].Record
			if shown == nil {
				continue
			}
			number, _ = strconv.ParseUint(string(shown.Content), 10, 64)
			datedAt := time.Duration(int64(shown.Version)-coretest.Epoch) * time.Millisecond
			if !slices.ContainsFunc(s.RequestTimes[number], func(at core.Time) bool {
				return (datedAt-at).Abs() <= tolerance || (datedAt-(at-dateLag).Truncate(time.Second)).Abs() <= tolerance
			}) {
				n.T.Fatalf("a version is dated %v, expected within %v of a request at %v", datedAt, tolerance, s.RequestTimes[number])
			}
		}
	}
	if number+1 < s.GetVersion() {
		n.T.Errorf("content %d is displayed, expected %d or later", number, s.GetVersion()-1)
	}
}

// soak-4. No holder has the restored versions, so the watchers renumber the first record.
func TestVersionAboveARestoredValueIsNotInTheFuture(t *testing.T) {
	t.Parallel()
	contracts := map[string]core.Contract{
		"none":    {Timing: record.TimingNone, MinInterval: time.Second, MaxInterval: 30 * time.Second, IsUnversioned: true},
		"sampled": {Timing: record.TimingSampled, Period: 2 * time.Second, IsUnversioned: true},
	}
	for name, contract := range contracts {
		for _, tabCount := range []int{1, 4} {
			t.Run(fmt.Sprint(name, "/", tabCount, " tabs"), func(t *testing.T) {
				for seed := range uint64(3) {
					checkVersionsAboveRestoredValue(coretest.NewSeededNetwork(t, seed, tabCount), contract)
				}
			})
		}
	}
}

// checkVersionsAboveRestoredValue replaces all tabs with ones that have only their displayed values. The provider's Date is 70 s slow.
func checkVersionsAboveRestoredValue(n *coretest.Network, contract core.Contract) {
	const period, dateLag, downtime, tolerance = 20 * time.Second, 70 * time.Second, 15 * time.Second, 250 * time.Millisecond
	s := coretest.NewStoppableSource(n, contract, period)
	respond := n.Respond
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		result := respond(descriptor)
		result.AsOf, result.Date = 0, coretest.Epoch+(n.Now-dateLag).Truncate(time.Second).Milliseconds()
		return result
	}
	id := n.SubscribeAll(s.Descriptor)
	n.Run(10*period - n.Now%period + 5*time.Second)
	previous := n.ListRunning()
	for _, tab := range previous {
		tab.Call(tab.Peer.Close)
		tab.IsStopped, tab.IsOnTracker = true, false
	}
	n.Run(downtime)
	for _, tab := range previous {
		n.AddTab(driver.Options{}).Subscribe(s.Descriptor, driver.SubscribeOptions{Restored: tab.Values[id].Record.Encode(), RestoredAge: downtime})
		n.Run(200 * time.Millisecond)
	}
	for range 900 {
		n.Run(200 * time.Millisecond)
		for _, tab := range n.ListRunning() {
			if tab.Values[id].Record == nil {
				continue
			}
			if lead := time.Duration(int64(tab.Values[id].Record.Version)-coretest.Epoch)*time.Millisecond - n.Now; lead > tolerance {
				n.T.Fatalf("a version is %v in the future, expected at most %v", lead, tolerance)
			}
		}
	}
	for _, tab := range n.ListRunning() {
		if number, _ := strconv.ParseUint(string(tab.Values[id].Record.Content), 10, 64); number+1 < s.GetVersion() {
			n.T.Errorf("content %d is displayed, expected %d or later", number, s.GetVersion()-1)
		}
	}
}
