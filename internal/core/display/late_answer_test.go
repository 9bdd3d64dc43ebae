package display_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// Congested neighbors answer one subscription at once and another late, both with old records.
func TestCatchUpTimeoutStartsAgainAtALateAnswer(t *testing.T) {
	t.Parallel()
	n, descriptors := coretest.NewNetwork(t, 3), []*core.Descriptor{coretest.NewDescriptor("prompt"), coretest.NewDescriptor("late")}
	n.Run(2 * time.Minute)
	tab := n.AddVisitor()
	n.Respond = func(*core.Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
	ids := []core.FeedID{tab.Subscribe(descriptors[0], driver.SubscribeOptions{}), tab.Subscribe(descriptors[1], driver.SubscribeOptions{})}
	for index, delay := range []time.Duration{time.Second, display.CatchUpTimeout - 5*time.Second} {
		n.Run(delay)
		tab.RunAction(func(p *core.Internals) {
			f, result, checkedAt := fetch.FeedOf(p.Feeds.Get(ids[index])), n.SignResponse(descriptors[index], 1, 0), p.Env.Now-2*time.Minute
			p.Delivery.AcceptUpdate(f.AsDelivery(), p.Fetch.ParseResult(f, &result), feed.Notice{CheckedAt: checkedAt, LeaseAt: checkedAt}, nil, driver.OriginPeer, p.Env.Now)
		})
	}
	if n.Run(display.CatchUpTimeout - time.Second); tab.Values[ids[0]].Record != nil || tab.Values[ids[1]].Record != nil {
		t.Fatal("an outdated record is displayed before the neighbors have had time to catch up")
	}
	if n.Run(2 * time.Second); tab.Values[ids[0]].Record == nil || tab.Values[ids[1]].Record == nil {
		t.Error("an outdated record is not displayed although no peer fetches its feed")
	}
}
