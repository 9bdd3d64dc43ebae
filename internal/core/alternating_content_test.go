package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// checkAlternatingContent runs feeds without versions whose content switches between two values every 2 to 12 s.
func checkAlternatingContent(t *testing.T, contract Contract) {
	for seed := range uint64(8) {
		n, changeCount := newSeededTestNetwork(t, seed, 1), 0
		var change func()
		change = func() {
			changeCount++
			n.after(2*time.Second+time.Duration(n.random.Int64N(int64(10*time.Second))), change)
		}
		change()
		n.respond = func(*Descriptor) driver.FetchResult {
			return driver.FetchResult{Content: fmt.Append(nil, changeCount%2)}
		}
		n.subscribeAll(&Descriptor{Source: "alternating", Name: "a", Contract: contract})
		n.run(20 * time.Minute)
		for index, at := range n.requestTimes[1:] {
			if gap := at - n.requestTimes[index]; gap > time.Minute {
				t.Fatalf("seed %d: no request was made for %v, expected at most 1m", seed, gap)
			}
		}
	}
}

func TestPolledFeedWithAlternatingContentDoesNotStall(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "load-8", "no request was made for", func(t *testing.T) {
		checkAlternatingContent(t, Contract{IsUnversioned: true, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second})
	})
}

func TestSampledFeedWithAlternatingContentDoesNotStall(t *testing.T) {
	t.Parallel()
	checkAlternatingContent(t, Contract{IsUnversioned: true, Timing: record.TimingSampled, Period: 4 * time.Second})
}
