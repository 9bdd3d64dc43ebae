package core

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// forgeRepliesToAll sends every watcher of a new mesh, for a period, replies with the current record and the round and ledger of forge.
func forgeRepliesToAll(t *testing.T, forge func(sent *fetch.Round, ledger *schedule.Ledger, now Time)) (n *testNetwork, watchers []*testTab, descriptor *Descriptor) {
	n, descriptor = newTestNetwork(t, 4), newTestDescriptor("eth")
	watchers, id := slices.Clone(n.tabs), n.subscribeAll(descriptor)
	visitor := n.addVisitor()
	n.run(15 * time.Second)
	for range 100 {
		encoded := n.forgeCurrentRecord(visitor, descriptor, nil)
		visitor.runAction(func(p *Peer) {
			sent, ledger := fetch.Round{AnsweredAt: p.env.Now}, schedule.Ledger{}
			forge(&sent, &ledger, p.env.Now)
			for _, target := range watchers {
				p.network.SendToPeer(target.getAddress(), wire.MsgRound, id, encodeForgedReply(&sent, &ledger, p.env.Now), encoded)
			}
		})
		n.run(200 * time.Millisecond)
	}
	visitor.isStopped = true
	return n, watchers, descriptor
}

func encodeForgedReply(sent *fetch.Round, ledger *schedule.Ledger, stamp Time) []byte {
	var w wire.Writer
	w.PutUvarint(0)
	w.PutFlags(true, true, false)
	new(fetch.HolderView).Encode(&w)
	new(election.Shortlist).Encode(&w)
	ledger.Encode(&w, stamp)
	sent.Encode(&w, stamp)
	return w.Bytes
}

func TestForgedDueTimeStopsAFeedNoLongerThanARetryAfterCan(t *testing.T) {
	t.Parallel()
	n, watchers, descriptor := forgeRepliesToAll(t, func(sent *fetch.Round, _ *schedule.Ledger, now Time) { sent.Plan.SetDueTime(now + 1000*time.Hour) })
	n.run(schedule.MaxRetryAfter + time.Minute)
	n.requireLive(watchers, descriptor)
}

func TestForgedTableStopsAFeedNoLongerThanARetryAfterCan(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, forge := range map[string]func(item *batch.Item, known *Record, now Time){
		"due time": func(item *batch.Item, _ *Record, now Time) { item.Plan.SetDueTime(now + 20*time.Hour) },
		"record": func(item *batch.Item, known *Record, now Time) {
			known.Version, known.PublishedAt, known.AsOf = known.Version+1e9, known.PublishedAt+year.Milliseconds(), known.AsOf+year.Milliseconds()
			item.Evidence.CheckedAt = now
		},
		"epoch": func(item *batch.Item, known *Record, now Time) {
			known.Epoch++
			item.Evidence.CheckedAt = now
		},
		"record and check time": func(item *batch.Item, known *Record, now Time) {
			known.PublishedAt, known.AsOf = known.PublishedAt+time.Hour.Milliseconds(), known.AsOf+time.Hour.Milliseconds()
			item.Evidence.CheckedAt = now + 20*time.Hour
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkForgedTable(t, forge)
		})
	}
}

func checkForgedTable(t *testing.T, forge func(item *batch.Item, known *Record, now Time)) {
	n := newBatchNetwork(t, 3)
	n.subscribeLists(2, false)
	visitor, group := n.addVisitor(), batch.DescribeGroup(newBatchedDescriptor("coin0"), 0, batch.TopLevel).ComputeID("test")
	n.run(20 * time.Second)
	for range 10 {
		visitor.runAction(func(p *Peer) {
			var table batch.Table
			for _, name := range []string{"coin0", "coin1"} {
				descriptor := newBatchedDescriptor(name)
				item, _ := table.Enroll(descriptor.ComputeID("test"), descriptor, batch.Tree{}, batch.GetCapacity(descriptor), p.env.Now)
				response := n.buildResponse(descriptor)
				known := p.fetch.ParseResult(newTestFeed(func(f *fetch.Feed) { f.Descriptor = descriptor }), &response)
				forge(item, known, p.env.Now)
				item.SetKnown(known)
				item.Succeed(&batch.Answer{RequestID: 1, At: p.env.Now, ServedAt: p.env.Now, Share: 1}, 0)
			}
			var w wire.Writer
			table.Encode(&w, p.env.Now)
			for _, target := range n.tabs[:3] {
				p.network.SendToPeer(target.getAddress(), wire.MsgTable, group, w.Bytes, nil)
			}
		})
		n.run(time.Second)
	}
	visitor.isStopped = true
	if n.run(time.Minute); n.tabs[0].values[newBatchedDescriptor("coin0").ComputeID("test")].Status == driver.StatusLive {
		t.Fatal("the forged table had no effect")
	}
	n.run(schedule.MaxRetryAfter + time.Minute)
	n.requireListsLive()
}

func TestInventedRequestsDoNotStopASignedFeed(t *testing.T) {
	knownbug.ExpectFailure(t, "K27", "expected live version", func(t *testing.T) {
		n, watchers, descriptor := forgeRepliesToAll(t, func(_ *fetch.Round, ledger *schedule.Ledger, now Time) {
			for id := range uint32(schedule.MaxRequestsPerVersion) {
				ledger.Settle(id+1, now, schedule.Answer{Kind: schedule.AnswerSame})
			}
		})
		n.run(time.Minute)
		n.requireLive(watchers, descriptor)
	})
}

func TestInventedFeedsWithTwoVersionsDoNotStopSaving(t *testing.T) {
	knownbug.ExpectFailure(t, "K27", "is saved up to version 0", func(t *testing.T) {
		n := newCapacityNetwork(t, 3)
		routers := n.listRunning()
		// Each smaller size fills what the larger one has left.
		for round, size := range []int{200_000, 2000, 20} {
			content := make([]byte, size)
			invented := Record{Hash: sha256.Sum256(content), HasContent: true, Content: content}
			floodTab(routers[1], routers[0], 600, func(index int) network.Message {
				invented.Version = uint64(1 + index%2)
				return buildStore(describeInvented(1000*round+index/2), invented.Encode())
			})
		}
		n.requireNewFeedsSaved(routers)
	})
}

func TestUnsignedFeedShowsOnlyTheProvidersContent(t *testing.T) {
	knownbug.ExpectFailure(t, "K8", "shows the forged content", func(t *testing.T) {
		n, descriptor := newTestNetwork(t, 4), newUnsignedDescriptor("eth")
		id, visitor := n.subscribeAll(descriptor), n.addVisitor()
		n.run(21*time.Second - n.now%descriptor.Contract.Period)
		visitor.publishForged(n.listClosestTabs(id)[0], descriptor, n.forgeCurrentRecord(visitor, descriptor, func(forged *Record) {
			forged.Version, forged.PublishedAt, forged.Content = forged.Version+1, forged.AsOf, []byte("forged")
		}), descriptor.Contract.Period)
		for range 100 {
			if n.run(10 * time.Millisecond); string(n.tabs[0].values[id].Record.Content) == "forged" {
				t.Fatal("a watcher shows the forged content")
			}
		}
	})
}
