package display_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestDelayedSiblingsDoNotLengthenAPunctualFeedsLease(t *testing.T) {
	for _, clockError := range []time.Duration{0, 10 * time.Second} {
		coretest.RunWithAndWithoutBatches(t, fmt.Sprint("clocks ", clockError, " fast"), func(t *testing.T, batchLimit int) {
			checkPunctualLease(t, batchLimit, clockError)
		})
	}
}

func TestDelayedSiblingsDoNotLengthenALeaseOnASlowDevice(t *testing.T) {
	for _, clockError := range []time.Duration{-4 * time.Second, -10 * time.Second, -time.Minute} {
		coretest.RunWithAndWithoutBatches(t, fmt.Sprint("clocks ", -clockError, " slow"), func(t *testing.T, batchLimit int) {
			checkPunctualLease(t, batchLimit, clockError)
		})
	}
}

// By that device's wall clock the siblings are punctual.
func TestDelayedSiblingsDoNotLengthenALeaseOnADeviceThatIsSlowByTheirDelay(t *testing.T) {
	for _, batchLimit := range []int{0, 6} {
		checkPunctualLease(t, batchLimit, -3*time.Second)
	}
}

// checkPunctualLease checks the feed "0", which appears at its publish time. Its siblings appear 3 s after theirs.
func checkPunctualLease(t *testing.T, batchLimit int, clockError time.Duration) {
	const period, siblingDelay = 6 * time.Second, 3 * time.Second
	n := coretest.NewBatchNetwork(t, 3)
	n.RespondToItem = func(name string) driver.FetchResult {
		slot := n.Now / period
		if name != "0" {
			slot = (n.Now - siblingDelay) / period
		}
		return driver.FetchResult{Version: uint64(100 + slot), Content: fmt.Append(nil, slot), PublishedAt: coretest.Epoch + (slot * period).Milliseconds()}
	}
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult { return n.RespondToItem(descriptor.Name) }
	buildDescriptor := func(name string) *core.Descriptor {
		descriptor := &core.Descriptor{Source: "prices", Name: name, Contract: core.Contract{Timing: record.TimingDeclared, Period: period}}
		descriptor.Batch.Limit = batchLimit
		return descriptor
	}
	for _, tab := range n.Tabs {
		tab.Peer.Env.Options.WallClock = tab.Peer.Env.Options.WallClock.Add(clockError)
	}
	// The siblings have found their phase when the punctual feed is subscribed, too late in its slot to refute that.
	var id core.FeedID
	for index := 4; index >= 0; index-- {
		n.Run(time.Minute - n.Now%period + siblingDelay + time.Second)
		for _, tab := range n.Tabs {
			id = tab.Subscribe(buildDescriptor(strconv.Itoa(index)), driver.SubscribeOptions{ResolveItem: buildDescriptor})
		}
	}
	const stepCount = 1200
	tab, liveCount := n.Tabs[0], 0
	for range stepCount {
		n.Run(100 * time.Millisecond)
		staleAt := tab.Peer.GetStaleTime(id)
		if staleAt == 0 {
			continue
		}
		liveCount, staleAt = liveCount+1, staleAt+tab.Origin
		if nextAt := time.Duration(tab.Values[id].Record.Version-99) * period; staleAt > nextAt+driver.FreshnessBound {
			t.Fatalf("the feed is live until %v after its next publication, expected at most %v", staleAt-nextAt, driver.FreshnessBound)
		}
	}
	if liveCount < stepCount*9/10 {
		t.Errorf("the feed was live in %d of %d readings, expected 90%%", liveCount, stepCount)
	}
}
