package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestStalledProviderAnswersAtMost8RequestsWithOneVersion(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]coretest.UnreliableSource{
		"2s":            {Timing: record.TimingDeclared, Period: 2 * time.Second},
		"5s":            {Timing: record.TimingDeclared, Period: 5 * time.Second},
		"hint":          {Timing: record.TimingHint},
		"blind":         {},
		"batched 2s":    {Timing: record.TimingDeclared, Period: 2 * time.Second, IsBatched: true},
		"batched blind": {IsBatched: true},
	} {
		source.IsFast = true
		// The longest stall can take 7 of a version's requests, so the next version has no deadline.
		for seed, test := range []struct{ duration, maxDelay time.Duration }{
			{8 * time.Second, coretest.DeliveryLimit}, {20 * time.Second, coretest.DeliveryLimit}, {100 * time.Second, 0}, {30 * time.Second, coretest.DeliveryLimit},
		} {
			t.Run(fmt.Sprint(name, "/", test.duration), func(t *testing.T) {
				t.Parallel()
				n := coretest.NewUnreliableNetwork(t, uint64(seed), source)
				n.SampleValues(90 * time.Second)
				n.StalledUntil = n.Now + test.duration
				n.SampleValues(test.duration + time.Minute)
				n.RequireLimits(test.maxDelay)
			})
		}
	}
}

// A split may delay a feed by its own length and the return of the share. A pause may use up the requests of a version.
func TestFeedsSurviveARollingRestartAndSplits(t *testing.T) {
	t.Parallel()
	const splitDelay = time.Minute + coretest.DeliveryLimit
	for name, test := range map[string]struct {
		source   coretest.UnreliableSource
		maxDelay time.Duration
	}{
		"2s":                   {coretest.UnreliableSource{Timing: record.TimingDeclared, Period: 2 * time.Second}, coretest.DeliveryLimit},
		"batched jumps":        {coretest.UnreliableSource{Timing: record.TimingDeclared, Period: 3 * time.Second, IsBatched: true, HasJumps: true}, splitDelay},
		"batched restarts":     {coretest.UnreliableSource{Timing: record.TimingDeclared, Period: 3 * time.Second, IsBatched: true, HasRestarts: true}, splitDelay},
		"batched lagging":      {coretest.UnreliableSource{Timing: record.TimingHint, IsBatched: true, IsLagging: true, HasGlitches: true}, splitDelay},
		"blind pauses":         {coretest.UnreliableSource{HasPause: true}, 0},
		"batched blind pauses": {coretest.UnreliableSource{IsBatched: true, HasPause: true}, 0},
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, "/seed ", seed), func(t *testing.T) {
				t.Parallel()
				n := coretest.NewUnreliableNetwork(t, seed, test.source)
				n.RunFaults()
				n.RequireLimits(test.maxDelay)
			})
		}
	}
}
