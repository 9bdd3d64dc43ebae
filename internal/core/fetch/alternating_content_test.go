package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// checkAlternatingContent runs feeds without versions whose content switches between two values every 2 to 12 s.
func checkAlternatingContent(t *testing.T, contract core.Contract) {
	for seed := range uint64(8) {
		n, changeCount := coretest.NewSeededNetwork(t, seed, 1), 0
		var change func()
		change = func() {
			changeCount++
			n.After(2*time.Second+time.Duration(n.Random.Int64N(int64(10*time.Second))), change)
		}
		change()
		n.Respond = func(*core.Descriptor) driver.FetchResult {
			return driver.FetchResult{Content: fmt.Append(nil, changeCount%2)}
		}
		n.SubscribeAll(&core.Descriptor{Source: "alternating", Name: "a", Contract: contract})
		n.Run(20 * time.Minute)
		for index, at := range n.RequestTimes[1:] {
			if gap := at - n.RequestTimes[index]; gap > time.Minute {
				t.Fatalf("seed %d: no request was made for %v, expected at most 1m", seed, gap)
			}
		}
	}
}

func TestPolledFeedWithAlternatingContentDoesNotStall(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "load-8", "no request was made for", func(t *testing.T) {
		checkAlternatingContent(t, core.Contract{IsUnversioned: true, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second})
	})
}

func TestSampledFeedWithAlternatingContentDoesNotStall(t *testing.T) {
	t.Parallel()
	checkAlternatingContent(t, core.Contract{IsUnversioned: true, Timing: record.TimingSampled, Period: 4 * time.Second})
}
