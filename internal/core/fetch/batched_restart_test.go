package fetch_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// checkBatchedCountsAfterRestart restarts all peers when their batched feeds have been stopped for pause.
// Each peer is the only watcher of one feed, so most are no members of its group.
func checkBatchedCountsAfterRestart(t *testing.T, pause time.Duration) {
	const stoppedAt, period = time.Minute, 4 * time.Second
	n, disks, requestCounts := coretest.NewNetwork(t, 0), coretest.NewDisks(12), map[string]int{}
	n.RespondToBatch = func(items []driver.FetchItem) (result driver.FetchResult) {
		version := uint64(min(n.Now, stoppedAt)/period) + 1
		for _, item := range items {
			if n.Now >= stoppedAt {
				requestCounts[item.Parameter]++
			}
			result.Items = append(result.Items, driver.FetchResult{Version: version, Content: fmt.Append(nil, version), AsOf: coretest.Epoch + n.Now.Milliseconds()})
		}
		return result
	}
	buildDescriptor := func(name string) *core.Descriptor {
		descriptor := &core.Descriptor{Source: "stoppable", Name: name, Contract: countedContracts["declared"]}
		descriptor.Batch.Limit = 20
		return descriptor
	}
	for _, duration := range []time.Duration{stoppedAt + pause, 2 * time.Minute} {
		for _, tab := range n.Tabs {
			tab.IsStopped = true
		}
		for index, disk := range disks {
			disk.Start(n, driver.Options{})
			disk.Tab.Subscribe(buildDescriptor(strconv.Itoa(index)), driver.SubscribeOptions{ResolveItem: buildDescriptor})
			n.Run(50 * time.Millisecond)
		}
		n.Run(duration)
	}
	for name, count := range requestCounts {
		if count > ledger.MaxRequestsPerVersion {
			t.Errorf("the last version of feed %s was requested %d times, expected at most 8", name, count)
		}
	}
}

func TestWatchersReturnTheirCountsToTheGroupAfterARestartOfAll(t *testing.T) {
	t.Parallel()
	checkBatchedCountsAfterRestart(t, 15*time.Second)
}

func TestGroupMakesNoRequestBeforeItHasTheCountsOfItsWatchers(t *testing.T) {
	for _, pause := range []time.Duration{80 * time.Second, 150 * time.Second, 7 * time.Minute} {
		t.Run(pause.String(), func(t *testing.T) {
			t.Parallel()
			checkBatchedCountsAfterRestart(t, pause)
		})
	}
}

func TestRestartOfAllPeersDoesNotDelayTheEndOfAPause(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*coretest.Network) *coretest.StoppableSource) {
		measureDelay := func(pause time.Duration, isRestarted bool) time.Duration {
			n, disks := coretest.NewNetwork(t, 0), coretest.NewDisks(4)
			s := newSource(n)
			n.RestartAll(disks, s.Descriptor)
			n.Run(time.Minute)
			s.StoppedAt = n.Now
			if n.Run(pause); isRestarted {
				n.RestartAll(disks, s.Descriptor)
			}
			resumedAt := n.Now
			for s.StoppedAt = wire.Never; len(s.RequestTimes[s.GetVersion()]) == 0 && n.Now-resumedAt < getResumeTimeout(s); {
				n.Run(coretest.SampleInterval)
			}
			checkVersionLimit(s, t)
			return n.Now - resumedAt
		}
		for _, pause := range []time.Duration{40 * time.Second, 80 * time.Second} {
			if delay, limit := measureDelay(pause, true), measureDelay(pause, false)+2*driver.FreshnessBound; delay > limit {
				t.Errorf("the end of a pause of %v was found after %v, expected at most %v", pause, delay, limit)
			}
		}
	})
}
