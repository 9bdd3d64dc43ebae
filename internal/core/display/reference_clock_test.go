package display_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestFetcherWithAWrongReferenceClockMakesNoOtherWatcherStale(t *testing.T) {
	t.Parallel()
	for _, referenceError := range []time.Duration{30 * time.Second, -30 * time.Second} {
		for _, hasAsOf := range []bool{true, false} {
			t.Run(fmt.Sprint(referenceError, ", as_of ", hasAsOf), func(t *testing.T) {
				n := coretest.NewNetwork(t, 3)
				descriptor, watcher := buildSignedServer(hasAsOf)(n, 0), n.AddTab(driver.Options{IsReceiveOnly: true})
				for _, tab := range n.Tabs[:3] {
					tab.SetReferenceError(referenceError)
				}
				id := n.SubscribeAll(descriptor)
				n.Run(20 * time.Second)
				if liveTime := n.MeasureLiveTime(watcher, id, 2*time.Minute); liveTime < 119*time.Second {
					t.Errorf("the watcher with a correct reference was live for %v of 2 minutes", liveTime)
				}
			})
		}
	}
}

func TestFloorVetoesAnEarlierPublicationOnASlowDevice(t *testing.T) {
	t.Parallel()
	for _, isPrivate := range []bool{false, true} {
		n := coretest.NewNetwork(t, 1)
		tab, storedAt := n.Tabs[0], coretest.Epoch+n.Now.Milliseconds()
		tab.Peer.Env.Options.WallClock = tab.Peer.Env.Options.WallClock.Add(-2 * time.Minute)
		n.Respond = func(*core.Descriptor) driver.FetchResult {
			return driver.FetchResult{Content: []byte("earlier"), PublishedAt: storedAt - 13_000}
		}
		restored := core.Record{Version: uint64(storedAt - 120_000), PublishedAt: storedAt, Content: []byte("stored"), HasContent: true}
		restored.Hash = sha256.Sum256(restored.Content)
		id := tab.Subscribe(&core.Descriptor{Source: "prices", Contract: unversionedContract}, driver.SubscribeOptions{IsPrivate: isPrivate, Restored: restored.Encode()})
		if n.Run(time.Minute); tab.Values[id].Record != nil {
			t.Errorf("private %v: %q is displayed, expected no value", isPrivate, tab.Values[id].Record.Content)
		}
	}
}

func TestOriginThatAllowsCachingIsLiveByItsAgeOrItsPublishTimes(t *testing.T) {
	t.Parallel()
	for _, hasAge := range []bool{false, true} {
		n := coretest.NewNetwork(t, 3)
		n.Respond = func(*core.Descriptor) driver.FetchResult {
			publishedAt := n.Now.Truncate(500 * time.Millisecond).Milliseconds()
			result := driver.FetchResult{Version: uint64(publishedAt), Content: fmt.Append(nil, publishedAt), MaxAge: time.Minute, HasAge: hasAge, AgeBound: time.Second}
			if !hasAge {
				result.PublishedAt, result.AgeBound = coretest.Epoch+publishedAt, time.Minute
			}
			return result
		}
		id := n.SubscribeAll(&core.Descriptor{Source: "prices", Contract: core.Contract{Timing: record.TimingSampled, Period: 2 * time.Second}})
		n.Run(10 * time.Second)
		if liveTime := n.MeasureLiveTime(n.Tabs[0], id, 2*time.Minute); liveTime < 119*time.Second {
			t.Errorf("Age %v: the feed was live for %v of 2 minutes", hasAge, liveTime)
		}
	}
}

func TestFeedIsLiveSoonAfterItsProvidersClockWasBrieflyAhead(t *testing.T) {
	cases := map[string]timesCase{}
	for _, lead := range []time.Duration{20 * time.Second, time.Hour} {
		// The fault ends 10 s before the final window.
		getClockError := func(elapsed time.Duration) time.Duration {
			return during(4*time.Second, lead)(elapsed - timesRunTime + finalWindow + 14*time.Second)
		}
		cases[lead.String()] = timesCase{contract: core.Contract{Timing: record.TimingDeclared, Period: 3 * time.Second}, fields: "pa", getClockError: getClockError, minFinalLive: 0.95}
	}
	runTimesCases(t, cases, "unsigned", "batched", "private")
}

// The feed has a version every 3 s, so the replica reaches the stored one within 10 minutes.
func TestReplicaWithoutTimesThatLagsBy9MinutesDoesNotLowerTheFloor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		n := coretest.NewSeededNetwork(t, seed, 1)
		n.Run(time.Duration(seed) * 300 * time.Millisecond)
		descriptor := &core.Descriptor{Source: "prices", Contract: core.Contract{Timing: record.TimingDeclared, Period: 3 * time.Second}}
		n.Respond = func(*core.Descriptor) driver.FetchResult {
			return driver.FetchResult{Version: 1000 + n.GetVersion(descriptor), Content: fmt.Append(nil, n.GetVersion(descriptor))}
		}
		storedVersion := 1180 + n.GetVersion(descriptor)
		id := n.Tabs[0].Subscribe(descriptor, driver.SubscribeOptions{IsPrivate: seed%2 == 0, Restored: encodeItemRecord(storedVersion)})
		if n.Run(2 * time.Minute); n.Tabs[0].Values[id].Record != nil {
			t.Errorf("seed %d: version %d is displayed, expected none below %d", seed, n.Tabs[0].Values[id].Record.Version, storedVersion)
		}
	}
}
