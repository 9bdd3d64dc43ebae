package core

import (
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

// serveOracle makes the provider answer with the proofs of age ago, and returns the feed's descriptor.
func (n *testNetwork) serveOracle(age time.Duration) *Descriptor {
	return n.serveOracleOfGeneration(0, age)
}

// serveOracleOfGeneration is serveOracle with the keys of generation. The descriptor keeps the first ones.
func (n *testNetwork) serveOracleOfGeneration(generation mockoracle.Generation, age time.Duration) *Descriptor {
	scheme := proof.FindScheme("pyth-pro-ed25519")
	key, _ := hex.DecodeString(mockoracle.Generation(0).ListSigners()[scheme.Name].Keys[0])
	n.respond = func(*Descriptor) driver.FetchResult {
		properties, at := []string{"price", "exponent", "confidence", "feedUpdateTimestamp"}, time.UnixMilli(testEpoch).Add(n.now-age).Truncate(time.Second)
		update, _ := generation.BuildProUpdate("solana", []uint32{1}, properties, at)
		statement, _ := scheme.Parse(update, "1")
		return driver.FetchResult{Version: statement.Version, PublishedAt: statement.SignedAt, AsOf: statement.SignedAt, Content: statement.Content, Signature: update}
	}
	return &Descriptor{
		Source: "prices", Name: "1", Contract: Contract{Timing: record.TimingSampled, Period: 2 * time.Second},
		Proof: &proof.Policy{Scheme: scheme, Signers: proof.SignerSet{Threshold: 1, Keys: []string{string(key)}}},
	}
}

// measureLiveTime returns for how much of duration tab shows a feed as live.
func (n *testNetwork) measureLiveTime(tab *testTab, id FeedID, duration time.Duration) (liveTime time.Duration) {
	const step = 100 * time.Millisecond
	for range duration / step {
		if n.run(step); tab.values[id].Record != nil && tab.values[id].Status == driver.StatusLive {
			liveTime += step
		}
	}
	return liveTime
}

func TestOneNeighborCannotPassOffAnOldStreamOfProofsAsLive(t *testing.T) {
	n := newTestNetwork(t, 1)
	descriptor, relay := n.serveOracle(time.Hour), n.tabs[0]
	relay.peer.env.Options.WallClock = relay.peer.env.Options.WallClock.Add(-time.Hour)
	relay.setReferenceError(-time.Hour)
	watcher := n.addTab(driver.Options{IsReceiveOnly: true})
	id := n.subscribeAll(descriptor)
	if liveTime := n.measureLiveTime(watcher, id, time.Minute); liveTime > 0 || watcher.values[id].Record == nil {
		t.Errorf("got %+v after %v live, expected a value that is never live", watcher.values[id], liveTime)
	}
}

func TestOracleIsLiveOnADeviceWhoseClockIsFast(t *testing.T) {
	n := newTestNetwork(t, 8)
	descriptor, watcher := n.serveOracle(0), n.addTab(driver.Options{IsReceiveOnly: true})
	watcher.peer.env.Options.WallClock = watcher.peer.env.Options.WallClock.Add(time.Hour)
	id := n.subscribeAll(descriptor)
	n.run(30 * time.Second)
	if liveTime := n.measureLiveTime(watcher, id, time.Minute); liveTime < time.Minute {
		t.Errorf("the feed was live for %v of a minute", liveTime)
	}
}

func TestOracleCostsAboutOneRequestPerPeriodAndStaysLive(t *testing.T) {
	n := newTestNetwork(t, 30)
	id := n.subscribeAll(n.serveOracle(0))
	n.run(20 * time.Second)
	firstCount := len(n.requestTimes)
	liveTime := n.measureLiveTime(n.tabs[0], id, 10*time.Minute)
	requestCount := len(n.requestTimes) - firstCount
	if t.Logf("%d requests in 300 periods, live for %v", requestCount, liveTime); requestCount > 330 || liveTime < 10*time.Minute {
		t.Error("expected at most 330 requests, and no stale time")
	}
}

func TestOracleWithADeclaredDelayIsLiveAndMarkedInTime(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 2 * time.Second, 10 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			const duration = 10 * time.Minute
			n := newTestNetwork(t, 8)
			descriptor := n.serveOracle(delay)
			descriptor.Contract.PublishDelay = delay
			id, liveCount, sampleCount := n.subscribeAll(descriptor), 0, 0
			n.run(10 * time.Second)
			for end := n.now + duration; n.now < end; n.run(100 * time.Millisecond) {
				for _, tab := range n.tabs {
					sampleCount++
					if staleAt := tab.peer.GetStaleTime(id); staleAt != 0 {
						liveCount++
						nextAt := time.Duration(tab.values[id].Record.PublishedAt-testEpoch)*time.Millisecond + time.Second + delay
						if excess := staleAt + tab.origin - nextAt - driver.FreshnessBound; excess > 0 {
							t.Fatalf("the lease of tab %d is %v too long at %v", tab.index, excess, n.now)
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
			n := newTestNetwork(t, 30)
			descriptor, getPublishTime := n.serveOracle(0), func(shown *Record) Time { return time.Duration(shown.PublishedAt-testEpoch) * time.Millisecond }
			if descriptor.Contract.Period = test.period; !test.isOracle {
				descriptor.Proof, getPublishTime = nil, func(shown *Record) Time { return time.Duration(shown.Version) * time.Second }
				n.respond = func(*Descriptor) driver.FetchResult {
					return driver.FetchResult{Version: uint64(n.now / time.Second), Content: fmt.Append(nil, n.now.Truncate(time.Second))}
				}
			}
			id, start := n.subscribeAll(descriptor), n.now
			var liveCount, sampleCount float64
			for ; n.now < start+5*time.Minute; n.run(sampleInterval) {
				for _, tab := range n.tabs {
					staleAt := tab.peer.GetStaleTime(id)
					if n.now > start+20*time.Second {
						liveCount, sampleCount = liveCount+float64(driver.CompareBools(staleAt != 0, false)), sampleCount+1
					}
					if staleAt == 0 {
						continue
					}
					if excess := staleAt + tab.origin - getPublishTime(tab.values[id].Record) - time.Second - driver.FreshnessBound; excess > 0 {
						t.Fatalf("the lease of tab %d is %v too long at %v", tab.index, excess, n.now)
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
	n := newTestNetwork(t, 2)
	descriptor, p := n.serveOracle(0), n.tabs[0].peer
	descriptor.Proof = &proof.Policy{Scheme: proof.FindScheme("pyth-hermes")}
	f, sender := fetch.FeedOf(p.feeds.Add(descriptor.ComputeID("test"), descriptor, false)), &network.Link{}
	eventCount := len(n.tabs[0].events)
	received := p.feeds.VerifyRecord(f.AsFeed(), (&Record{Signature: []byte{1}}).Encode(), n.tabs[1].peer.env.ID)
	if p.delivery.DistrustLink(f.AsDelivery(), sender); received != nil || sender.DistrustedUntil != 0 || len(n.tabs[0].events) > eventCount {
		t.Errorf("got the record %v, distrust until %v and the events %v", received, sender.DistrustedUntil, n.tabs[0].events[eventCount:])
	}
}
