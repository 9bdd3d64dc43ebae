package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// checkCountAfterOutage stops a feed, and fails every request until failureCount have failed.
func checkCountAfterOutage(t *testing.T, failureCount int) {
	n := newTestNetwork(t, 6)
	s := newStoppableSource(n, countedContracts["declared"], 4*time.Second)
	n.subscribeAll(s.descriptor)
	n.run(time.Minute + 2*time.Second)
	respond, failedCount := n.respond, 0
	s.stoppedAt = n.now
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		result := respond(descriptor)
		if failedCount < failureCount {
			failedCount++
			return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: time.Second}
		}
		return result
	}
	n.run(9 * time.Minute)
	s.checkVersionLimit(t)
	s.stoppedAt = never
	n.run(10 * time.Minute)
	s.requireCurrentVersion(t)
}

func TestFailuresOfAShortOutageCountTowardAStoppedVersion(t *testing.T) {
	t.Parallel()
	checkCountAfterOutage(t, schedule.MaxRequestsPerVersion/2)
}

func TestFailuresOfALongOutageCountTowardAStoppedVersion(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K15", versionLimitFailure, func(t *testing.T) { checkCountAfterOutage(t, schedule.MaxRequestsPerVersion) })
}

// bill-4. The provider fails and publishes nothing for outageDuration, and serves its last version for another 6 s.
func TestFeedResumesSoonAfterItsProviderRestarts(t *testing.T) {
	t.Parallel()
	for _, period := range []time.Duration{2 * time.Second, 5 * time.Second, 12 * time.Second} {
		for _, outageDuration := range []time.Duration{8 * time.Second, 20 * time.Second} {
			for _, contract := range []Contract{{Timing: record.TimingDeclared, Period: period}, countedContracts["blind"]} {
				if contract.Timing == record.TimingNone && period == 12*time.Second && outageDuration == 20*time.Second {
					// The version's answers and failures leave one of its 8 requests, which must last for 10 minutes.
					t.Run("slow blind feed", func(t *testing.T) {
						knownbug.ExpectFailure(t, "K15 (cost)", "expected at most 30s", func(t *testing.T) { checkResumeAfterRestart(t, contract, period, outageDuration) })
					})
				} else {
					checkResumeAfterRestart(t, contract, period, outageDuration)
				}
			}
		}
	}
}

func checkResumeAfterRestart(t *testing.T, contract Contract, period, outageDuration time.Duration) {
	n := newTestNetwork(t, 3)
	s := newStoppableSource(n, contract, period)
	n.subscribeAll(s.descriptor)
	n.run(time.Minute + time.Second)
	respond, recoveredAt := n.respond, n.now+outageDuration
	s.stoppedAt = n.now
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		if n.now < recoveredAt {
			return driver.FetchResult{Outcome: driver.OutcomeThrottled}
		}
		return respond(descriptor)
	}
	n.run(outageDuration + 6*time.Second)
	version, resumedAt := s.getVersion(), n.now
	s.stoppedAt = never
	for n.tabs[0].values[s.descriptor.ComputeID("test")].Record.Version == version && n.now < resumedAt+10*time.Minute {
		n.run(time.Second)
	}
	if delay := n.now - resumedAt; delay > 30*time.Second {
		t.Errorf("timing %v, period %v, outage of %v: the next version came %v after the provider resumed, expected at most 30s", contract.Timing, period, outageDuration, delay)
	}
}

// bill-4. The first answer after the outage has a version that no request had found before it.
func TestOverdueVersionThatIsFoundAfterAnOutageHasNoPromptRetry(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 3)
	s := newStoppableSource(n, countedContracts["blind"], 7*time.Second)
	respond, recoveredAt := n.respond, Time(0)
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		if n.now < recoveredAt {
			return driver.FetchResult{Outcome: driver.OutcomeFailed}
		}
		result := respond(descriptor)
		result.PublishedAt = testEpoch + min(n.now, s.stoppedAt).Truncate(s.period).Milliseconds()
		return result
	}
	n.subscribeAll(s.descriptor)
	n.run(time.Minute + s.period - (n.now+time.Minute)%s.period)
	s.stoppedAt, recoveredAt = n.now, n.now+20*time.Second
	version := s.getVersion()
	n.run(32 * time.Second)
	s.stoppedAt = never
	if n.run(30 * time.Second); n.tabs[0].values[s.descriptor.ComputeID("test")].Record.Version <= version {
		t.Errorf("no version after %d is shown 30 s after the provider resumed, after requests at %v", version, s.requestTimes[version])
	}
}
