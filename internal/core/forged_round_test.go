package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// buildOverdueRound returns a round whose request was due a minute before now.
func buildOverdueRound(now Time) fetch.Round {
	overdue := fetch.Round{AnsweredAt: now}
	overdue.Plan.SetDueTime(now - time.Minute)
	return overdue
}

// buildRichLedger returns a ledger in which the request with id has found 4,000 updates.
func buildRichLedger(id uint32, now Time) (ledger schedule.Ledger) {
	ledger.Settle(id, now-time.Minute, schedule.Answer{Kind: schedule.AnswerNew, UpdateCount: 4000})
	return ledger
}

// sendForgedReply sends target a holder's reply that it has not asked for.
func (tab *testTab) sendForgedReply(target *testTab, id FeedID, encoded []byte, ledger schedule.Ledger) {
	tab.runAction(func(p *Peer) {
		overdue := buildOverdueRound(p.env.Now)
		p.network.SendToPeer(target.getAddress(), wire.MsgRound, id, encodeForgedReply(&overdue, &ledger, p.env.Now), encoded)
	})
}

// sendForgedResult sends target the result of a request that nobody has made.
func (tab *testTab) sendForgedResult(target *testTab, descriptor *Descriptor, encoded []byte, requestID uint32) {
	tab.runAction(func(p *Peer) {
		at := p.env.Now - time.Minute
		sent := fetch.Result{Observation: fetch.Observation{ID: requestID, RequestID: requestID, SentAt: at, ServedAt: p.env.Now, ReadAt: at}, Round: buildOverdueRound(p.env.Now)}
		sent.Ledger = buildRichLedger(requestID, p.env.Now)
		payload := p.fetch.BuildEnvelope(newTestFeed(func(f *fetch.Feed) { f.Descriptor = descriptor }), fetch.Envelope{}, fetch.EncodeResult(&sent, &election.Shortlist{}, p.env.Now))
		p.network.SendToPeer(target.getAddress(), wire.MsgResult, descriptor.ComputeID("test"), payload, encoded)
	})
}

func TestForgedRoundsDoNotRaiseTheBill(t *testing.T) {
	const window, forgeryDuration, interval = 10 * time.Minute, 2 * time.Minute, 100 * time.Millisecond
	senders := map[string]func(visitor, target *testTab, descriptor *Descriptor, encoded []byte, index int){
		"empty ledger": func(visitor, target *testTab, descriptor *Descriptor, encoded []byte, _ int) {
			visitor.sendForgedReply(target, descriptor.ComputeID("test"), encoded, schedule.Ledger{})
		},
		"rich ledger": func(visitor, target *testTab, descriptor *Descriptor, encoded []byte, index int) {
			visitor.sendForgedReply(target, descriptor.ComputeID("test"), encoded, buildRichLedger(uint32(index+1), visitor.peer.env.Now))
		},
		"result": func(visitor, target *testTab, descriptor *Descriptor, encoded []byte, index int) {
			visitor.sendForgedResult(target, descriptor, encoded, uint32(index+1))
		},
		"publication": func(visitor, target *testTab, descriptor *Descriptor, encoded []byte, _ int) {
			visitor.publishForged(target, descriptor, encoded, time.Millisecond)
		},
	}
	changes := map[string]func(forged *Record, index int){
		"revision": func(forged *Record, _ int) { forged.Revision = uint64(forged.AsOf) + 1<<42 },
		"version":  func(forged *Record, index int) { forged.Version += uint64(index) },
		"epoch":    func(forged *Record, index int) { forged.Epoch, forged.Version = uint64(index), forged.Version-1 },
		"signed":   nil,
	}
	for senderName, send := range senders {
		for changeName, change := range changes {
			t.Run(senderName+"/"+changeName, func(t *testing.T) {
				t.Parallel()
				n, descriptor := newTestNetwork(t, 4), newUnsignedDescriptor("eth")
				if change == nil {
					descriptor = newTestDescriptor("eth")
				}
				n.allowsNewEpochs, n.contentBytes, n.extraDelay = true, 1, 10*time.Millisecond-testLatency
				watchers := slices.Clone(n.tabs)
				n.subscribeAll(descriptor)
				visitor := n.addVisitor()
				n.run(15 * time.Second)
				n.requestTimes = nil
				n.run(window - forgeryDuration)
				for index := range int(forgeryDuration / interval) {
					encoded := n.forgeCurrentRecord(visitor, descriptor, func(forged *Record) {
						if change != nil {
							change(forged, index)
						}
					})
					for _, target := range watchers {
						send(visitor, target, descriptor, encoded, index)
					}
					n.run(interval)
				}
				counts, maxCount, updateCount := map[Time]int{}, 0, int(window/descriptor.Contract.Period)
				for _, at := range n.requestTimes {
					counts[at/descriptor.Contract.Period]++
					maxCount = max(maxCount, counts[at/descriptor.Contract.Period])
				}
				if len(n.requestTimes) > updateCount*3/2+schedule.MaxRequestsPerVersion || maxCount > schedule.MaxRequestsPerVersion {
					t.Errorf("%d requests for %d updates and %d for one, expected at most 1.5 per update and 8", len(n.requestTimes), updateCount, maxCount)
				}
			})
		}
	}
}

// forgeCurrentRecord returns the provider's current record, after change, with the provider's or else the visitor's signature.
func (n *testNetwork) forgeCurrentRecord(visitor *testTab, descriptor *Descriptor, change func(*Record)) []byte {
	response := n.buildResponse(descriptor)
	if descriptor.IsSigned() {
		return visitor.peer.fetch.ParseResult(newTestFeed(func(f *fetch.Feed) { f.ID, f.Descriptor = descriptor.ComputeID("test"), descriptor }), &response).Encoded
	}
	forged := Record{Version: response.Version, PublishedAt: response.PublishedAt, AsOf: response.AsOf, Content: response.Content}
	change(&forged)
	return visitor.signForged(descriptor, forged)
}
