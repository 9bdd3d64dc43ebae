package core

import (
	"fmt"
	"math/rand/v2"
	"sort"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
)

// scriptedProvider publishes each feed at given times, and counts the requests.
type scriptedProvider struct {
	network      *testNetwork
	publishTimes map[string][]Time
	// requestCounts is by feed and version.
	requestCounts map[string]map[uint64]int
	// editResult changes a response before it is returned.
	editResult func(*driver.FetchResult)
}

func newScriptedProvider(n *testNetwork) *scriptedProvider {
	s := &scriptedProvider{network: n, publishTimes: map[string][]Time{}, requestCounts: map[string]map[uint64]int{}}
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		version := s.getVersion(descriptor.Name, n.now)
		s.requestCounts[descriptor.Name][version]++
		result := n.signResponse(descriptor, version, s.publishTimes[descriptor.Name][version-1])
		if s.editResult != nil {
			s.editResult(&result)
		}
		return result
	}
	return s
}

// addFeed publishes at getPublishTime(1), (2) and so on, and makes every tab watch the feed. A zero time is skipped.
func (s *scriptedProvider) addFeed(descriptor *Descriptor, getPublishTime func(index int) Time) FeedID {
	times := []Time{0}
	for index := 1; times[len(times)-1] < time.Hour; index++ {
		if at := getPublishTime(index); at != 0 {
			times = append(times, at.Truncate(time.Millisecond))
		}
	}
	s.publishTimes[descriptor.Name], s.requestCounts[descriptor.Name] = times, map[uint64]int{}
	return s.network.subscribeAll(descriptor)
}

func (s *scriptedProvider) getVersion(name string, at Time) uint64 {
	times := s.publishTimes[name]
	return uint64(sort.Search(len(times), func(index int) bool { return times[index] > at }))
}

// measureCost runs for duration, and returns the requests per update of the named feeds together.
func (s *scriptedProvider) measureCost(duration time.Duration, names ...string) float64 {
	count := func() (requestCount, updateCount int) {
		for _, name := range names {
			for _, versionCount := range s.requestCounts[name] {
				requestCount += versionCount
			}
			updateCount += int(s.getVersion(name, s.network.now))
		}
		return requestCount, updateCount
	}
	requestsBefore, updatesBefore := count()
	s.network.run(duration)
	requestCount, updateCount := count()
	return float64(requestCount-requestsBefore) / float64(updateCount-updatesBefore)
}

// measureDelay returns the time from the first publication after from until every tab shows it.
func (s *scriptedProvider) measureDelay(name string, id FeedID, from Time) time.Duration {
	n, version := s.network, s.getVersion(name, from)+1
	for _, tab := range n.tabs {
		for tab.values[id].Record.Version < version && n.now < time.Hour {
			n.run(50 * time.Millisecond)
		}
	}
	return n.now - s.publishTimes[name][version-1]
}

func drawGaps(seed uint64, shortest, longest time.Duration) func(int) Time {
	random, at := rand.New(rand.NewPCG(seed, 3)), Time(0)
	return func(int) Time {
		at += shortest + time.Duration(random.Int64N(int64(longest-shortest)))
		return at
	}
}

func newBlindDescriptor(name string, shortest, longest time.Duration) *Descriptor {
	descriptor := newTestDescriptor(name)
	descriptor.Contract = Contract{MinInterval: shortest, MaxInterval: longest}
	return descriptor
}

// addChain adds an unsigned feed without a clock, whose blocks appear 1 to 3 s into their slot and carry its start.
func (s *scriptedProvider) addChain(missedSlot int) FeedID {
	const period = 12 * time.Second
	s.editResult = func(result *driver.FetchResult) {
		result.AsOf, result.Signature = 0, nil
		result.PublishedAt -= (result.PublishedAt - testEpoch) % period.Milliseconds()
	}
	descriptor := &Descriptor{Source: "chain", Name: "block", Contract: Contract{Timing: record.TimingDeclared, Period: period, Jitter: 4 * time.Second, HasReorgs: true}}
	return s.addFeed(descriptor, func(slot int) Time {
		if slot == missedSlot {
			return 0
		}
		return Time(slot)*period + time.Duration(1000+slot*737%2000)*time.Millisecond
	})
}

func TestBlocksThatAppearLateInTheirSlotCostLittleMoreThanOneRequest(t *testing.T) {
	s := newScriptedProvider(newTestNetwork(t, 6))
	s.addChain(0)
	s.network.run(time.Minute)
	if cost := s.measureCost(10*time.Minute, "block"); cost > 1.3 {
		t.Errorf("%.2f requests per block, expected at most 1.3", cost)
	}
}

func TestBlockAfterAMissedSlotIsOnTime(t *testing.T) {
	for _, missedSlot := range []int{6, 30} {
		s := newScriptedProvider(newTestNetwork(t, 6))
		id, missedAt := s.addChain(missedSlot), Time(missedSlot)*12*time.Second
		s.network.run(missedAt - s.network.now)
		if delay := s.measureDelay("block", id, missedAt); delay > driver.FreshnessBound {
			t.Errorf("the block after slot %d took %v, expected at most %v", missedSlot, delay, driver.FreshnessBound)
		}
	}
}

