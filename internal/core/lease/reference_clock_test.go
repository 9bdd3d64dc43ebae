package lease_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/lease"
)

func TestReferenceClockNarrowsDriftsAndIsReplaced(t *testing.T) {
	const startedAt = time.Hour
	utc := time.Unix(1_800_000_000, 0)
	trueOffset := time.Duration(utc.UnixNano()) - startedAt
	var clock lease.ReferenceClock
	if _, _, isKnown := clock.GetOffsets(startedAt); isKnown {
		t.Fatal("a clock without a sample has offsets")
	}
	const ms = time.Millisecond
	for _, step := range []struct {
		name                                                string
		elapsed, earliest, latest, expectedMin, expectedMax time.Duration
	}{
		{"first sample", 0, -700 * ms, 400 * ms, -700 * ms, 400 * ms},
		{"overlapping sample", 0, -100 * ms, 1000 * ms, -100 * ms, 400 * ms},
		{"empty interval", 0, 200 * ms, 100 * ms, -100 * ms, 400 * ms},
		{"wide sample after drift", 1000 * time.Second, -time.Minute, time.Minute, -200 * ms, 500 * ms},
		{"disjoint sample", 1000 * time.Second, 2000 * ms, 3000 * ms, 2000 * ms, 3000 * ms},
	} {
		now := startedAt + step.elapsed
		clock.AddSample(now, utc.Add(step.elapsed+step.earliest), utc.Add(step.elapsed+step.latest))
		if minOffset, maxOffset, isKnown := clock.GetOffsets(now); !isKnown || minOffset-trueOffset != step.expectedMin || maxOffset-trueOffset != step.expectedMax {
			t.Errorf("%s: errors are %v to %v, expected %v to %v", step.name, minOffset-trueOffset, maxOffset-trueOffset, step.expectedMin, step.expectedMax)
		}
	}
}
