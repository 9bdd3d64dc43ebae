package core

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// listMembers returns the shortlist that observer knows, in rank order.
func (n *testNetwork) listMembers(observer *testTab, id FeedID) (tabs []*testTab) {
	for _, m := range fetch.FeedOf(observer.peer.feeds.Get(id)).Election.Shortlist.ListMembers() {
		tabs = append(tabs, n.findTab(m.Peer))
	}
	return tabs
}

// listPaidCounts returns the number of requests of each tab.
func listPaidCounts(tabs []*testTab) (counts []uint64) {
	for _, tab := range tabs {
		counts = append(counts, tab.peer.GetStats().PaidRequestCount)
	}
	return counts
}

// predictFetcher is written from docs/protocol.md, and shares no code with package election.
func predictFetcher(watchers []*testTab, id FeedID, version uint64, content []byte) *testTab {
	hash := sha256.Sum256(content)
	computeTicket := func(tab *testTab) []byte {
		var input []byte
		for _, value := range []uint64{uint64(tab.peer.ID()), uint64(id), version} {
			input = binary.BigEndian.AppendUint64(input, value)
		}
		sum := sha256.Sum256(append(input, hash[:]...))
		return sum[:]
	}
	return slices.MinFunc(watchers, func(a, b *testTab) int { return bytes.Compare(computeTicket(a), computeTicket(b)) })
}

// startWatchers subscribes the count tabs farthest from a new feed, none of which is a holder, and runs to the middle of a period.
func (n *testNetwork) startWatchers(descriptor *Descriptor, count int) (id FeedID, holders, watchers []*testTab) {
	id = descriptor.ComputeID("test")
	closest := n.listClosestTabs(id)
	holders, watchers = closest[:driver.HolderCount], closest[len(closest)-count:]
	for _, tab := range watchers {
		tab.subscribe(descriptor, driver.SubscribeOptions{})
	}
	period := descriptor.Contract.Period
	n.run(10*period + period*3/4 - n.now%period)
	return id, holders, watchers
}

// measureWorstDelay runs for duration, and returns the longest time for which one of tabs lacked a published version.
func (n *testNetwork) measureWorstDelay(tabs []*testTab, descriptor *Descriptor, duration time.Duration) (worst time.Duration) {
	id := descriptor.ComputeID("test")
	for end := n.now + duration; n.now < end; n.run(20 * time.Millisecond) {
		for _, tab := range tabs {
			worst = max(worst, n.now-time.Duration(tab.values[id].Record.Version)*descriptor.Contract.Period)
		}
	}
	return worst
}

func TestEveryFetcherFollowsFromIDsAndTheLastContentHash(t *testing.T) {
	n := newTestNetwork(t, 40)
	n.loss = 0
	descriptor := newTestDescriptor("eth")
	id, _, watchers := n.startWatchers(descriptor, 5)
	winners := map[*testTab]bool{}
	for range 100 {
		last := n.buildResponse(descriptor)
		winner := predictFetcher(watchers, id, last.Version, last.Content)
		before := listPaidCounts(watchers)
		n.run(descriptor.Contract.Period)
		for index, count := range listPaidCounts(watchers) {
			if hasPaid := count > before[index]; hasPaid != (watchers[index] == winner) {
				t.Fatalf("after version %d tab %d made %d requests, and the lowest ticket is that of tab %d", last.Version, watchers[index].index, count-before[index], winner.index)
			}
		}
		winners[winner] = true
	}
	if len(winners) != len(watchers) {
		t.Errorf("%d of %d watchers won a round", len(winners), len(watchers))
	}
}

func TestFeedStaysOnTimeAtTheSameCostWithoutAnyOneHolder(t *testing.T) {
	for _, fault := range []string{"killed", "late"} {
		for index := range driver.HolderCount {
			t.Run(fmt.Sprint(fault, index), func(t *testing.T) {
				t.Parallel()
				n := newSeededTestNetwork(t, uint64(index), 40)
				descriptor := newTestDescriptor("eth")
				_, holders, watchers := n.startWatchers(descriptor, 25)
				holders[index].isStopped = fault == "killed"
				n.onPacket = func(from, _ *testTab, _ []byte) {
					if n.extraDelay = 0; from == holders[index] {
						n.extraDelay = 3 * time.Second
					}
				}
				before := len(n.requestTimes)
				if delay := n.measureWorstDelay(watchers, descriptor, 2*time.Minute); delay >= driver.FreshnessBound {
					t.Errorf("a version took %v, expected under %v", delay, driver.FreshnessBound)
				}
				if count := len(n.requestTimes) - before; count > 63 {
					t.Errorf("60 updates cost %d requests", count)
				}
			})
		}
	}
}