func TestBlockAfterAReorgIsOnTime(t *testing.T) {
	for _, reorgSlot := range []uint64{6, 30} {
		s := newScriptedProvider(newTestNetwork(t, 6))
		n, id := s.network, s.addChain(0)
		editBlock := s.editResult
		s.editResult = func(result *driver.FetchResult) {
			// The block of reorgSlot replaces the one before it.
			if editBlock(result); result.Version > reorgSlot {
				result.Version--
			}
		}
		for version := reorgSlot + 1; version <= reorgSlot+3; version++ {
			n.run(s.publishTimes["block"][version-1] + driver.FreshnessBound - n.now)
			for _, tab := range n.tabs {
				if slot := (tab.values[id].Record.PublishedAt - testEpoch) / 12_000; slot != int64(version-1) {
					t.Fatalf("reorg in slot %d: tab %d shows slot %d after %v, expected %d", reorgSlot, tab.index, slot, driver.FreshnessBound, version-1)
				}
			}
		}
	}
}

func TestVersionThatIsLateJustAfterTheStartIsShownSoon(t *testing.T) {
	const period = 2 * time.Second
	for position := range 4 {
		s := newScriptedProvider(newTestNetwork(t, 6))
		lateIndex := int(s.network.now/period) + 2 + position
		id := s.addFeed(newTestDescriptor("eth"), func(index int) Time {
			if index == lateIndex {
				return Time(index)*period + 1500*time.Millisecond
			}
			return Time(index) * period
		})
		s.network.run(Time(lateIndex)*period - s.network.now)
		if delay := s.measureDelay("eth", id, s.network.now); delay > driver.FreshnessBound {
			t.Errorf("late version %d after the start took %v, expected at most %v", position+1, delay, driver.FreshnessBound)
		}
	}
}

func TestBlindFeedsOfEveryProviderKeepToTheBudget(t *testing.T) {
	s := newScriptedProvider(newTestNetwork(t, 4))
	var names []string
	for index := range 12 {
		// Half of the providers declare no intervals.
		descriptor := newBlindDescriptor(fmt.Sprint(index), time.Duration(index%2)*2*time.Second, time.Duration(index%2)*30*time.Second)
		descriptor.Provider, names = descriptor.Name, append(names, descriptor.Name)
		s.addFeed(descriptor, drawGaps(uint64(index), 2*time.Second, 30*time.Second))
	}
	s.network.run(3 * time.Minute)
	for _, group := range [][]string{names[:8], names[8:]} {
		if cost := s.measureCost(10*time.Minute, group...); cost > 1.5 || cost < 1 {
			t.Errorf("providers %v: %.2f requests per update, expected 1 to 1.5", group, cost)
		}
	}
}

func TestBlindFeedsSpendWhatTimedFeedsOfTheirProviderSave(t *testing.T) {
	s := newScriptedProvider(newTestNetwork(t, 8))
	for index := range 12 {
		timed, blind := newTestDescriptor(fmt.Sprint("timed", index)), newBlindDescriptor(fmt.Sprint("blind", index), 2*time.Second, 12*time.Second)
		timed.Contract.Period, timed.Provider, blind.Provider = 4*time.Second, fmt.Sprint(index), fmt.Sprint(index)
		s.addFeed(timed, func(index int) Time { return Time(index) * timed.Contract.Period })
		s.addFeed(blind, drawGaps(uint64(index), 2*time.Second, 12*time.Second))
	}
	s.network.run(2 * time.Minute)
	if cost := s.measureCost(3*time.Minute, "blind0", "blind5", "blind10", "blind11"); cost < 1.6 {
		t.Errorf("the blind feeds made %.2f requests per update, expected at least 1.6", cost)
	}
	if cost := s.measureCost(3*time.Minute, "blind11", "timed11"); cost > 1.43 {
		t.Errorf("the last provider has %.2f requests per update, expected at most 1.43", cost)
	}
}

func TestForgedSavingsDoNotRaiseTheBillOfBlindFeeds(t *testing.T) {
	n := newTestNetwork(t, 8)
	s, names := newScriptedProvider(n), []string{"0", "1", "2", "3"}
	var id FeedID
	for index, name := range names {
		id = s.addFeed(newBlindDescriptor(name, 2*time.Second, 12*time.Second), drawGaps(uint64(index), 4*time.Second, 12*time.Second))
	}
	var forge func()
	forge = func() {
		for _, tab := range n.tabs {
			tab.peer.fetch.GetBudget(tab.peer.feeds.Get(id).Provider).Pool = schedule.Pool{Offered: 1000, Demanded: 1}
		}
		n.after(time.Second, forge)
	}
	forge()
	n.run(2 * time.Minute)
	if cost := s.measureCost(10*time.Minute, names...); cost > 1.5 {
		t.Errorf("%.2f requests per update, expected at most 1.5", cost)
	}
}

