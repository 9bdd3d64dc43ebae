package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// refusedSource is a signed feed whose responses fail a check until validAt.
type refusedSource struct {
	n                  *coretest.Network
	descriptor         *core.Descriptor
	validAt, stoppedAt core.Time
	requestCounts      map[uint64]int
}

// forEachRefusal runs test for each place at which a response can fail its check.
func forEachRefusal(t *testing.T, test func(t *testing.T, s *refusedSource)) {
	for _, kind := range []string{"single in core", "single in driver", "item in core", "item in driver", "batch with unknown signers"} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(kind, " seed ", seed), func(t *testing.T) {
				t.Parallel()
				n := coretest.NewSeededNetwork(t, seed, 8)
				s := &refusedSource{n: n, descriptor: coretest.NewDescriptor("coin"), stoppedAt: wire.Never, requestCounts: map[uint64]int{}}
				if kind != "single in core" && kind != "single in driver" {
					s.descriptor = coretest.NewBatchedDescriptor("coin")
				}
				n.Respond = func(*core.Descriptor) driver.FetchResult { return s.respond(kind) }
				n.RespondToBatch = func([]driver.FetchItem) driver.FetchResult {
					result := driver.FetchResult{Items: []driver.FetchResult{s.respond(kind)}}
					if kind == "batch with unknown signers" && n.Now < s.validAt {
						result.Outcome, result.HasUnknownSigners = driver.OutcomeFailed, true
					}
					return result
				}
				for _, tab := range n.Tabs {
					tab.Subscribe(s.descriptor, driver.SubscribeOptions{ResolveItem: coretest.ResolveTestItem})
				}
				n.Run(time.Minute)
				n.RequireLive(n.Tabs, s.descriptor)
				test(t, s)
			})
		}
	}
}

func (s *refusedSource) respond(kind string) driver.FetchResult {
	period := s.descriptor.Contract.Period
	publishedAt := min(s.n.Now, s.stoppedAt).Truncate(period)
	result := s.n.SignResponse(s.descriptor, uint64(publishedAt/period)+1, publishedAt)
	if s.requestCounts[result.Version]++; s.n.Now >= s.validAt {
		return result
	}
	switch kind {
	case "single in core", "item in core":
		result.Signature[0]++
		return result
	case "single in driver":
		return result.Refuse()
	}
	return result.RefuseItem()
}

func (s *refusedSource) requireRecovery(t *testing.T, limit time.Duration) {
	t.Helper()
	id := s.descriptor.ComputeID("test")
	for s.n.Tabs[0].Values[id].Status != driver.StatusLive && s.n.Now < s.validAt+ledger.Window {
		s.n.Run(time.Second)
	}
	if delay := s.n.Now - s.validAt; delay > limit {
		t.Errorf("the feed is live %v after the last invalid response, expected at most %v", delay, limit)
	}
	for version, count := range s.requestCounts {
		if count > ledger.MaxRequestsPerVersion {
			t.Errorf("version %d has had %d requests", version, count)
		}
	}
}

func TestRefusedResponsesCountTowardTheVersionsThatTheyName(t *testing.T) {
	t.Parallel()
	forEachRefusal(t, func(t *testing.T, s *refusedSource) {
		s.validAt = s.n.Now + 90*time.Second
		s.n.Run(s.validAt - s.n.Now)
		s.requireRecovery(t, 20*time.Second)
	})
}

func TestRefusedVersionThatStaysKeepsItsLimitAndALateRequest(t *testing.T) {
	t.Parallel()
	forEachRefusal(t, func(t *testing.T, s *refusedSource) {
		s.validAt, s.stoppedAt = s.n.Now+2*time.Minute, s.n.Now+s.descriptor.Contract.Period
		s.n.Run(s.validAt - s.n.Now)
		s.stoppedAt = wire.Never
		s.requireRecovery(t, ledger.MaxPauseGap)
	})
}

func TestItemThatHasNeverBeenValidKeepsTheLimitOfItsVersion(t *testing.T) {
	t.Parallel()
	n := coretest.NewBatchNetwork(t, 4)
	n.StopItem("coin0")
	respond := n.RespondToItem
	n.RespondToItem = func(parameter string) driver.FetchResult {
		result := respond(parameter)
		if parameter == "coin0" {
			return result.RefuseItem()
		}
		return result
	}
	ids := subscribeCoins(n.Tabs, 4, 100)
	n.Run(9 * time.Minute)
	if count := n.ParameterCounts["coin0"]; count < 2 || count > ledger.MaxRequestsPerVersion {
		t.Errorf("the refused version has had %d requests, expected 2 to %d", count, ledger.MaxRequestsPerVersion)
	}
	if count := countStatuses(n.Tabs, ids[1:], driver.StatusLive); count < 3*len(n.Tabs) {
		t.Errorf("%d subscriptions of the other feeds are live, expected %d", count, 3*len(n.Tabs))
	}
}

// See journal/fixes/cost-1-refused-item-without-a-record.md.
func TestRefusedVersionOfAnItemKeepsItsLimitAcrossRestarts(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "cost-1", "the refused version has had", func(t *testing.T) {
		n, disks := coretest.NewBatchNetwork(t, 0), coretest.NewDisks(3)
		n.StopItem("coin0")
		respond := n.RespondToItem
		n.RespondToItem = func(parameter string) driver.FetchResult { return new(respond(parameter)).RefuseItem() }
		for range 5 {
			n.RestartAll(disks, coretest.NewBatchedDescriptor("coin0"))
			n.Run(time.Minute)
		}
		if count := n.ParameterCounts["coin0"]; count > ledger.MaxRequestsPerVersion {
			t.Errorf("the refused version has had %d requests, expected at most %d", count, ledger.MaxRequestsPerVersion)
		}
	})
}
