package fetch_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// listPaidCounts returns the number of requests of each tab.
func listPaidCounts(tabs []*coretest.Tab) (counts []uint64) {
	for _, tab := range tabs {
		counts = append(counts, tab.Peer.GetStats().PaidRequestCount)
	}
	return counts
}

// predictFetcher is written from docs/protocol.md, and shares no code with package election.
func predictFetcher(watchers []*coretest.Tab, id core.FeedID, version uint64, content []byte) *coretest.Tab {
	hash := sha256.Sum256(content)
	computeTicket := func(tab *coretest.Tab) []byte {
		var input []byte
		for _, value := range []uint64{uint64(tab.Peer.ID()), uint64(id), version} {
			input = binary.BigEndian.AppendUint64(input, value)
		}
		sum := sha256.Sum256(append(input, hash[:]...))
		return sum[:]
	}
	return slices.MinFunc(watchers, func(a, b *coretest.Tab) int { return bytes.Compare(computeTicket(a), computeTicket(b)) })
}

// measureWorstDelay runs for duration, and returns the longest time for which one of tabs lacked a published version.
func measureWorstDelay(n *coretest.Network, tabs []*coretest.Tab, descriptor *core.Descriptor, duration time.Duration) (worst time.Duration) {
	id := descriptor.ComputeID("test")
	for end := n.Now + duration; n.Now < end; n.Run(20 * time.Millisecond) {
		for _, tab := range tabs {
			worst = max(worst, n.Now-time.Duration(tab.Values[id].Record.Version)*descriptor.Contract.Period)
		}
	}
	return worst
}

func TestEveryFetcherFollowsFromIDsAndTheLastContentHash(t *testing.T) {
	n := coretest.NewNetwork(t, 40)
	n.Loss = 0
	descriptor := coretest.NewDescriptor("eth")
	id, _, watchers := n.StartWatchers(descriptor, 5)
	winners := map[*coretest.Tab]bool{}
	for range 100 {
		last := n.BuildResponse(descriptor)
		winner := predictFetcher(watchers, id, last.Version, last.Content)
		before := listPaidCounts(watchers)
		n.Run(descriptor.Contract.Period)
		for index, count := range listPaidCounts(watchers) {
			if hasPaid := count > before[index]; hasPaid != (watchers[index] == winner) {
				t.Fatalf("after version %d tab %d made %d requests, and the lowest ticket is that of tab %d", last.Version, watchers[index].Index, count-before[index], winner.Index)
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
				n := coretest.NewSeededNetwork(t, uint64(index), 40)
				descriptor := coretest.NewDescriptor("eth")
				_, holders, watchers := n.StartWatchers(descriptor, 25)
				holders[index].IsStopped = fault == "killed"
				n.OnPacket = func(from, _ *coretest.Tab, _ []byte) {
					if n.ExtraDelay = 0; from == holders[index] {
						n.ExtraDelay = 3 * time.Second
					}
				}
				before := len(n.RequestTimes)
				if delay := measureWorstDelay(n, watchers, descriptor, 2*time.Minute); delay >= driver.FreshnessBound {
					t.Errorf("a version took %v, expected under %v", delay, driver.FreshnessBound)
				}
				if count := len(n.RequestTimes) - before; count > 63 {
					t.Errorf("60 updates cost %d requests", count)
				}
			})
		}
	}
}

func TestWinnerFetchesOnTimeWhenAllHoldersDieJustBeforeTheDueTime(t *testing.T) {
	for seed := range uint64(4) {
		n := coretest.NewSeededNetwork(t, seed, 40)
		descriptor := coretest.NewDescriptor("eth")
		id, holders, watchers := n.StartWatchers(descriptor, 5)
		last := n.BuildResponse(descriptor)
		winner, publishAt := predictFetcher(watchers, id, last.Version, last.Content), time.Duration(last.Version)*descriptor.Contract.Period
		n.Run(publishAt - 200*time.Millisecond - n.Now)
		for _, holder := range holders {
			holder.IsStopped = true
		}
		before := len(n.RequestTimes)
		n.Run(700 * time.Millisecond)
		if value := winner.Values[id]; value.Record.Version != last.Version+1 || value.Origin != driver.OriginProvider {
			t.Fatalf("seed %d: the winner shows version %d of origin %d 500 ms after version %d was published", seed, value.Record.Version, value.Origin, last.Version+1)
		}
		if delay := measureWorstDelay(n, watchers, descriptor, 20*time.Second); delay >= driver.FreshnessBound {
			t.Errorf("seed %d: a version took %v, expected under %v", seed, delay, driver.FreshnessBound)
		}
		if count := len(n.RequestTimes) - before; count > 16 {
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
				n := coretest.NewNetwork(t, 12)
				descriptor := coretest.NewDescriptor("eth")
				id, _, watchers := n.StartWatchers(descriptor, watcherCount)
				failing := n.ListMembers(n.ListRoots(id)[0], id)[0]
				failing.AlterResponse = fail
				paidCount, before := failing.Peer.Env.Stats.PaidRequestCount, len(n.RequestTimes)
				for range 3000 {
					n.Run(100 * time.Millisecond)
					for _, tab := range watchers {
						if status := tab.Values[id].Status; status != driver.StatusLive {
							t.Fatalf("tab %d is %v at %v", tab.Index, status, n.Now)
						}
					}
				}
				if failing.Peer.Env.Stats.PaidRequestCount == paidCount {
					t.Error("the failing tab made no request")
				}
				if count := len(n.RequestTimes) - before; count > 170 {
					t.Errorf("150 updates cost %d requests", count)
				}
			})
		}
	}
}

