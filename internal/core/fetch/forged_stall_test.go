package fetch_test

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// forgeRepliesToAll sends every watcher of a new mesh, for a period, replies with the current record and the round and ledger of forge.
func forgeRepliesToAll(t *testing.T, forge func(sent *fetch.Round, l *ledger.Ledger, now core.Time)) (n *coretest.Network, watchers []*coretest.Tab, descriptor *core.Descriptor) {
	n, descriptor = coretest.NewNetwork(t, 4), coretest.NewDescriptor("eth")
	watchers, id := slices.Clone(n.Tabs), n.SubscribeAll(descriptor)
	visitor := n.AddVisitor()
	n.Run(15 * time.Second)
	for range 100 {
		encoded := n.ForgeCurrentRecord(visitor, descriptor, nil)
		visitor.RunAction(func(p *core.Internals) {
			sent, l := fetch.Round{AnsweredAt: p.Env.Now}, ledger.Ledger{}
			forge(&sent, &l, p.Env.Now)
			for _, target := range watchers {
				p.Network.SendToPeer(target.GetAddress(), wire.MsgRound, id, encodeForgedReply(&sent, &l, p.Env.Now), encoded)
			}
		})
		n.Run(200 * time.Millisecond)
	}
	visitor.IsStopped = true
	return n, watchers, descriptor
}

func encodeForgedReply(sent *fetch.Round, l *ledger.Ledger, stamp core.Time) []byte {
	var w wire.Writer
	w.PutUvarint(0)
	w.PutFlags(true, true, false)
	new(fetch.HolderView).Encode(&w)
	new(election.Shortlist).Encode(&w)
	l.Encode(&w, stamp)
	sent.Encode(&w, stamp)
	return w.Bytes
}

func TestForgedDueTimeStopsAFeedNoLongerThanARetryAfterCan(t *testing.T) {
	t.Parallel()
	n, watchers, descriptor := forgeRepliesToAll(t, func(sent *fetch.Round, _ *ledger.Ledger, now core.Time) { sent.Plan.SetDueTime(now + 1000*time.Hour) })
	n.Run(schedule.MaxRetryAfter + time.Minute)
	n.RequireLive(watchers, descriptor)
}

func TestForgedTableStopsAFeedNoLongerThanARetryAfterCan(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, forge := range map[string]func(item *batch.Item, known *core.Record, now core.Time){
		"due time": func(item *batch.Item, _ *core.Record, now core.Time) { item.Plan.SetDueTime(now + 20*time.Hour) },
		"record": func(item *batch.Item, known *core.Record, now core.Time) {
			known.Version, known.PublishedAt, known.AsOf = known.Version+1e9, known.PublishedAt+year.Milliseconds(), known.AsOf+year.Milliseconds()
			item.Evidence.CheckedAt = now
		},
		"epoch": func(item *batch.Item, known *core.Record, now core.Time) {
			known.Epoch++
			item.Evidence.CheckedAt = now
		},
		"record and check time": func(item *batch.Item, known *core.Record, now core.Time) {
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

func checkForgedTable(t *testing.T, forge func(item *batch.Item, known *core.Record, now core.Time)) {
	n := coretest.NewBatchNetwork(t, 3)
	subscribeLists(n, 2, false)
	visitor, group := n.AddVisitor(), batch.DescribeGroup(coretest.NewBatchedDescriptor("coin0"), 0, batch.TopLevel).ComputeID("test")
	n.Run(20 * time.Second)
	for range 10 {
		visitor.RunAction(func(p *core.Internals) {
			var table batch.Table
			for _, name := range []string{"coin0", "coin1"} {
				descriptor := coretest.NewBatchedDescriptor(name)
				item, _ := table.Enroll(descriptor.ComputeID("test"), descriptor, batch.Tree{}, batch.GetCapacity(descriptor), p.Env.Now)
				response := n.BuildResponse(descriptor)
				known := p.Fetch.ParseResult(coretest.NewFeed(func(f *fetch.Feed) { f.Descriptor = descriptor }), &response)
				forge(item, known, p.Env.Now)
				item.SetKnown(known)
				item.Succeed(&batch.Answer{RequestID: 1, At: p.Env.Now, ServedAt: p.Env.Now, Share: 1}, 0)
			}
			var w wire.Writer
			table.Encode(&w, p.Env.Now)
			for _, target := range n.Tabs[:3] {
				p.Network.SendToPeer(target.GetAddress(), wire.MsgTable, group, w.Bytes, nil)
			}
		})
		n.Run(time.Second)
	}
	visitor.IsStopped = true
	if n.Run(time.Minute); n.Tabs[0].Values[coretest.NewBatchedDescriptor("coin0").ComputeID("test")].Status == driver.StatusLive {
		t.Fatal("the forged table had no effect")
	}
	n.Run(schedule.MaxRetryAfter + time.Minute)
	requireListsLive(n)
}

func TestInventedRequestsDoNotStopASignedFeed(t *testing.T) {
	knownbug.ExpectFailure(t, "K27", "expected live version", func(t *testing.T) {
		n, watchers, descriptor := forgeRepliesToAll(t, func(_ *fetch.Round, l *ledger.Ledger, now core.Time) {
			for id := range uint32(ledger.MaxRequestsPerVersion) {
				l.Settle(id+1, now, ledger.Answer{Kind: ledger.AnswerKnown})
			}
		})
		n.Run(time.Minute)
		n.RequireLive(watchers, descriptor)
	})
}

func TestInventedFeedsWithTwoVersionsDoNotStopSaving(t *testing.T) {
	knownbug.ExpectFailure(t, "K27", "is saved up to version 0", func(t *testing.T) {
		n := coretest.NewCapacityNetwork(t, 3)
		routers := n.ListRunning()
		// Each smaller size fills what the larger one has left.
		for round, size := range []int{200_000, 2000, 20} {
			content := make([]byte, size)
			invented := core.Record{Hash: sha256.Sum256(content), HasContent: true, Content: content}
			coretest.FloodTab(routers[1], routers[0], 600, func(index int) network.Message {
				invented.Version = uint64(1 + index%2)
				return coretest.BuildStore(coretest.DescribeInvented(1000*round+index/2), invented.Encode())
			})
		}
		n.RequireNewFeedsSaved(routers)
	})
}
