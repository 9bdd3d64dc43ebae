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
