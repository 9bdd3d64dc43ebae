package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// checkCountAfterOutage stops a feed, and fails every request until failureCount have failed.
func checkCountAfterOutage(t *testing.T, failureCount int) {
	n := coretest.NewNetwork(t, 6)
	s := coretest.NewStoppableSource(n, countedContracts["declared"], 4*time.Second)
	n.SubscribeAll(s.Descriptor)
	n.Run(time.Minute + 2*time.Second)
	respond, failedCount := n.Respond, 0
	s.StoppedAt = n.Now
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		result := respond(descriptor)
		if failedCount < failureCount {
			failedCount++
			return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: time.Second}
		}
		return result
	}
	n.Run(9 * time.Minute)
	checkVersionLimit(s, t)
	s.StoppedAt = wire.Never
	n.Run(10 * time.Minute)
	requireCurrentVersion(s, t)
}

func TestFailuresOfAShortOutageCountTowardAStoppedVersion(t *testing.T) {
	t.Parallel()
	checkCountAfterOutage(t, ledger.MaxRequestsPerVersion/2)
}

func TestFailuresOfALongOutageCountTowardAStoppedVersion(t *testing.T) {
	t.Parallel()
	checkCountAfterOutage(t, ledger.MaxRequestsPerVersion)
}

// bill-4. The provider fails and publishes nothing for outageDuration, and serves its last version for another 6 s.
func TestFeedResumesSoonAfterItsProviderRestarts(t *testing.T) {
	t.Parallel()
	for _, period := range []time.Duration{2 * time.Second, 5 * time.Second, 12 * time.Second} {
		for _, outageDuration := range []time.Duration{8 * time.Second, 20 * time.Second} {
			for _, contract := range []core.Contract{{Timing: record.TimingDeclared, Period: period}, countedContracts["blind"]} {
				checkResumeAfterRestart(t, contract, period, outageDuration)
			}
		}
	}
}

func checkResumeAfterRestart(t *testing.T, contract core.Contract, period, outageDuration time.Duration) {
	n := coretest.NewNetwork(t, 3)
	s := coretest.NewStoppableSource(n, contract, period)
	n.SubscribeAll(s.Descriptor)
	n.Run(time.Minute + time.Second)
	respond, recoveredAt := n.Respond, n.Now+outageDuration
	s.StoppedAt = n.Now
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		if n.Now < recoveredAt {
			return driver.FetchResult{Outcome: driver.OutcomeThrottled}
		}
		return respond(descriptor)
	}
	n.Run(outageDuration + 6*time.Second)
	version, resumedAt := s.GetVersion(), n.Now
	s.StoppedAt = wire.Never
	for n.Tabs[0].Values[s.Descriptor.ComputeID("test")].Record.Version == version && n.Now < resumedAt+10*time.Minute {
		n.Run(time.Second)
	}
	if delay := n.Now - resumedAt; delay > 30*time.Second {
		t.Errorf("timing %v, period %v, outage of %v: the next version came %v after the provider resumed, expected at most 30s", contract.Timing, period, outageDuration, delay)
	}
}

// bill-4. The first answer after the outage has a version that no request had found before it.
func TestOverdueVersionThatIsFoundAfterAnOutageHasNoPromptRetry(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 3)
	s := coretest.NewStoppableSource(n, countedContracts["blind"], 7*time.Second)
	respond, recoveredAt := n.Respond, core.Time(0)
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		if n.Now < recoveredAt {
			return driver.FetchResult{Outcome: driver.OutcomeFailed}
		}
		result := respond(descriptor)
		result.PublishedAt = coretest.Epoch + min(n.Now, s.StoppedAt).Truncate(s.Period).Milliseconds()
		return result
	}
	n.SubscribeAll(s.Descriptor)
	n.Run(time.Minute + s.Period - (n.Now+time.Minute)%s.Period)
	s.StoppedAt, recoveredAt = n.Now, n.Now+20*time.Second
	version := s.GetVersion()
	n.Run(32 * time.Second)
	s.StoppedAt = wire.Never
	if n.Run(30 * time.Second); n.Tabs[0].Values[s.Descriptor.ComputeID("test")].Record.Version <= version {
		t.Errorf("no version after %d is shown 30 s after the provider resumed, after requests at %v", version, s.RequestTimes[version])
	}
}
