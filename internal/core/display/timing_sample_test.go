package display_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// A forged result can date its answer before its request.
func TestTimingSampleWithANegativeSpanGivesAnEstimate(t *testing.T) {
	n := coretest.NewNetwork(t, 1)
	p := n.Tabs[0].Peer
	f := fetch.FeedOf(p.Feeds.Get(n.Tabs[0].Subscribe(coretest.NewDescriptor("eth"), driver.SubscribeOptions{})))
	p.Display.OpenClock(f.Clock).AddTimingSample(coretest.Epoch, 0, p.Env.Now, -time.Minute, p.Env.Now)
	if _, isKnown := p.Display.EstimateClockOffset(f.AsDisplay()); !isKnown {
		t.Error("got no estimate, expected that of the sample")
	}
}
