package core

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// sendGroupResult sends target, as a holder, a result of the group with descriptor whose ledger has found updates.
func (tab *testTab) sendGroupResult(target *testTab, descriptor *Descriptor) {
	tab.runAction(func(p *Peer) {
		sent := fetch.Result{Observation: fetch.Observation{ID: 1, RequestID: 3, SentAt: p.env.Now, ServedAt: p.env.Now, ReadAt: p.env.Now}, Round: fetch.Round{AnsweredAt: p.env.Now}}
		for id := range uint32(3) {
			sent.Ledger.SettleBatch(id+1, p.env.Now-time.Duration(3-id)*time.Second, 1, time.Second)
		}
		group := newTestFeed(func(f *fetch.Feed) { f.Descriptor, f.Election = descriptor, &fetch.ElectionState{} })
		payload := p.fetch.BuildEnvelope(group, fetch.Envelope{IsForHolder: true}, fetch.EncodeResult(&sent, &election.Shortlist{}, p.env.Now))
		p.network.SendToPeer(target.getAddress(), wire.MsgResult, descriptor.ComputeID("test"), payload, nil)
	})
}

func TestOnlyDerivedGroupDescriptorsAreOpened(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 3)
	n.loss = 0
	target, visitor := n.tabs[0], n.addVisitor()
	isOpened := func(group *Descriptor) bool {
		visitor.sendGroupResult(target, group)
		n.run(time.Second)
		return fetch.FeedOf(target.peer.feeds.GetPublic(group.ComputeID("test"))) != nil
	}
	changes := map[string]func(group *Descriptor){
		"MinInterval 0":        func(group *Descriptor) { group.Contract.MinInterval = 0 },
		"MinInterval 1 ms":     func(group *Descriptor) { group.Contract.MinInterval = time.Millisecond },
		"MinInterval 5 s":      func(group *Descriptor) { group.Contract.MinInterval = 5 * time.Second },
		"MaxInterval 0":        func(group *Descriptor) { group.Contract.MaxInterval = 0 },
		"Timing":               func(group *Descriptor) { group.Contract.Timing = record.TimingHint },
		"Name beyond level":    func(group *Descriptor) { group.Name = "4" },
		"Name with a zero":     func(group *Descriptor) { group.Name = "01" },
		"Parameter":            func(group *Descriptor) { group.Batch.Parameter += "x" },
		"level of a tab's own": func(group *Descriptor) { group.Batch.GroupLevel = batch.LocalLevel },
	}
	for _, name := range slices.Sorted(maps.Keys(changes)) {
		change := changes[name]
		group := batch.DescribeGroup(newBatchedDescriptor("coin"), 1, 3)
		if change(group); isOpened(group) {
			t.Errorf("a group with a changed %s was opened", name)
		}
	}
	for _, contract := range []Contract{
		{}, {MinInterval: time.Millisecond, HasReorgs: true}, {Timing: record.TimingDeclared, Period: 400 * time.Millisecond, MinInterval: time.Hour},
		{Timing: record.TimingSampled, Period: 300 * time.Millisecond, IsUnversioned: true}, {Timing: record.TimingSampled, Period: time.Hour},
	} {
		if !isOpened(batch.DescribeGroup(&Descriptor{Contract: contract, Batch: record.Batch{Limit: 2}}, 1<<63-1, batch.MaxLevel)) {
			t.Errorf("the group of a feed with %+v was refused", contract)
		}
	}
}
