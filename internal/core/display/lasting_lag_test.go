package display_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestNodeThatAlwaysLagsByUnderAMinuteWithoutDateIsNotLive(t *testing.T) {
	t.Parallel()
	const blockTime = 250 * time.Millisecond
	timesCase{contract: sampledContract, interval: blockTime, fields: "p", blockTime: blockTime, getLag: returnAlways(30 * time.Second)}.run(t, "unsigned")
}

func TestNoSeedOfLaggingReplicasMakesAMarkLate(t *testing.T) {
	t.Parallel()
	for name, measureExcess := range map[string]func(t *testing.T, seed uint64) time.Duration{
		"a slow device": func(t *testing.T, seed uint64) time.Duration {
			return coretest.ChainCase{BehindFraction: 0.1, ClockError: -5 * time.Second}.Run(t, seed).Excess
		},
		"half of the answers behind": func(t *testing.T, seed uint64) time.Duration {
			return coretest.ChainCase{BehindFraction: 0.5}.Run(t, seed).Excess
		},
		"half of a private feed's answers behind": func(t *testing.T, seed uint64) time.Duration {
			return coretest.ChainCase{BehindFraction: 0.5, IsPrivate: true}.Run(t, seed).Excess
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(1000) {
				if excess := measureExcess(t, seed); excess > 0 {
					t.Fatalf("seed %d: a mark was late by %v", seed, excess)
				}
			}
		})
	}
}
