package fetch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// startPopularFeed returns a lossless mesh in which the first members of a feed have yet to report their readiness.
func startPopularFeed(t *testing.T, seed uint64) (n *coretest.Network, descriptor *core.Descriptor, root *coretest.Tab, members []*coretest.Tab) {
	n, descriptor = coretest.NewSeededNetwork(t, seed, 50), coretest.NewDescriptor("eth")
	n.Loss, descriptor.Contract.Period = 0, 4*time.Second
	id, holders, _ := n.StartWatchers(descriptor, 45)
	n.Run(descriptor.Contract.Period / 2)
	return n, descriptor, holders[0], n.ListMembers(holders[0], id)
}

func TestFirstMembersThatHaveFailedDelayNoRequest(t *testing.T) {
	for _, fault := range []string{"crash", "cut"} {
		for failedCount := 1; failedCount <= 2; failedCount++ {
			t.Run(fmt.Sprint(fault, " of ", failedCount), func(t *testing.T) {
				t.Parallel()
				n, descriptor, root, members := startPopularFeed(t, uint64(failedCount-1))
				failed, period := members[:failedCount], descriptor.Contract.Period
				for _, tab := range failed {
					tab.IsStopped = fault == "crash"
				}
				n.IsCut = func(from, to *coretest.Tab) bool {
					return slices.Contains(failed, from) || slices.Contains(failed, to)
				}
				before := listPaidCounts(members[failedCount : failedCount+1])[0]
				n.Run(period*3/4 + 50*time.Millisecond)
				if count := listPaidCounts(members[failedCount : failedCount+1])[0] - before; count != 1 {
					t.Errorf("the first running member has made %d requests 50ms after the publication, expected 1", count)
				}
				n.Run(4 * period)
				listed := n.ListMembers(root, descriptor.ComputeID("test"))
				if len(listed) < election.ShortlistSize || slices.ContainsFunc(listed, func(tab *coretest.Tab) bool { return slices.Contains(failed, tab) }) {
					t.Errorf("the root lists %d members, expected %d and none that has failed", len(listed), election.ShortlistSize)
				}
			})
		}
	}
}

func TestMemberThatResumesAfterBeingSkippedMakesNoSecondRequest(t *testing.T) {
	t.Parallel()
	n, descriptor, _, members := startPopularFeed(t, 1)
	period, before := descriptor.Contract.Period, len(n.RequestTimes)
	n.Run(period*3/4 - 2*election.ReadinessLead)
	n.PauseTabs(election.ReadinessLead*5/4, members[0])
	n.Run(period / 2)
	if count := len(n.RequestTimes) - before; count != 1 {
		t.Errorf("the version cost %d requests, expected 1", count)
	}
}