func TestWinnerFetchesOnTimeWhenAllHoldersDieJustBeforeTheDueTime(t *testing.T) {
	for seed := range uint64(4) {
		n := newSeededTestNetwork(t, seed, 40)
		descriptor := newTestDescriptor("eth")
		id, holders, watchers := n.startWatchers(descriptor, 5)
		last := n.buildResponse(descriptor)
		winner, publishAt := predictFetcher(watchers, id, last.Version, last.Content), time.Duration(last.Version)*descriptor.Contract.Period
		n.run(publishAt - 200*time.Millisecond - n.now)
		for _, holder := range holders {
			holder.isStopped = true
		}
		before := len(n.requestTimes)
		n.run(700 * time.Millisecond)
		if value := winner.values[id]; value.Record.Version != last.Version+1 || value.Origin != driver.OriginProvider {
			t.Fatalf("seed %d: the winner shows version %d of origin %d 500 ms after version %d was published", seed, value.Record.Version, value.Origin, last.Version+1)
		}
		if delay := n.measureWorstDelay(watchers, descriptor, 20*time.Second); delay >= driver.FreshnessBound {
			t.Errorf("seed %d: a version took %v, expected under %v", seed, delay, driver.FreshnessBound)
		}
		if count := len(n.requestTimes) - before; count > 16 {
			t.Errorf("seed %d: 11 updates cost %d requests", seed, count)
		}
	}
}

func TestOneTabsFailureCostsOnlyThatTab(t *testing.T) {
	for name, fail := range map[string]func(driver.FetchResult) (driver.FetchResult, time.Duration){
		"throttled": func(driver.FetchResult) (driver.FetchResult, time.Duration) {
			return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: time.Minute}, 0
		},
		"rejected": func(driver.FetchResult) (driver.FetchResult, time.Duration) {
			return driver.FetchResult{Outcome: driver.OutcomeRejected}, 0
		},
		"slow": func(result driver.FetchResult) (driver.FetchResult, time.Duration) { return result, 8 * time.Second },
	} {
		for _, watcherCount := range []int{2, 6} {
			t.Run(fmt.Sprint(name, watcherCount), func(t *testing.T) {
				t.Parallel()
				n := newTestNetwork(t, 12)
				descriptor := newTestDescriptor("eth")
				id, _, watchers := n.startWatchers(descriptor, watcherCount)
				failing := n.listMembers(n.listRoots(id)[0], id)[0]
				failing.alterResponse = fail
				paidCount, before := failing.peer.env.Stats.PaidRequestCount, len(n.requestTimes)
				for range 3000 {
					n.run(100 * time.Millisecond)
					for _, tab := range watchers {
						if status := tab.values[id].Status; status != driver.StatusLive {
							t.Fatalf("tab %d is %v at %v", tab.index, status, n.now)
						}
					}
				}
				if failing.peer.env.Stats.PaidRequestCount == paidCount {
					t.Error("the failing tab made no request")
				}
				if count := len(n.requestTimes) - before; count > 170 {
					t.Errorf("150 updates cost %d requests", count)
				}
			})
		}
	}
}

func TestFailureOfASecondDeviceBacksTheFeedOff(t *testing.T) {
	n := newTestNetwork(t, 20)
	descriptor := newTestDescriptor("eth")
	id, _, watchers := n.startWatchers(descriptor, 15)
	n.respond = func(*Descriptor) driver.FetchResult {
		return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: 30 * time.Second}
	}
	if count := n.countRequests(25 * time.Second); count < 2 || count > 3 {
		t.Errorf("%d requests were made within Retry-After, expected 2 or 3", count)
	}
	for _, tab := range watchers {
		if status := tab.values[id].Status; status != driver.StatusProviderThrottled {
			t.Errorf("tab %d is %v, expected provider_throttled", tab.index, status)
		}
	}
	n.respond = n.buildResponse
	n.run(12 * time.Second)
	n.requireLive(watchers, descriptor)
}

