package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestGapsInVersionNumbersMakeNoMarkLateAfterShortOutages(t *testing.T) {
	t.Parallel()
	const period, versionStep = 5 * time.Second, 2
	for _, jitter := range []time.Duration{0, 2 * time.Second} {
		// A quarter of the publications use nearly all of the jitter.
		getPublishTime := func(slot Time) Time {
			return slot*period + Time((uint64(slot)*0x9E3779B97F4A7C15>>40)%4/3)*jitter*19/20
		}
		for seed := range uint64(20) {
			n := newSeededTestNetwork(t, seed, 3)
			descriptor := &Descriptor{Source: "gaps", Name: "a", Contract: Contract{Timing: record.TimingDeclared, Period: period, Jitter: jitter}}
			n.respond = func(*Descriptor) driver.FetchResult {
				if n.now%(23*time.Second+time.Duration(seed)*100*time.Millisecond) < 4*time.Second {
					return driver.FetchResult{Outcome: driver.OutcomeFailed}
				}
				slot := n.now / period
				if n.now < getPublishTime(slot) {
					slot--
				}
				version := versionStep * uint64(slot+1)
				return driver.FetchResult{Version: version, Content: fmt.Append(nil, version)}
			}
			n.requireNoOutdatedLiveValue(n.subscribeAll(descriptor), 10*time.Minute, func(version uint64) Time { return getPublishTime(Time(version / versionStep)) })
		}
	}
}