func TestPunctualFeedCostsOneRequestOnSlowLinks(t *testing.T) {
	n := newTestNetwork(t, 0)
	n.extraDelay = 200*time.Millisecond - testLatency
	n.grow(20)
	s, descriptor := newScriptedProvider(n), newTestDescriptor("eth")
	s.addFeed(descriptor, func(index int) Time { return Time(index) * descriptor.Contract.Period })
	n.run(30 * time.Second)
	if cost := s.measureCost(4*time.Minute, "eth"); cost > 1.1 {
		t.Errorf("%.2f requests per update, expected at most 1.1", cost)
	}
}

func TestClosedMarketCostsAtMostEightRequestsInTenMinutes(t *testing.T) {
	for _, longest := range []time.Duration{0, 12 * time.Second} {
		s, drawGap := newScriptedProvider(newTestNetwork(t, 6)), drawGaps(1, 2*time.Second, 12*time.Second)
		s.addFeed(newBlindDescriptor("eth", 0, longest), func(index int) Time {
			if index > 20 {
				return time.Hour
			}
			return drawGap(index)
		})
		s.network.run(25 * time.Minute)
		times := s.network.requestTimes
		times = times[len(times)-s.requestCounts["eth"][21]:]
		if len(times) < 15 {
			t.Errorf("MaxInterval %v: %d requests in the closed market, expected at least 15", longest, len(times))
		}
		for index := 8; index < len(times); index++ {
			if span := times[index] - times[index-8]; span < 10*time.Minute {
				t.Errorf("MaxInterval %v: 9 requests for one version in %v", longest, span)
			}
		}
	}
}

func TestFeedThatResumesWakesTheOthersOfItsProvider(t *testing.T) {
	const reopenedAt = 5 * time.Minute
	n := newTestNetwork(t, 6)
	s, ids := newScriptedProvider(n), map[string]FeedID{}
	// The two are at different stages of their backoff when both resume.
	for _, feed := range []struct {
		name     string
		closedAt Time
	}{{"early", 2 * time.Minute}, {"late", reopenedAt - 2*time.Minute}} {
		descriptor := newTestDescriptor(feed.name)
		ids[feed.name] = s.addFeed(descriptor, func(index int) Time {
			if at := Time(index) * descriptor.Contract.Period; at < feed.closedAt || at > reopenedAt {
				return at
			}
			return 0
		})
	}
	n.run(reopenedAt - n.now)
	lateDelay := s.measureDelay("late", ids["late"], reopenedAt)
	if delay := s.measureDelay("early", ids["early"], reopenedAt); delay > lateDelay+driver.FreshnessBound {
		t.Errorf("one feed resumed after %v and the other after %v, expected within %v of each other", lateDelay, delay, driver.FreshnessBound)
	}
}

// addPausingFeed makes only watchers watch a feed with a period of 2 s that publishes nothing from closedAt to reopenedAt.
func (s *scriptedProvider) addPausingFeed(name string, watchers []*testTab, closedAt, reopenedAt Time) FeedID {
	n, all, descriptor := s.network, s.network.tabs, newTestDescriptor(name)
	n.tabs = watchers
	defer func() { n.tabs = all }()
	return s.addFeed(descriptor, func(index int) Time {
		if at := Time(index) * descriptor.Contract.Period; at < closedAt || at > reopenedAt {
			return at
		}
		return 0
	})
}

func TestEndOfAPauseWakesFeedsWithOtherWatchers(t *testing.T) {
	const closedAt, reopenedAt = 2 * time.Minute, 5*time.Minute + 10*time.Second
	for name, test := range map[string]struct {
		// The other feed's pause is found to have ended within 10 s.
		otherClosedAt, otherReopenedAt Time
		isWoken                        bool
	}{
		"the same pause":     {closedAt + 20*time.Second, reopenedAt, true},
		"an unrelated pause": {closedAt + time.Minute, reopenedAt, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 8)
			s := newScriptedProvider(n)
			id := s.addPausingFeed("first", n.tabs[:4], closedAt, reopenedAt)
			s.addPausingFeed("other", n.tabs[4:], test.otherClosedAt, test.otherReopenedAt)
			n.run(reopenedAt + 4*time.Second - n.now)
			for _, tab := range n.tabs[4:] {
				// The other feed's next request happens to come now.
				tab.call(func(now Time) {
					tab.peer.beginCall(now)
					tab.peer.fetch.WakeFeeds(tab.peer.feeds.Get(newTestDescriptor("other").ComputeID("test")).Provider, func(e *fetch.ElectionState) bool {
						e.Plan.SetDueTime(tab.peer.env.Now)
						return true
					})
					tab.peer.finishCall()
				})
			}
			n.run(20 * time.Second)
			if isWoken := n.tabs[0].values[id].Status == driver.StatusLive; isWoken != test.isWoken {
				t.Errorf("the feed is live: %v, expected %v", isWoken, test.isWoken)
			}
		})
	}
}
