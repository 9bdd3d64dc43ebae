package core

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestFetcherWithAWrongReferenceClockMakesNoOtherWatcherStale(t *testing.T) {
	t.Parallel()
	for _, referenceError := range []time.Duration{30 * time.Second, -30 * time.Second} {
		for _, hasAsOf := range []bool{true, false} {
			t.Run(fmt.Sprint(referenceError, ", as_of ", hasAsOf), func(t *testing.T) {
				n := newTestNetwork(t, 3)
				descriptor, watcher := buildSignedServer(hasAsOf)(n, 0), n.addTab(driver.Options{IsReceiveOnly: true})
				for _, tab := range n.tabs[:3] {
					tab.setReferenceError(referenceError)
				}
				id := n.subscribeAll(descriptor)
				n.run(20 * time.Second)
				if liveTime := n.measureLiveTime(watcher, id, 2*time.Minute); liveTime < 119*time.Second {
					t.Errorf("the watcher with a correct reference was live for %v of 2 minutes", liveTime)
				}
			})
		}
	}
}

func TestFloorVetoesAnEarlierPublicationOnASlowDevice(t *testing.T) {
	t.Parallel()
	for _, isPrivate := range []bool{false, true} {
		n := newTestNetwork(t, 1)
		tab, storedAt := n.tabs[0], testEpoch+n.now.Milliseconds()
		tab.peer.env.Options.WallClock = tab.peer.env.Options.WallClock.Add(-2 * time.Minute)
		n.respond = func(*Descriptor) driver.FetchResult {
			return driver.FetchResult{Content: []byte("earlier"), PublishedAt: storedAt - 13_000}
		}
		restored := Record{Version: uint64(storedAt - 120_000), PublishedAt: storedAt, Content: []byte("stored"), HasContent: true}
		restored.Hash = sha256.Sum256(restored.Content)
		id := tab.subscribe(&Descriptor{Source: "prices", Contract: unversionedContract}, driver.SubscribeOptions{IsPrivate: isPrivate, Restored: restored.Encode()})
		if n.run(time.Minute); tab.values[id].Record != nil {
			t.Errorf("private %v: %q is displayed, expected no value", isPrivate, tab.values[id].Record.Content)
		}
	}
}

func TestOriginThatAllowsCachingIsLiveByItsAgeOrItsPublishTimes(t *testing.T) {
	t.Parallel()
	for _, hasAge := range []bool{false, true} {
		n := newTestNetwork(t, 3)
		n.respond = func(*Descriptor) driver.FetchResult {
			publishedAt := n.now.Truncate(500 * time.Millisecond).Milliseconds()
			result := driver.FetchResult{Version: uint64(publishedAt), Content: fmt.Append(nil, publishedAt), MaxAge: time.Minute, HasAge: hasAge, AgeBound: time.Second}
			if !hasAge {
				result.PublishedAt, result.AgeBound = testEpoch+publishedAt, time.Minute
			}
			return result
		}
		id := n.subscribeAll(&Descriptor{Source: "prices", Contract: Contract{Timing: record.TimingSampled, Period: 2 * time.Second}})
		n.run(10 * time.Second)
		if liveTime := n.measureLiveTime(n.tabs[0], id, 2*time.Minute); liveTime < 119*time.Second {
			t.Errorf("Age %v: the feed was live for %v of 2 minutes", hasAge, liveTime)
		}
	}
}
