package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// The executions of these tests have twins that give a peer the same inputs and need the opposite answer. The journal has each pair.

func TestFirstEarlyPublicationIsMarkedInTime(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K3", "a mark was late by [1-9]", func(t *testing.T) {
		// A delay of every slot but one makes that one 8 s early.
		getDelay := func(elapsed time.Duration) time.Duration {
			return 8*time.Second - during(time.Second, 8*time.Second)(elapsed)
		}
		timesCase{contract: slowContract, interval: slowContract.Period, fields: "pad", getDelay: getDelay}.run(t, "unsigned")
	})
}

func TestFirstLateTimerMarksInTime(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K4", "the pushed status is still live", func(t *testing.T) {
		n, descriptor := newTestNetwork(t, 3), newTestDescriptor("eth")
		id := n.subscribeAll(descriptor)
		n.run(20 * time.Second)
		tab := n.tabs[0]
		deadline := Time(tab.values[id].Record.Version)*descriptor.Contract.Period + driver.FreshnessBound
		n.isCut = func(_, _ *testTab) bool { return true }
		n.respond = func(*Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
		n.run(deadline - 500*time.Millisecond - n.now)
		// The tab gets no CPU time for 800 ms.
		tab.isStopped = true
		if n.run(800 * time.Millisecond); tab.values[id].Status == driver.StatusLive {
			t.Errorf("the pushed status is still live %v after the deadline", n.now-deadline)
		}
	})
}

func TestProviderWhoseTimesAreBehindItsDateIsLive(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K24", "the final live fraction is 0.00", func(t *testing.T) {
		advanceDate := func(_ time.Duration, result *driver.FetchResult) { result.Date += 20_000 }
		timesCase{contract: declaredContract, interval: declaredContract.Period, fields: "pad", getClockError: returnAlways(-20 * time.Second), editResult: advanceDate, minFinalLive: 0.9}.run(t, "unsigned")
	})
}

func TestNodeThatAlwaysLagsByUnderAMinuteWithoutDateIsNotLive(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "freshness-7", "a mark was late by 2[0-9]", func(t *testing.T) {
		const blockTime = 250 * time.Millisecond
		timesCase{contract: sampledContract, interval: blockTime, fields: "p", blockTime: blockTime, getLag: returnAlways(30 * time.Second)}.run(t, "unsigned")
	})
}

// The sweeps stop at the first late mark, so they need no fixed seed to fail.
func TestNoSeedOfLaggingReplicasMakesAMarkLate(t *testing.T) {
	t.Parallel()
	for name, measureExcess := range map[string]func(t *testing.T, seed uint64) time.Duration{
		"a period without publish times": func(t *testing.T, seed uint64) time.Duration {
			return replicaCase{contract: Contract{Timing: record.TimingDeclared, Period: 2 * time.Second, Jitter: 50 * time.Millisecond}, laggingFraction: 0.1}.run(t, seed).excess
		},
		"a slow device": func(t *testing.T, seed uint64) time.Duration {
			return chainCase{behindFraction: 0.1, clockError: -5 * time.Second}.run(t, seed).excess
		},
		"half of the answers behind": func(t *testing.T, seed uint64) time.Duration {
			return chainCase{behindFraction: 0.5}.run(t, seed).excess
		},
		"half of a private feed's answers behind": func(t *testing.T, seed uint64) time.Duration {
			return chainCase{behindFraction: 0.5, isPrivate: true}.run(t, seed).excess
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.ExpectFailure(t, "K2", `seed \d+: a mark was late by`, func(t *testing.T) {
				for seed := range uint64(1000) {
					if excess := measureExcess(t, seed); excess > 0 {
						t.Fatalf("seed %d: a mark was late by %v", seed, excess)
					}
				}
			})
		})
	}
}
