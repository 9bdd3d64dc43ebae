package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// deliveryLimit is the audit's limit for a version to reach a connected watcher.
const deliveryLimit = 25 * time.Second

func TestStalledProviderAnswersAtMost8RequestsWithOneVersion(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]unreliableSource{
		"2s":            {timing: record.TimingDeclared, period: 2 * time.Second},
		"5s":            {timing: record.TimingDeclared, period: 5 * time.Second},
		"hint":          {timing: record.TimingHint},
		"blind":         {},
		"batched 2s":    {timing: record.TimingDeclared, period: 2 * time.Second, isBatched: true},
		"batched blind": {isBatched: true},
	} {
		source.isFast = true
		// The longest stall can take 7 of a version's requests, so the next version has no deadline.
		for seed, test := range []struct{ duration, maxDelay time.Duration }{
			{8 * time.Second, deliveryLimit}, {20 * time.Second, deliveryLimit}, {100 * time.Second, 0}, {30 * time.Second, deliveryLimit},
		} {
			t.Run(fmt.Sprint(name, "/", test.duration), func(t *testing.T) {
				t.Parallel()
				n := newUnreliableNetwork(t, uint64(seed), source)
				n.sampleValues(90 * time.Second)
				n.stalledUntil = n.now + test.duration
				n.sampleValues(test.duration + time.Minute)
				n.requireLimits(test.maxDelay)
			})
		}
	}
}

// A split may delay a feed by its own length and the return of the share. A pause may use up the requests of a version.
func TestFeedsSurviveARollingRestartAndSplits(t *testing.T) {
	t.Parallel()
	const splitDelay = time.Minute + deliveryLimit
	for name, test := range map[string]struct {
		source   unreliableSource
		maxDelay time.Duration
	}{
		"2s":                   {unreliableSource{timing: record.TimingDeclared, period: 2 * time.Second}, deliveryLimit},
		"batched jumps":        {unreliableSource{timing: record.TimingDeclared, period: 3 * time.Second, isBatched: true, hasJumps: true}, splitDelay},
		"batched restarts":     {unreliableSource{timing: record.TimingDeclared, period: 3 * time.Second, isBatched: true, hasRestarts: true}, splitDelay},
		"batched lagging":      {unreliableSource{timing: record.TimingHint, isBatched: true, isLagging: true, hasGlitches: true}, splitDelay},
		"blind pauses":         {unreliableSource{hasPause: true}, 0},
		"batched blind pauses": {unreliableSource{isBatched: true, hasPause: true}, 0},
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, "/seed ", seed), func(t *testing.T) {
				t.Parallel()
				n := newUnreliableNetwork(t, seed, test.source)
				n.runFaults()
				n.requireLimits(test.maxDelay)
			})
		}
	}
}