func TestOverspendingPeerInAnyRoleDoesNotRaiseTheBill(t *testing.T) {
	for _, role := range []string{"root", "replica", "member"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 40)
			descriptor := newTestDescriptor("eth")
			id, holders, watchers := n.startWatchers(descriptor, 30)
			attacker := map[string]*testTab{"root": holders[0], "replica": holders[1], "member": n.listMembers(holders[0], id)[0]}[role]
			attacker.peer.SetFaults(driver.Faults{IsOverspending: true})
			before := len(n.requestTimes)
			if delay := n.measureWorstDelay(watchers, descriptor, 4*time.Minute); delay >= driver.FreshnessBound {
				t.Errorf("a version took %v, expected under %v", delay, driver.FreshnessBound)
			}
			if count := len(n.requestTimes) - before; count > 130 {
				t.Errorf("120 updates cost %d requests", count)
			}
		})
	}
}

func TestTwoOverspendingHoldersDoNotBreakTheCostLimits(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSeededTestNetwork(t, seed, 60)
			descriptor := newTestDescriptor("eth")
			_, holders, watchers := n.startWatchers(descriptor, 50)
			for _, holder := range holders[:2] {
				holder.peer.SetFaults(driver.Faults{IsOverspending: true})
			}
			const updateCount = 60
			requestCount := 0
			for index := range updateCount {
				count := n.countRequests(descriptor.Contract.Period)
				if requestCount += count; count > 4 {
					t.Errorf("update %d cost %d requests, expected at most 4", index, count)
				}
			}
			if requestCount > updateCount*3/2 {
				t.Errorf("%d updates cost %d requests, expected at most 1.5 each", updateCount, requestCount)
			}
			n.requireLive(watchers, descriptor)
		})
	}
}

func TestRepeatedForgedResultsAndRepliesDoNotStopAFeed(t *testing.T) {
	n := newTestNetwork(t, 20)
	descriptor := newTestDescriptor("eth")
	id, holders, watchers := n.startWatchers(descriptor, 15)
	root := holders[0]
	root.peer.SetFaults(driver.Faults{IsOverspending: true})
	// They arrive at every time of a round, also between its due time and its result.
	for range 400 {
		root.call(func(now Time) {
			root.peer.HandleTimer(now)
			root.peer.fetch.Overspend(fetch.FeedOf(root.peer.feeds.Get(id)))
			root.peer.HandleTimer(now)
		})
		n.run(50 * time.Millisecond)
	}
	n.requireLive(watchers, descriptor)
}

// The overspend fault names a real request. This root invents one for each recipient.
func TestResultsForInventedRequestsNeitherStopAFeedNorRaiseItsCost(t *testing.T) {
	n := newTestNetwork(t, 20)
	descriptor := newTestDescriptor("eth")
	id, holders, watchers := n.startWatchers(descriptor, 15)
	p, requestCount := holders[0].peer, 0
	p.SetFaults(driver.Faults{IsOverspending: true})
	for range 400 {
		holders[0].call(func(now Time) {
			p.HandleTimer(now)
			for _, watcher := range watchers {
				f, recipient, requestID := fetch.FeedOf(p.feeds.Get(id)), watcher.peer.network.GetAddress(0), uint32(p.env.Random.Uint64())
				state, list, _ := p.fetch.GetSentState(f, recipient)
				forged := fetch.Result{Observation: fetch.Observation{ID: requestID | 1, RequestID: requestID, SentAt: p.env.Now, ServedAt: p.env.Now, ReadAt: p.env.Now}, Round: *state}
				payload := p.fetch.BuildEnvelope(f, fetch.Envelope{IsRelayed: true}, fetch.EncodeResult(&forged, list, p.env.Now))
				p.network.SendToPeer(recipient, wire.MsgResult, id, payload, f.EncodeRecord(f.Election.Record, false))
			}
			p.HandleTimer(now)
		})
		requestCount += n.countRequests(50 * time.Millisecond)
	}
	if requestCount > 15 {
		t.Errorf("10 updates cost %d requests, expected at most 15", requestCount)
	}
	n.requireLive(watchers, descriptor)
}
