package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// buildOverdueRound returns a round whose request was due a minute before now.
func buildOverdueRound(now core.Time) fetch.Round {
	overdue := fetch.Round{AnsweredAt: now}
	overdue.Plan.SetDueTime(now - time.Minute)
	return overdue
}

// buildRichLedger returns a ledger in which the request with id has found 4,000 updates.
func buildRichLedger(id uint32, now core.Time) (l ledger.Ledger) {
	l.Settle(id, now-time.Minute, ledger.Answer{Kind: ledger.AnswerNew, UpdateCount: 4000})
	return l
}

// sendForgedReply sends target a holder's reply that it has not asked for.
func sendForgedReply(tab *coretest.Tab, target *coretest.Tab, id core.FeedID, encoded []byte, l ledger.Ledger) {
	tab.RunAction(func(p *core.Internals) {
		overdue := buildOverdueRound(p.Env.Now)
		p.Network.SendToPeer(target.GetAddress(), wire.MsgRound, id, encodeForgedReply(&overdue, &l, p.Env.Now), encoded)
	})
}

// sendForgedResult sends target the result of a request that nobody has made.
func sendForgedResult(tab *coretest.Tab, target *coretest.Tab, descriptor *core.Descriptor, encoded []byte, requestID uint32) {
	tab.RunAction(func(p *core.Internals) {
		at := p.Env.Now - time.Minute
		sent := fetch.Result{Observation: fetch.Observation{ID: requestID, RequestID: requestID, SentAt: at, ServedAt: p.Env.Now, ReadAt: at}, Round: buildOverdueRound(p.Env.Now)}
		sent.Ledger = buildRichLedger(requestID, p.Env.Now)
		payload := p.Fetch.BuildEnvelope(coretest.NewFeed(func(f *fetch.Feed) { f.Descriptor = descriptor }), fetch.Envelope{}, fetch.EncodeResult(&sent, &election.Shortlist{}, p.Env.Now))
		p.Network.SendToPeer(target.GetAddress(), wire.MsgResult, descriptor.ComputeID("test"), payload, encoded)
	})
}

func TestForgedRoundsDoNotRaiseTheBill(t *testing.T) {
	const window, forgeryDuration, interval = 10 * time.Minute, 2 * time.Minute, 100 * time.Millisecond
	senders := map[string]func(visitor, target *coretest.Tab, descriptor *core.Descriptor, encoded []byte, index int){
		"empty ledger": func(visitor, target *coretest.Tab, descriptor *core.Descriptor, encoded []byte, _ int) {
			sendForgedReply(visitor, target, descriptor.ComputeID("test"), encoded, ledger.Ledger{})
		},
		"rich ledger": func(visitor, target *coretest.Tab, descriptor *core.Descriptor, encoded []byte, index int) {
			sendForgedReply(visitor, target, descriptor.ComputeID("test"), encoded, buildRichLedger(uint32(index+1), visitor.Peer.Env.Now))
		},
		"result": func(visitor, target *coretest.Tab, descriptor *core.Descriptor, encoded []byte, index int) {
			sendForgedResult(visitor, target, descriptor, encoded, uint32(index+1))
		},
		"publication": func(visitor, target *coretest.Tab, descriptor *core.Descriptor, encoded []byte, _ int) {
			visitor.PublishForged(target, descriptor, encoded, time.Millisecond)
		},
	}
	changes := map[string]func(forged *core.Record, index int){
		"revision": func(forged *core.Record, _ int) { forged.Revision = uint64(forged.AsOf) + 1<<42 },
		"version":  func(forged *core.Record, index int) { forged.Version += uint64(index) },
		"epoch":    func(forged *core.Record, index int) { forged.Epoch, forged.Version = uint64(index), forged.Version-1 },
		"signed":   nil,
	}
	for senderName, send := range senders {
		for changeName, change := range changes {
			t.Run(senderName+"/"+changeName, func(t *testing.T) {
				t.Parallel()
				n, descriptor := coretest.NewNetwork(t, 4), coretest.NewUnsignedDescriptor("eth")
				if change == nil {
					descriptor = coretest.NewDescriptor("eth")
				}
				n.AllowsNewEpochs, n.ContentBytes, n.ExtraDelay = true, 1, 10*time.Millisecond-coretest.Latency
				watchers := slices.Clone(n.Tabs)
				n.SubscribeAll(descriptor)
				visitor := n.AddVisitor()
				n.Run(15 * time.Second)
				n.RequestTimes = nil
				n.Run(window - forgeryDuration)
				for index := range int(forgeryDuration / interval) {
					encoded := n.ForgeCurrentRecord(visitor, descriptor, func(forged *core.Record) {
						if change != nil {
							change(forged, index)
						}
					})
					for _, target := range watchers {
						send(visitor, target, descriptor, encoded, index)
					}
					n.Run(interval)
				}
				counts, maxCount, updateCount := map[core.Time]int{}, 0, int(window/descriptor.Contract.Period)
				for _, at := range n.RequestTimes {
					counts[at/descriptor.Contract.Period]++
					maxCount = max(maxCount, counts[at/descriptor.Contract.Period])
				}
				if len(n.RequestTimes) > updateCount*3/2+ledger.MaxRequestsPerVersion || maxCount > ledger.MaxRequestsPerVersion {
					t.Errorf("%d requests for %d updates and %d for one, expected at most 1.5 per update and 8", len(n.RequestTimes), updateCount, maxCount)
				}
			})
		}
	}
}
