package fetch_test

import (
	"math"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestFractionalCapsLimitAllPeersTogether(t *testing.T) {
	const peerCount, minuteCount = 1500, 6
	for _, perMinute := range []float64{0, 1000.0 / 150_000, 0.5, 1, 2.5} {
		var counts [minuteCount]float64
		for index := range peerCount {
			var limit fetch.RequestCap
			limit.SetLimit(driver.ClockBase, perMinute, (float64(index)+0.5)/peerCount)
			for elapsed := time.Duration(0); elapsed < minuteCount*time.Minute; elapsed += time.Second {
				if limit.HasToken(driver.ClockBase+elapsed, 0) {
					limit.Charge(driver.ClockBase + elapsed)
					counts[elapsed/time.Minute]++
				}
			}
		}
		for minute, count := range counts {
			if expected := perMinute * peerCount; count > math.Ceil(expected) || count < 0.97*expected {
				t.Errorf("cap %v: %v requests in minute %d, expected %v", perMinute, count, minute, expected)
			}
		}
	}
}

func TestIdlePeersDoNotCollectFractionalTokens(t *testing.T) {
	holderCount := 0
	for index := range 1500 {
		var limit fetch.RequestCap
		limit.SetLimit(driver.ClockBase, 1.0/150, (float64(index)+0.5)/1500)
		if limit.HasToken(driver.ClockBase+24*time.Hour, 0) {
			holderCount++
		}
	}
	if holderCount != 10 {
		t.Errorf("%d of 1500 idle peers have a token under a cap of 1/150, expected 10", holderCount)
	}
}

func TestCapsCountTheDriversRequestsAndSpareThePrivateFeeds(t *testing.T) {
	tab := coretest.NewNetwork(t, 1).Tabs[0]
	p := tab.Peer
	capped := coretest.NewFeed(func(f *fetch.Feed) { f.Descriptor, f.MaxRequestsPerMinute = &core.Descriptor{Source: "capped"}, 5 })
	public, private := coretest.NewFeed(func(f *fetch.Feed) { f.Descriptor = &core.Descriptor{Source: "public"} }), coretest.NewFeed(func(f *fetch.Feed) { f.Descriptor, f.IsPrivate = &core.Descriptor{Source: "private"}, true })
	takeTokens := func(f *fetch.Feed) (count int) {
		for count < 100 && p.Fetch.TakeRequestToken(f) {
			count++
		}
		return count
	}

	tab.Call(func(now core.Time) { p.SetRequestCap(now, 10) })
	p.Fetch.TakeRequestToken(capped)
	tab.Call(func(now core.Time) { p.ChargeRequest(now, "capped", true) })
	// The source keeps one of its 5 tokens for the application.
	if counts, expected := [...]int{takeTokens(capped), takeTokens(public), takeTokens(private)}, [...]int{2, 6, 100}; counts != expected {
		t.Errorf("the capped, public and private feeds got %v tokens, expected %v", counts, expected)
	}
	tab.Call(func(now core.Time) { p.SetRequestCap(now, math.Inf(1)) })
	if !p.Fetch.HasRequestToken(public) {
		t.Error("an infinite cap refuses a request")
	}
}
