package display_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestOneNeighborCannotPassOffAnOldStreamOfProofsAsLive(t *testing.T) {
	n := coretest.NewNetwork(t, 1)
	descriptor, relay := n.ServeOracle(time.Hour), n.Tabs[0]
	relay.Peer.Env.Options.WallClock = relay.Peer.Env.Options.WallClock.Add(-time.Hour)
	relay.SetReferenceError(-time.Hour)
	watcher := n.AddTab(driver.Options{IsReceiveOnly: true})
	id := n.SubscribeAll(descriptor)
	if liveTime := n.MeasureLiveTime(watcher, id, time.Minute); liveTime > 0 || watcher.Values[id].Record == nil {
		t.Errorf("got %+v after %v live, expected a value that is never live", watcher.Values[id], liveTime)
	}
}

func TestOracleIsLiveOnADeviceWhoseClockIsFast(t *testing.T) {
	n := coretest.NewNetwork(t, 8)
	descriptor, watcher := n.ServeOracle(0), n.AddTab(driver.Options{IsReceiveOnly: true})
	watcher.Peer.Env.Options.WallClock = watcher.Peer.Env.Options.WallClock.Add(time.Hour)
	id := n.SubscribeAll(descriptor)
	n.Run(30 * time.Second)
	if liveTime := n.MeasureLiveTime(watcher, id, time.Minute); liveTime < time.Minute {
		t.Errorf("the feed was live for %v of a minute", liveTime)
	}
}

func TestOracleCostsAboutOneRequestPerPeriodAndStaysLive(t *testing.T) {
	n := coretest.NewNetwork(t, 30)
	id := n.SubscribeAll(n.ServeOracle(0))
	n.Run(20 * time.Second)
	firstCount := len(n.RequestTimes)
	liveTime := n.MeasureLiveTime(n.Tabs[0], id, 10*time.Minute)
	requestCount := len(n.RequestTimes) - firstCount
	if t.Logf("%d requests in 300 periods, live for %v", requestCount, liveTime); requestCount > 330 || liveTime < 10*time.Minute {
		t.Error("expected at most 330 requests, and no stale time")
	}
}

func TestOracleWithADeclaredDelayIsLiveAndMarkedInTime(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 2 * time.Second, 10 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			const duration = 10 * time.Minute
			n := coretest.NewNetwork(t, 8)
			descriptor := n.ServeOracle(delay)
			descriptor.Contract.PublishDelay = delay
			id, liveCount, sampleCount := n.SubscribeAll(descriptor), 0, 0
			n.Run(10 * time.Second)
			for end := n.Now + duration; n.Now < end; n.Run(100 * time.Millisecond) {
				for _, tab := range n.Tabs {
					sampleCount++
					if staleAt := tab.Peer.GetStaleTime(id); staleAt != 0 {
						liveCount++
						nextAt := time.Duration(tab.Values[id].Record.PublishedAt-coretest.Epoch)*time.Millisecond + time.Second + delay
						if excess := staleAt + tab.Origin - nextAt - driver.FreshnessBound; excess > 0 {
							t.Fatalf("the lease of tab %d is %v too long at %v", tab.Index, excess, n.Now)
						}
					}
				}
			}
			if t.Logf("live in %d of %d readings", liveCount, sampleCount); liveCount < sampleCount*99/100 {
				t.Error("expected 99%")
			}
		})
	}
}

// Both providers publish every second.
func TestSampledFeedIsStale5SecondsAfterTheNextPublication(t *testing.T) {
	for _, test := range []struct {
		isOracle        bool
		period          time.Duration
		minLiveFraction float64
	}{
		{true, 2 * time.Second, 1}, {true, 3 * time.Second, 0.99}, {true, 4 * time.Second, 0.85}, {true, 20 * time.Second, 0.15},
		{false, 2 * time.Second, 1}, {false, 4 * time.Second, 0.99}, {false, 20 * time.Second, 0.2},
	} {
		t.Run(fmt.Sprint("oracle ", test.isOracle, "/", test.period), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewNetwork(t, 30)
			descriptor, getPublishTime := n.ServeOracle(0), func(shown *core.Record) core.Time {
				return time.Duration(shown.PublishedAt-coretest.Epoch) * time.Millisecond
			}
			if descriptor.Contract.Period = test.period; !test.isOracle {
				descriptor.Proof, getPublishTime = nil, func(shown *core.Record) core.Time { return time.Duration(shown.Version) * time.Second }
				n.Respond = func(*core.Descriptor) driver.FetchResult {
					return driver.FetchResult{Version: uint64(n.Now / time.Second), Content: fmt.Append(nil, n.Now.Truncate(time.Second))}
				}
			}
			id, start := n.SubscribeAll(descriptor), n.Now
			var liveCount, sampleCount float64
			for ; n.Now < start+5*time.Minute; n.Run(coretest.SampleInterval) {
				for _, tab := range n.Tabs {
					staleAt := tab.Peer.GetStaleTime(id)
					if n.Now > start+20*time.Second {
						liveCount, sampleCount = liveCount+float64(driver.CompareBools(staleAt != 0, false)), sampleCount+1
					}
					if staleAt == 0 {
						continue
					}
					if excess := staleAt + tab.Origin - getPublishTime(tab.Values[id].Record) - time.Second - driver.FreshnessBound; excess > 0 {
						t.Fatalf("the lease of tab %d is %v too long at %v", tab.Index, excess, n.Now)
					}
				}
			}
			if t.Logf("live fraction %.4f", liveCount/sampleCount); liveCount/sampleCount < test.minLiveFraction {
				t.Errorf("expected a live fraction of at least %v", test.minLiveFraction)
			}
		})
	}
}

func TestRelayWithoutTheCurveBlamesNoSender(t *testing.T) {
	n := coretest.NewNetwork(t, 2)
	descriptor, p := n.ServeOracle(0), n.Tabs[0].Peer
	descriptor.Proof = &proof.Policy{Scheme: proof.FindScheme("pyth-hermes")}
	f, sender := fetch.FeedOf(p.Feeds.Add(descriptor.ComputeID("test"), descriptor, false)), &network.Link{}
	eventCount := len(n.Tabs[0].Events)
	received := p.Feeds.VerifyRecord(f.AsFeed(), (&core.Record{Signature: []byte{1}}).Encode(), n.Tabs[1].Peer.Env.ID)
	if p.Delivery.DistrustLink(f.AsDelivery(), sender); received != nil || sender.DistrustedUntil != 0 || len(n.Tabs[0].Events) > eventCount {
		t.Errorf("got the record %v, distrust until %v and the events %v", received, sender.DistrustedUntil, n.Tabs[0].Events[eventCount:])
	}
}
