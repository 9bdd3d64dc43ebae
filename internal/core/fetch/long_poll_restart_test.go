package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// longPollHost answers a tab's requests like a provider that holds each until its version exceeds the named one.
type longPollHost struct {
	*coretest.Tab
	source        *coretest.Source
	hasHeartbeats bool
}

func (h longPollHost) Fetch(request driver.FetchRequest) {
	const checkInterval, holdTime = 100 * time.Millisecond, 20 * time.Second
	var check func(elapsed time.Duration)
	check = func(elapsed time.Duration) {
		result := h.source.Build()
		isHeld := request.HasKnownVersion && result.Version <= request.KnownVersion
		if isHeld && h.hasHeartbeats {
			result.Outcome, result.IsHeartbeat = driver.OutcomeUnchanged, elapsed < holdTime
		} else if isHeld {
			result = driver.FetchResult{Outcome: driver.OutcomeFailed}
		}
		isLast := !isHeld || elapsed >= holdTime
		if isLast || (h.hasHeartbeats && elapsed > 0 && elapsed%schedule.HeartbeatInterval == 0) {
			h.CallAfter(coretest.Latency, func(now core.Time) { h.Peer.HandleFetchResult(now, request.ID, result) })
		}
		if !isLast {
			h.Network.After(checkInterval, func() { check(elapsed + checkInterval) })
		}
	}
	h.Network.After(coretest.Latency, func() { check(0) })
}

func TestLongPollFollowsARestartedNumbering(t *testing.T) {
	for _, kind := range []string{"signed", "times", "no times"} {
		for _, tabCount := range []int{1, 8} {
			for _, hasHeartbeats := range []bool{true, false} {
				t.Run(fmt.Sprint(kind, "/", tabCount, " tabs/heartbeats ", hasHeartbeats), func(t *testing.T) {
					t.Parallel()
					n := coretest.NewNetwork(t, tabCount)
					s := coretest.NewSource(n, 2*time.Second, kind)
					s.Descriptor.Contract.Timing, s.Descriptor.Contract.MinInterval = record.TimingLongPoll, 2*time.Second
					for _, tab := range n.Tabs {
						tab.Peer.Env.Host = longPollHost{tab, s, hasHeartbeats}
					}
					n.SubscribeAll(s.Descriptor)
					n.Run(time.Minute)
					s.RequireRecovery(driver.FreshnessBound)
					s.Shift -= s.GetVersion()
					s.RequireRecovery(2 * coretest.RecoveryLimit)
				})
			}
		}
	}
}

// countingHost counts the requests of a longPollHost.
type countingHost struct {
	longPollHost
	requestCount *int
}

func (h countingHost) Fetch(request driver.FetchRequest) {
	*h.requestCount++
	h.longPollHost.Fetch(request)
}

func TestLongPollWithoutAMinIntervalCostsOneRequestPerUpdate(t *testing.T) {
	const duration, period = 5 * time.Minute, 3 * time.Second
	for _, kind := range []string{"signed", "times", "no times"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n, requestCount := coretest.NewNetwork(t, 4), 0
			s := coretest.NewSource(n, period, kind)
			s.Descriptor.Contract.Timing = record.TimingLongPoll
			for _, tab := range n.Tabs {
				tab.Peer.Env.Host = countingHost{longPollHost{tab, s, true}, &requestCount}
			}
			n.SubscribeAll(s.Descriptor)
			n.Run(duration)
			if cost := float64(requestCount) / float64(duration/period); cost > 1.05 {
				t.Errorf("an update cost %.2f requests, expected at most 1.05", cost)
			}
			s.RequireRecovery(driver.FreshnessBound)
		})
	}
}
