package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// The polls before the hang use three requests, and no answer has shown the pause.
func TestBlindFeedKeepsItsLimitIfAHangStartsEarlyInItsPause(t *testing.T) {
	t.Parallel()
	for seed := uint64(0); seed < 8 && !t.Failed(); seed++ {
		n := coretest.NewSeededNetwork(t, seed, 3)
		s := coretest.NewStoppableSource(n, countedContracts["blind"], 4*time.Second)
		n.SubscribeAll(s.Descriptor)
		n.Run(time.Minute)
		outageInPause{10 * time.Second, 40 * time.Second, true}.start(s)
		n.Run(11 * time.Minute)
		checkVersionLimit(s, t)
	}
}

// checkGapsAfterRecovery runs outage during the pause of one of a provider's two feeds.
func checkGapsAfterRecovery(t *testing.T, outage outageInPause) {
	for seed := uint64(0); seed < 8 && !t.Failed(); seed++ {
		n := coretest.NewSeededNetwork(t, seed, 3)
		s := newFastDeclaredSource(n)
		healthy, respondPaused := *s.Descriptor, n.Respond
		healthy.Name = "healthy"
		n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
			if descriptor.Name != healthy.Name {
				return respondPaused(descriptor)
			}
			version := n.GetVersion(descriptor)
			return driver.FetchResult{Version: version, Content: fmt.Append(nil, version), AsOf: coretest.Epoch + n.Now.Milliseconds()}
		}
		n.SubscribeAll(s.Descriptor)
		n.SubscribeAll(&healthy)
		n.Run(time.Minute)
		recoveredAt := outage.start(s)
		n.Run(outage.delay + outage.duration + 370*time.Second)
		checkRequestGaps(s, t, recoveredAt)
	}
}

// The outage ends before the seventh request of the paused version.
func TestPausedFeedIsRequestedEveryFiveMinutesAfterItsProviderRecovers(t *testing.T) {
	t.Parallel()
	checkGapsAfterRecovery(t, outageInPause{70 * time.Second, 100 * time.Second, false})
}

// The seventh request fails, and the recovery of the provider's other feed prompts the last request of the paused version.
func TestPausedFeedIsRequestedEveryFiveMinutesAfterItsSeventhRequestFails(t *testing.T) {
	t.Parallel()
	checkGapsAfterRecovery(t, outageInPause{140 * time.Second, 100 * time.Second, false})
}
