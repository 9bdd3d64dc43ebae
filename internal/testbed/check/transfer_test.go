package check

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

func newTransferObserver() *Observer {
	o := NewObserver(Options{Feeds: []FeedInfo{{"a", 1}, {"b", 2}, {"b", 3}}, Classes: []string{"x", "y"}})
	o.ObserveGlobal(&Event{Kind: KindMeasureStart})
	for feed := range 3 {
		for number := range 20 {
			o.ObserveGlobal(&Event{Kind: KindPublish, Time: time.Duration(number) * 2 * time.Second, Feed: feed, Version: uint64(number + 1)})
		}
	}
	return o
}

func TestPartialsAndClosePreviewGiveTheReportOfOneProcess(t *testing.T) {
	const end = 35 * time.Second
	local, remote, merged := newTransferObserver(), newTransferObserver(), newTransferObserver()
	shards, mergedShard := [2]*Shard{local.NewShard(), remote.NewShard()}, merged.NewShard()
	addPartial := func(partial Partial) {
		if err := mergedShard.AddPartial(&partial); err != nil {
			t.Fatal(err)
		}
		merged.AddUpdates(remote.TakeUpdates())
	}
	var tabs [2][]*Tab
	for side, shard := range shards {
		random := rand.New(rand.NewPCG(1, 2))
		for id := range 8 {
			tabs[side] = append(tabs[side], &Tab{})
			shard.Observe(tabs[side][id], &Event{Kind: KindOpen, Tab: id, Class: []string{"x", "y"}[id%2]})
			shard.Observe(tabs[side][id], &Event{Kind: KindSubscribe, Tab: id, Feed: id % 3})
		}
		for now := time.Duration(0); now < end; now += 37 * time.Millisecond {
			id, stats := random.IntN(8), driver.Stats{}
			shard.Observe(tabs[side][id], &Event{
				Kind: KindDisplay, Time: now, Tab: id, Feed: random.IntN(3), Version: uint64(now/(2*time.Second)) + uint64(random.IntN(2)), Status: driver.Status(random.IntN(3)),
			})
			shard.AddTraffic(tabs[side][id], now, Traffic{random.Int64N(9000), 10, time.Second, random.IntN(60), 1, 2, id%2 == 0})
			shard.AddQueueDelay(tabs[side][id], now, time.Duration(random.IntN(3))*time.Second)
			stats.SentBytesByMessage[1], stats.SentPacketsByMessage[1] = 100, 1
			shard.AddMessages(&stats, 1)
			if random.IntN(100) == 0 && side == 1 {
				shard.PreviewClose(slices.Values(tabs[side]), now)
				addPartial(shard.TakePartial())
			}
		}
	}
	for _, tab := range tabs[0] {
		shards[0].CloseTab(tab, end)
	}
	addPartial(shards[1].TakePartial())
	addPartial(shards[1].PreviewClose(slices.Values(tabs[1]), end))
	local.ObserveGlobal(&Event{Kind: KindMeasureEnd, Time: end})
	merged.ObserveGlobal(&Event{Kind: KindMeasureEnd, Time: end})

	expected, actual := local.Finish(), merged.Finish()
	if expected.Pairs == 0 || expected.Violations.VersionRegression == 0 || expected.NetworkLoad == nil {
		t.Fatalf("the events cover too little:\n%s", expected.FormatSummary())
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("got\n%s\nexpected\n%s", actual.FormatSummary(), expected.FormatSummary())
	}
}

func TestAddPartialRejectsTruncatedTotals(t *testing.T) {
	o := newTransferObserver()
	shard := o.NewShard()
	shard.AddQueueDelay(&Tab{}, 0, time.Second)
	totals := shard.TakePartial().Totals
	for size := range totals {
		if o.NewShard().AddPartial(&Partial{Totals: totals[:size]}) == nil {
			t.Errorf("%d of %d bytes were accepted", size, len(totals))
		}
	}
}
