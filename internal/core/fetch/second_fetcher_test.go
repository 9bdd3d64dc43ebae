package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// With slow links a request has no second announcement, so its member has no further timer.
func TestSecondFetcherHasOneRequestOpenAtATime(t *testing.T) {
	for _, extraDelay := range []time.Duration{0, 600 * time.Millisecond} {
		t.Run(fmt.Sprint("delay ", extraDelay), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewNetwork(t, 40)
			for index := range 6 {
				descriptor := coretest.NewDescriptor(fmt.Sprint("coin", index))
				descriptor.Contract.Period = 10 * time.Second
				n.SubscribeAll(descriptor)
			}
			n.Run(time.Minute)
			n.ExtraDelay = extraDelay
			n.Run(time.Minute)
			secondCount := 0
			n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
				for _, tab := range n.Tabs {
					if err := tab.Peer.Fetch.CheckInvariants(); err != nil {
						t.Errorf("tab %d at %v: %v", tab.Index, n.Now, err)
					}
					for _, q := range tab.Peer.Fetch.Fetcher.Requests {
						secondCount += q.Feed.GetFetcherIndex()
					}
				}
				return n.BuildResponse(descriptor)
			}
			if n.Run(3 * time.Minute); secondCount == 0 {
				t.Error("no second fetcher made a request, expected some")
			}
		})
	}
}
