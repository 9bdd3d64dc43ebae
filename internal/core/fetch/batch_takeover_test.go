package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestMemberThatTakesOverAGroupPollsAllItsFeeds(t *testing.T) {
	t.Parallel()
	const crashCount, maxGap = 4, driver.FreshnessBound - 300*time.Millisecond
	n := coretest.NewNetwork(t, 8)
	n.Loss = 0
	s := newBatchedSource(n, countedContracts["blind"], 24)
	s.hasClock = true
	for _, feed := range s.feeds {
		s.randomizeIntervals(feed)
	}
	for range 10 {
		s.subscribeFeeds(n.AddTab(driver.Options{IsMobile: true}), s.feeds)
		n.Run(200 * time.Millisecond)
	}
	n.Run(time.Minute)
	descriptor := s.feeds[0].Descriptor
	groupID := batch.DescribeGroup(descriptor, descriptor.ComputeID("test"), batch.TopLevel).ComputeID("test")
	requestedAt := map[string]time.Duration{}
	n.RespondToBatch = func(items []driver.FetchItem) driver.FetchResult {
		for _, item := range items {
			if last, isKnown := requestedAt[item.Parameter]; isKnown && n.Now-last > maxGap {
				t.Errorf("feed %s had no request for %v, expected at most %v", item.Parameter, n.Now-last, maxGap)
			}
			requestedAt[item.Parameter] = n.Now
		}
		return s.buildResponse(items)
	}
	for range crashCount {
		n.Run(15 * time.Second)
		for count := len(n.RequestTimes); len(n.RequestTimes) == count; {
			n.Run(100 * time.Millisecond)
		}
		n.Run(time.Second)
		n.ListMembers(n.ListRoots(groupID)[0], groupID)[0].IsStopped = true
	}
	n.Run(15 * time.Second)
	s.checkVersionLimits(t)
}
