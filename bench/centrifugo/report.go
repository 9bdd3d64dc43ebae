package centrifugo

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// buildReport delays each tab's receipts by its modelled TCP connection, and passes the displays to the simulator's checker in the order of their times.
func buildReport(load *workload.Workload, epoch time.Time, publications []check.Event, tabs []tab) *check.Report {
	var feeds []check.FeedInfo
	for _, feed := range load.Feeds {
		feeds = append(feeds, check.FeedInfo{Group: feed.Group.Name, Rank: feed.Rank})
	}
	observer := check.NewObserver(check.Options{Feeds: feeds})
	shard, states, traffics := observer.NewShard(), make([]check.Tab, len(tabs)), make([]check.Traffic, len(tabs))
	events := []check.Event{{Time: load.MeasureStart, Kind: check.KindMeasureStart}}
	for _, event := range publications {
		events = append(events, event, check.Event{Time: event.Time, Kind: check.KindFetched, Feed: event.Feed, Version: event.Version})
	}
	for slot := range tabs {
		shard.Observe(&states[slot], &check.Event{Kind: check.KindOpen, Tab: slot, Class: load.DrawTab(slot, 0).Class.Name})
		for _, feed := range load.DrawTabFeeds(slot, 0) {
			shard.Observe(&states[slot], &check.Event{Kind: check.KindSubscribe, Tab: slot, Feed: feed})
		}
		events, traffics[slot] = appendDisplays(events, load, epoch, slot, tabs[slot].listReceipts())
	}
	slices.SortStableFunc(events, func(a, b check.Event) int { return cmp.Compare(a.Time, b.Time) })
	for index := range events {
		if event := &events[index]; event.Kind == check.KindDisplay {
			shard.Observe(&states[event.Tab], event)
		} else {
			observer.ObserveGlobal(event)
		}
	}
	for slot := range tabs {
		shard.AddTraffic(&states[slot], load.MeasureStart, traffics[slot])
		shard.CloseTab(&states[slot], load.MeasureEnd)
	}
	observer.ObserveGlobal(&check.Event{Time: load.MeasureEnd, Kind: check.KindMeasureEnd})
	return observer.Finish()
}

// appendDisplays also returns the tab's traffic during the measurement. Its upload is the acknowledgements of TCP.
func appendDisplays(events []check.Event, load *workload.Workload, epoch time.Time, slot int, receipts []receipt) ([]check.Event, check.Traffic) {
	path, random := linkmodel.NewNetwork(load).GetBasePath(0), rand.NewPCG(load.Scenario.Seed, uint64(slot))
	uplink := linkmodel.NewUplink(load.MeasureStart, load.DrawTab(slot, 0).Class.UploadKbps)
	traffic := check.Traffic{MaxLinkCount: 1, LinkTime: load.MeasureEnd - load.MeasureStart}
	var stream linkmodel.Stream
	for _, received := range receipts {
		arrival := stream.DrawArrival(received.at.Sub(epoch), headerBytes+received.contentBytes, &path, random)
		if arrival >= load.MeasureEnd {
			break
		}
		events = append(events, check.Event{
			Time: arrival, Kind: check.KindDisplay, Tab: slot, Feed: received.feed, Version: received.version, Status: driver.StatusLive, Hash: received.hash,
		})
		if arrival >= load.MeasureStart {
			uplink.AcknowledgeSegments(arrival, headerBytes+received.contentBytes)
			traffic.DisplayedBytes += int64(received.contentBytes)
		}
	}
	traffic.UploadedBytes, _ = uplink.Collect(load.MeasureEnd)
	return events, traffic
}
