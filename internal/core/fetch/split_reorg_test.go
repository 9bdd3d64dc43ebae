package fetch_test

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

// checkReorgInASplit publishes three batched feeds without times. One slot has a reorg of depth versions, shortly after the mesh has split in halves.
func checkReorgInASplit(t *testing.T, seed, depth uint64) {
	const period, reorgSlot = 12 * time.Second, 8
	n := coretest.NewSeededNetwork(t, seed, 6)
	n.AllowsNewEpochs = true
	buildDescriptor := func(name string) *core.Descriptor {
		descriptor := &core.Descriptor{Source: "chain", Name: name, Contract: core.Contract{Timing: record.TimingDeclared, Period: period, Jitter: 200 * time.Millisecond, HasReorgs: true}}
		descriptor.Batch.Limit = 100
		return descriptor
	}
	requestedAt := map[string]core.Time{}
	n.RespondToBatch = func(items []driver.FetchItem) (result driver.FetchResult) {
		for _, item := range items {
			// The feeds' phases differ, so a request for one is early for the next.
			index, _ := strconv.Atoi(item.Parameter)
			slot := uint64((n.Now - time.Duration(index)*400*time.Millisecond) / period)
			version := 1000 + slot
			if slot >= reorgSlot {
				version -= depth
			}
			requestedAt[item.Parameter] = n.Now
			result.Items = append(result.Items, driver.FetchResult{Version: version, Content: fmt.Append(nil, slot)})
		}
		return result
	}
	for _, tab := range n.Tabs {
		for index := range 3 {
			tab.Subscribe(buildDescriptor(strconv.Itoa(index)), driver.SubscribeOptions{ResolveItem: buildDescriptor})
		}
	}
	n.Run(reorgSlot*period - 3*time.Second - n.Now)
	n.Partition(func(tab *coretest.Tab) int { return tab.Index % 2 })
	n.Run(25 * time.Second)
	n.IsCut = nil
	n.Run(90 * time.Second)
	for index := range 3 {
		if at := requestedAt[strconv.Itoa(index)]; n.Now-at > 2*period {
			t.Errorf("feed %d had no request from %v to %v, expected one in each period", index, at, n.Now)
		}
	}
}

func TestAReorgInASplitDoesNotStopABatchedFeed(t *testing.T) {
	for depth := uint64(1); depth <= 2; depth++ {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint("depth ", depth, " seed ", seed), func(t *testing.T) {
				t.Parallel()
				checkReorgInASplit(t, seed, depth)
			})
		}
	}
}
