package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
)

// longPollHost answers a tab's requests like a provider that holds each until its version exceeds the named one.
type longPollHost struct {
	*testTab
	source        *testSource
	hasHeartbeats bool
}

func (h longPollHost) Fetch(request driver.FetchRequest) {
	const checkInterval, holdTime = 100 * time.Millisecond, 20 * time.Second
	var check func(elapsed time.Duration)
	check = func(elapsed time.Duration) {
		result := h.source.build()
		isHeld := request.HasKnownVersion && result.Version <= request.KnownVersion
		if isHeld && h.hasHeartbeats {
			result.Outcome, result.IsHeartbeat = driver.OutcomeUnchanged, elapsed < holdTime
		} else if isHeld {
			result = driver.FetchResult{Outcome: driver.OutcomeFailed}
		}
		isLast := !isHeld || elapsed >= holdTime
		if isLast || (h.hasHeartbeats && elapsed > 0 && elapsed%schedule.HeartbeatInterval == 0) {
			h.callAfter(testLatency, func(now Time) { h.peer.HandleFetchResult(now, request.ID, result) })
		}
		if !isLast {
			h.network.after(checkInterval, func() { check(elapsed + checkInterval) })
		}
	}
	h.network.after(testLatency, func() { check(0) })
}

func TestLongPollFollowsARestartedNumbering(t *testing.T) {
	for _, kind := range []string{"signed", "times", "no times"} {
		for _, tabCount := range []int{1, 8} {
			for _, hasHeartbeats := range []bool{true, false} {
				t.Run(fmt.Sprint(kind, "/", tabCount, " tabs/heartbeats ", hasHeartbeats), func(t *testing.T) {
					t.Parallel()
					n := newTestNetwork(t, tabCount)
					s := newTestSource(n, 2*time.Second, kind)
					s.descriptor.Contract.Timing, s.descriptor.Contract.MinInterval = record.TimingLongPoll, 2*time.Second
					for _, tab := range n.tabs {
						tab.peer.env.Host = longPollHost{tab, s, hasHeartbeats}
					}
					n.subscribeAll(s.descriptor)
					n.run(time.Minute)
					s.requireRecovery(driver.FreshnessBound)
					s.shift -= s.getVersion()
					s.requireRecovery(2 * recoveryLimit)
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
			n, requestCount := newTestNetwork(t, 4), 0
			s := newTestSource(n, period, kind)
			s.descriptor.Contract.Timing = record.TimingLongPoll
			for _, tab := range n.tabs {
				tab.peer.env.Host = countingHost{longPollHost{tab, s, true}, &requestCount}
			}
			n.subscribeAll(s.descriptor)
			n.run(duration)
			if cost := float64(requestCount) / float64(duration/period); cost > 1.05 {
				t.Errorf("an update cost %.2f requests, expected at most 1.05", cost)
			}
			s.requireRecovery(driver.FreshnessBound)
		})
	}
}
