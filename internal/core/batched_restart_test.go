package core

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
)

// checkBatchedCountsAfterRestart restarts all peers when their batched feeds have been stopped for pause.
// Each peer is the only watcher of one feed, so most are no members of its group.
func checkBatchedCountsAfterRestart(t *testing.T, pause time.Duration) {
	const stoppedAt, period = time.Minute, 4 * time.Second
	n, disks, requestCounts := newTestNetwork(t, 0), newTestDisks(12), map[string]int{}
	n.respondToBatch = func(items []driver.FetchItem) (result driver.FetchResult) {
		version := uint64(min(n.now, stoppedAt)/period) + 1
		for _, item := range items {
			if n.now >= stoppedAt {
				requestCounts[item.Parameter]++
			}
			result.Items = append(result.Items, driver.FetchResult{Version: version, Content: fmt.Append(nil, version), AsOf: testEpoch + n.now.Milliseconds()})
		}
		return result
	}
	buildDescriptor := func(name string) *Descriptor {
		descriptor := &Descriptor{Source: "stoppable", Name: name, Contract: countedContracts["declared"]}
		descriptor.Batch.Limit = 20
		return descriptor
	}
	for _, duration := range []time.Duration{stoppedAt + pause, 2 * time.Minute} {
		for _, tab := range n.tabs {
			tab.isStopped = true
		}
		for index, disk := range disks {
			disk.start(n, driver.Options{})
			disk.tab.subscribe(buildDescriptor(strconv.Itoa(index)), driver.SubscribeOptions{ResolveItem: buildDescriptor})
			n.run(50 * time.Millisecond)
		}
		n.run(duration)
	}
	for name, count := range requestCounts {
		if count > schedule.MaxRequestsPerVersion {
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
	runCountedCases(t, func(t *testing.T, newSource func(*testNetwork) *stoppableSource) {
		measureDelay := func(pause time.Duration, isRestarted bool) time.Duration {
			n, disks := newTestNetwork(t, 0), newTestDisks(4)
			s := newSource(n)
			n.restartAll(disks, s.descriptor)
			n.run(time.Minute)
			s.stoppedAt = n.now
			if n.run(pause); isRestarted {
				n.restartAll(disks, s.descriptor)
			}
			resumedAt := n.now
			for s.stoppedAt = never; len(s.requestTimes[s.getVersion()]) == 0 && n.now-resumedAt < s.getResumeTimeout(); {
				n.run(sampleInterval)
			}
			s.checkVersionLimit(t)
			return n.now - resumedAt
		}
		for _, pause := range []time.Duration{40 * time.Second, 80 * time.Second} {
			if delay, limit := measureDelay(pause, true), measureDelay(pause, false)+2*driver.FreshnessBound; delay > limit {
				t.Errorf("the end of a pause of %v was found after %v, expected at most %v", pause, delay, limit)
			}
		}
	})
}
