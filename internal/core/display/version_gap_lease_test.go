package display_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestGapsInVersionNumbersMakeNoMarkLateAfterShortOutages(t *testing.T) {
	t.Parallel()
	const period, versionStep = 5 * time.Second, 2
	for _, jitter := range []time.Duration{0, 2 * time.Second} {
		// A quarter of the publications use nearly all of the jitter.
		getPublishTime := func(slot core.Time) core.Time {
			return slot*period + core.Time((uint64(slot)*0x9E3779B97F4A7C15>>40)%4/3)*jitter*19/20
		}
		for seed := range uint64(20) {
			n := coretest.NewSeededNetwork(t, seed, 3)
			descriptor := &core.Descriptor{Source: "gaps", Name: "a", Contract: core.Contract{Timing: record.TimingDeclared, Period: period, Jitter: jitter}}
			n.Respond = func(*core.Descriptor) driver.FetchResult {
				if n.Now%(23*time.Second+time.Duration(seed)*100*time.Millisecond) < 4*time.Second {
					return driver.FetchResult{Outcome: driver.OutcomeFailed}
				}
				slot := n.Now / period
				if n.Now < getPublishTime(slot) {
					slot--
				}
				version := versionStep * uint64(slot+1)
				return driver.FetchResult{Version: version, Content: fmt.Append(nil, version)}
			}
			requireNoOutdatedLiveValue(n, n.SubscribeAll(descriptor), 10*time.Minute, func(version uint64) core.Time { return getPublishTime(core.Time(version / versionStep)) })
		}
	}
}
