package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestGapsInVersionNumbersMakeNoMarkLateAfterShortOutages(t *testing.T) {
	t.Parallel()
	const period, versionStep = 5 * time.Second, 2
	for seed := range uint64(20) {
		n := newSeededTestNetwork(t, seed, 3)
		descriptor := &Descriptor{Source: "gaps", Name: "a", Contract: Contract{Timing: record.TimingDeclared, Period: period}}
		n.respond = func(*Descriptor) FetchResult {
			if n.now%(23*time.Second+time.Duration(seed)*100*time.Millisecond) < 4*time.Second {
				return FetchResult{Outcome: OutcomeFailed}
			}
			version := versionStep * uint64(n.now/period+1)
			return FetchResult{Version: version, Content: fmt.Append(nil, version)}
		}
		n.requireNoOutdatedLiveValue(n.subscribeAll(descriptor), 10*time.Minute, func(version uint64) Time { return Time(version/versionStep) * period })
	}
}
