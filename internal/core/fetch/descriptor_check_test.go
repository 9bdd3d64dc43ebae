package fetch_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// sendGroupResult sends target, as a holder, a result of the group with descriptor whose ledger has found updates.
func sendGroupResult(tab *coretest.Tab, target *coretest.Tab, descriptor *core.Descriptor) {
	tab.RunAction(func(p *core.Internals) {
		sent := fetch.Result{Observation: fetch.Observation{ID: 1, RequestID: 3, SentAt: p.Env.Now, ServedAt: p.Env.Now, ReadAt: p.Env.Now}, Round: fetch.Round{AnsweredAt: p.Env.Now}}
		for id := range uint32(3) {
			sent.Ledger.SettleBatch(id+1, p.Env.Now-time.Duration(3-id)*time.Second, 1, time.Second)
		}
		group := coretest.NewFeed(func(f *fetch.Feed) { f.Descriptor, f.Election = descriptor, &fetch.ElectionState{} })
		payload := p.Fetch.BuildEnvelope(group, fetch.Envelope{IsForHolder: true}, fetch.EncodeResult(&sent, &election.Shortlist{}, p.Env.Now))
		p.Network.SendToPeer(target.GetAddress(), wire.MsgResult, descriptor.ComputeID("test"), payload, nil)
	})
}

func TestOnlyDerivedGroupDescriptorsAreOpened(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 3)
	n.Loss = 0
	target, visitor := n.Tabs[0], n.AddVisitor()
	isOpened := func(group *core.Descriptor) bool {
		sendGroupResult(visitor, target, group)
		n.Run(time.Second)
		return fetch.FeedOf(target.Peer.Feeds.GetPublic(group.ComputeID("test"))) != nil
	}
	changes := map[string]func(group *core.Descriptor){
		"MinInterval 0":        func(group *core.Descriptor) { group.Contract.MinInterval = 0 },
		"MinInterval 1 ms":     func(group *core.Descriptor) { group.Contract.MinInterval = time.Millisecond },
		"MinInterval 5 s":      func(group *core.Descriptor) { group.Contract.MinInterval = 5 * time.Second },
		"MaxInterval 0":        func(group *core.Descriptor) { group.Contract.MaxInterval = 0 },
		"Timing":               func(group *core.Descriptor) { group.Contract.Timing = record.TimingHint },
		"Name beyond level":    func(group *core.Descriptor) { group.Name = "4" },
		"Name with a zero":     func(group *core.Descriptor) { group.Name = "01" },
		"Parameter":            func(group *core.Descriptor) { group.Batch.Parameter += "x" },
		"level of a tab's own": func(group *core.Descriptor) { group.Batch.GroupLevel = batch.LocalLevel },
	}
	for _, name := range slices.Sorted(maps.Keys(changes)) {
		change := changes[name]
		group := batch.DescribeGroup(coretest.NewBatchedDescriptor("coin"), 1, 3)
		if change(group); isOpened(group) {
			t.Errorf("a group with a changed %s was opened", name)
		}
	}
	for _, contract := range []core.Contract{
		{}, {MinInterval: time.Millisecond, HasReorgs: true}, {Timing: record.TimingDeclared, Period: 400 * time.Millisecond, MinInterval: time.Hour},
		{Timing: record.TimingSampled, Period: 300 * time.Millisecond, IsUnversioned: true}, {Timing: record.TimingSampled, Period: time.Hour},
	} {
		if !isOpened(batch.DescribeGroup(&core.Descriptor{Contract: contract, Batch: record.Batch{Limit: 2}}, 1<<63-1, batch.MaxLevel)) {
			t.Errorf("the group of a feed with %+v was refused", contract)
		}
	}
}