func TestFailureOfASecondDeviceBacksTheFeedOff(t *testing.T) {
	n := coretest.NewNetwork(t, 20)
	descriptor := coretest.NewDescriptor("eth")
	id, _, watchers := n.StartWatchers(descriptor, 15)
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: 30 * time.Second}
	}
	if count := n.CountRequests(25 * time.Second); count < 2 || count > 3 {
		t.Errorf("%d requests were made within Retry-After, expected 2 or 3", count)
	}
	for _, tab := range watchers {
		if status := tab.Values[id].Status; status != driver.StatusProviderThrottled {
			t.Errorf("tab %d is %v, expected provider_throttled", tab.Index, status)
		}
	}
	n.Respond = n.BuildResponse
	n.Run(12 * time.Second)
	n.RequireLive(watchers, descriptor)
}

func TestOverspendingPeerInAnyRoleDoesNotRaiseTheBill(t *testing.T) {
	// The root's forged results reach the replicas at other times on each seed.
	for index, role := range []string{"root", "replica", "member", "root", "root", "root", "root", "root", "root"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			n := coretest.NewSeededNetwork(t, uint64(max(index-1, 1)), 40)
			descriptor := coretest.NewDescriptor("eth")
			id, holders, watchers := n.StartWatchers(descriptor, 30)
			attacker := map[string]*coretest.Tab{"root": holders[0], "replica": holders[1], "member": n.ListMembers(holders[0], id)[0]}[role]
			attacker.Peer.SetFaults(driver.Faults{IsOverspending: true})
			before := len(n.RequestTimes)
			if delay := measureWorstDelay(n, watchers, descriptor, 4*time.Minute); delay >= driver.FreshnessBound {
				t.Errorf("a version took %v, expected under %v", delay, driver.FreshnessBound)
			}
			if count := len(n.RequestTimes) - before; count > 130 {
				t.Errorf("120 updates cost %d requests", count)
			}
		})
	}
}

func TestTwoOverspendingHoldersDoNotBreakTheCostLimits(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewSeededNetwork(t, seed, 60)
			descriptor := coretest.NewDescriptor("eth")
			_, holders, watchers := n.StartWatchers(descriptor, 50)
			for _, holder := range holders[:2] {
				holder.Peer.SetFaults(driver.Faults{IsOverspending: true})
			}
			const updateCount = 60
			requestCount := 0
			for index := range updateCount {
				count := n.CountRequests(descriptor.Contract.Period)
				if requestCount += count; count > 4 {
					t.Errorf("update %d cost %d requests, expected at most 4", index, count)
				}
			}
			if requestCount > updateCount*3/2 {
				t.Errorf("%d updates cost %d requests, expected at most 1.5 each", updateCount, requestCount)
			}
			n.RequireLive(watchers, descriptor)
		})
	}
}

func TestRepeatedForgedResultsAndRepliesDoNotStopAFeed(t *testing.T) {
	n := coretest.NewNetwork(t, 20)
	descriptor := coretest.NewDescriptor("eth")
	id, holders, watchers := n.StartWatchers(descriptor, 15)
	root := holders[0]
	root.Peer.SetFaults(driver.Faults{IsOverspending: true})
	// They arrive at every time of a round, also between its due time and its result.
	for range 400 {
		root.Call(func(now core.Time) {
			root.Peer.HandleTimer(now)
			root.Peer.Fetch.Overspend(fetch.FeedOf(root.Peer.Feeds.Get(id)))
			root.Peer.HandleTimer(now)
		})
		n.Run(50 * time.Millisecond)
	}
	n.RequireLive(watchers, descriptor)
}

// The overspend fault names a real request. This root invents one for each recipient.
func TestResultsForInventedRequestsNeitherStopAFeedNorRaiseItsCost(t *testing.T) {
	n := coretest.NewNetwork(t, 20)
	descriptor := coretest.NewDescriptor("eth")
	id, holders, watchers := n.StartWatchers(descriptor, 15)
	p, requestCount := holders[0].Peer, 0
	p.SetFaults(driver.Faults{IsOverspending: true})
	for range 400 {
		holders[0].Call(func(now core.Time) {
			p.HandleTimer(now)
			for _, watcher := range watchers {
				f, recipient, requestID := fetch.FeedOf(p.Feeds.Get(id)), watcher.Peer.Network.GetAddress(0), uint32(p.Env.Random.Uint64())
				state, list, _ := p.Fetch.GetSentState(f, recipient)
				forged := fetch.Result{Observation: fetch.Observation{ID: requestID | 1, RequestID: requestID, SentAt: p.Env.Now, ServedAt: p.Env.Now, ReadAt: p.Env.Now}, Round: *state}
				payload := p.Fetch.BuildEnvelope(f, fetch.Envelope{IsRelayed: true}, fetch.EncodeResult(&forged, list, p.Env.Now))
				p.Network.SendToPeer(recipient, wire.MsgResult, id, payload, f.EncodeRecord(f.Election.Record, false))
			}
			p.HandleTimer(now)
		})
		requestCount += n.CountRequests(50 * time.Millisecond)
	}
	if requestCount > 15 {
		t.Errorf("10 updates cost %d requests, expected at most 15", requestCount)
	}
	n.RequireLive(watchers, descriptor)
}
