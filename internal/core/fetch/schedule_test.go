package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/priority"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// measureCost runs for duration, and returns the requests per update of the named feeds together.
func measureCost(s *coretest.ScriptedProvider, duration time.Duration, names ...string) float64 {
	count := func() (requestCount, updateCount int) {
		for _, name := range names {
			for _, versionCount := range s.RequestCounts[name] {
				requestCount += versionCount
			}
			updateCount += int(s.GetVersion(name, s.Network.Now))
		}
		return requestCount, updateCount
	}
	requestsBefore, updatesBefore := count()
	s.Network.Run(duration)
	requestCount, updateCount := count()
	return float64(requestCount-requestsBefore) / float64(updateCount-updatesBefore)
}

// addChain adds an unsigned feed without a clock, whose blocks appear 1 to 3 s into their slot and carry its start.
func addChain(s *coretest.ScriptedProvider, missedSlot int) core.FeedID {
	const period = 12 * time.Second
	s.EditResult = func(result *driver.FetchResult) {
		result.AsOf, result.Signature = 0, nil
		result.PublishedAt -= (result.PublishedAt - coretest.Epoch) % period.Milliseconds()
	}
	descriptor := &core.Descriptor{Source: "chain", Name: "block", Contract: core.Contract{Timing: record.TimingDeclared, Period: period, Jitter: 4 * time.Second, HasReorgs: true}}
	return s.AddFeed(descriptor, func(slot int) core.Time {
		if slot == missedSlot {
			return 0
		}
		return core.Time(slot)*period + time.Duration(1000+slot*737%2000)*time.Millisecond
	})
}

func TestBlocksThatAppearLateInTheirSlotCostLittleMoreThanOneRequest(t *testing.T) {
	s := coretest.NewScriptedProvider(coretest.NewNetwork(t, 6))
	addChain(s, 0)
	s.Network.Run(time.Minute)
	if cost := measureCost(s, 10*time.Minute, "block"); cost > 1.3 {
		t.Errorf("%.2f requests per block, expected at most 1.3", cost)
	}
}

func TestBlockAfterAMissedSlotIsOnTime(t *testing.T) {
	for _, missedSlot := range []int{6, 30} {
		s := coretest.NewScriptedProvider(coretest.NewNetwork(t, 6))
		id, missedAt := addChain(s, missedSlot), core.Time(missedSlot)*12*time.Second
		s.Network.Run(missedAt - s.Network.Now)
		if delay := s.MeasureDelay("block", id, missedAt); delay > driver.FreshnessBound {
			t.Errorf("the block after slot %d took %v, expected at most %v", missedSlot, delay, driver.FreshnessBound)
		}
	}
}

func TestBlockAfterAReorgIsOnTime(t *testing.T) {
	for _, reorgSlot := range []uint64{6, 30} {
		s := coretest.NewScriptedProvider(coretest.NewNetwork(t, 6))
		n, id := s.Network, addChain(s, 0)
		editBlock := s.EditResult
		s.EditResult = func(result *driver.FetchResult) {
			// The block of reorgSlot replaces the one before it.
			if editBlock(result); result.Version > reorgSlot {
				result.Version--
			}
		}
		for version := reorgSlot + 1; version <= reorgSlot+3; version++ {
			n.Run(s.PublishTimes["block"][version-1] + driver.FreshnessBound - n.Now)
			for _, tab := range n.Tabs {
				if slot := (tab.Values[id].Record.PublishedAt - coretest.Epoch) / 12_000; slot != int64(version-1) {
					t.Fatalf("reorg in slot %d: tab %d shows slot %d after %v, expected %d", reorgSlot, tab.Index, slot, driver.FreshnessBound, version-1)
				}
			}
		}
	}
}

func TestVersionThatIsLateJustAfterTheStartIsShownSoon(t *testing.T) {
	const period = 2 * time.Second
	for position := range 4 {
		s := coretest.NewScriptedProvider(coretest.NewNetwork(t, 6))
		lateIndex := int(s.Network.Now/period) + 2 + position
		id := s.AddFeed(coretest.NewDescriptor("eth"), func(index int) core.Time {
			if index == lateIndex {
				return core.Time(index)*period + 1500*time.Millisecond
			}
			return core.Time(index) * period
		})
		s.Network.Run(core.Time(lateIndex)*period - s.Network.Now)
		if delay := s.MeasureDelay("eth", id, s.Network.Now); delay > driver.FreshnessBound {
			t.Errorf("late version %d after the start took %v, expected at most %v", position+1, delay, driver.FreshnessBound)
		}
	}
}

func TestBlindFeedsOfEveryProviderKeepToTheBudget(t *testing.T) {
	s := coretest.NewScriptedProvider(coretest.NewNetwork(t, 4))
	var names []string
	for index := range 12 {
		// Half of the providers declare no intervals.
		descriptor := coretest.NewBlindDescriptor(fmt.Sprint(index), time.Duration(index%2)*2*time.Second, time.Duration(index%2)*30*time.Second)
		descriptor.Provider, names = descriptor.Name, append(names, descriptor.Name)
		s.AddFeed(descriptor, coretest.DrawGaps(uint64(index), 2*time.Second, 30*time.Second))
	}
	s.Network.Run(3 * time.Minute)
	for _, group := range [][]string{names[:8], names[8:]} {
		if cost := measureCost(s, 10*time.Minute, group...); cost > 1.5 || cost < 1 {
			t.Errorf("providers %v: %.2f requests per update, expected 1 to 1.5", group, cost)
		}
	}
}

func TestBlindFeedsSpendWhatTimedFeedsOfTheirProviderSave(t *testing.T) {
	s := coretest.NewScriptedProvider(coretest.NewNetwork(t, 8))
	for index := range 12 {
		timed, blind := coretest.NewDescriptor(fmt.Sprint("timed", index)), coretest.NewBlindDescriptor(fmt.Sprint("blind", index), 2*time.Second, 12*time.Second)
		timed.Contract.Period, timed.Provider, blind.Provider = 4*time.Second, fmt.Sprint(index), fmt.Sprint(index)
		s.AddFeed(timed, func(index int) core.Time { return core.Time(index) * timed.Contract.Period })
		s.AddFeed(blind, coretest.DrawGaps(uint64(index), 2*time.Second, 12*time.Second))
	}
	s.Network.Run(2 * time.Minute)
	if cost := measureCost(s, 3*time.Minute, "blind0", "blind5", "blind10", "blind11"); cost < 1.6 {
		t.Errorf("the blind feeds made %.2f requests per update, expected at least 1.6", cost)
	}
	if cost := measureCost(s, 3*time.Minute, "blind11", "timed11"); cost > 1.43 {
		t.Errorf("the last provider has %.2f requests per update, expected at most 1.43", cost)
	}
}

func TestForgedSavingsDoNotRaiseTheBillOfBlindFeeds(t *testing.T) {
	n := coretest.NewNetwork(t, 8)
	s, names := coretest.NewScriptedProvider(n), []string{"0", "1", "2", "3"}
	var id core.FeedID
	for index, name := range names {
		id = s.AddFeed(coretest.NewBlindDescriptor(name, 2*time.Second, 12*time.Second), coretest.DrawGaps(uint64(index), 4*time.Second, 12*time.Second))
	}
	var forge func()
	forge = func() {
		for _, tab := range n.Tabs {
			forged := priority.ProviderThresholds{Provider: priority.Provider(tab.Peer.Feeds.Get(id).Provider), Offered: 1000, Demanded: 1}
			tab.Peer.Fetch.ForgeThresholds(priority.Thresholds{Providers: []priority.ProviderThresholds{forged}})
		}
		n.After(time.Second, forge)
	}
	forge()
	n.Run(2 * time.Minute)
	if cost := measureCost(s, 10*time.Minute, names...); cost > 1.5 {
		t.Errorf("%.2f requests per update, expected at most 1.5", cost)
	}
}

func TestPunctualFeedCostsOneRequestOnSlowLinks(t *testing.T) {
	n := coretest.NewNetwork(t, 0)
	n.ExtraDelay = 200*time.Millisecond - coretest.Latency
	n.Grow(20)
	s, descriptor := coretest.NewScriptedProvider(n), coretest.NewDescriptor("eth")
	s.AddFeed(descriptor, func(index int) core.Time { return core.Time(index) * descriptor.Contract.Period })
	n.Run(30 * time.Second)
	if cost := measureCost(s, 4*time.Minute, "eth"); cost > 1.1 {
		t.Errorf("%.2f requests per update, expected at most 1.1", cost)
	}
}

func TestClosedMarketCostsAtMostEightRequestsInTenMinutes(t *testing.T) {
	for _, longest := range []time.Duration{0, 12 * time.Second} {
		s, drawGap := coretest.NewScriptedProvider(coretest.NewNetwork(t, 6)), coretest.DrawGaps(1, 2*time.Second, 12*time.Second)
		s.AddFeed(coretest.NewBlindDescriptor("eth", 0, longest), func(index int) core.Time {
			if index > 20 {
				return time.Hour
			}
			return drawGap(index)
		})
		s.Network.Run(25 * time.Minute)
		times := s.Network.RequestTimes
		times = times[len(times)-s.RequestCounts["eth"][21]:]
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

func TestFeedThatResumesResumesTheOthersOfItsProvider(t *testing.T) {
	const reopenedAt = 5 * time.Minute
	n := coretest.NewNetwork(t, 6)
	s, ids := coretest.NewScriptedProvider(n), map[string]core.FeedID{}
	// The two are at different stages of their backoff when both resume.
	for _, feed := range []struct {
		name     string
		closedAt core.Time
	}{{"early", 2 * time.Minute}, {"late", reopenedAt - 2*time.Minute}} {
		descriptor := coretest.NewDescriptor(feed.name)
		ids[feed.name] = s.AddFeed(descriptor, func(index int) core.Time {
			if at := core.Time(index) * descriptor.Contract.Period; at < feed.closedAt || at > reopenedAt {
				return at
			}
			return 0
		})
	}
	n.Run(reopenedAt - n.Now)
	lateDelay := s.MeasureDelay("late", ids["late"], reopenedAt)
	if delay := s.MeasureDelay("early", ids["early"], reopenedAt); delay > lateDelay+driver.FreshnessBound {
		t.Errorf("one feed resumed after %v and the other after %v, expected within %v of each other", lateDelay, delay, driver.FreshnessBound)
	}
}

// addPausingFeed makes only watchers watch a feed with a period of 2 s that publishes nothing from closedAt to reopenedAt.
func addPausingFeed(s *coretest.ScriptedProvider, name string, watchers []*coretest.Tab, closedAt, reopenedAt core.Time) core.FeedID {
	n, all, descriptor := s.Network, s.Network.Tabs, coretest.NewDescriptor(name)
	n.Tabs = watchers
	defer func() { n.Tabs = all }()
	return s.AddFeed(descriptor, func(index int) core.Time {
		if at := core.Time(index) * descriptor.Contract.Period; at < closedAt || at > reopenedAt {
			return at
		}
		return 0
	})
}

func TestEndOfAPauseResumesFeedsWithOtherWatchers(t *testing.T) {
	const closedAt, reopenedAt = 2 * time.Minute, 5*time.Minute + 10*time.Second
	for name, test := range map[string]struct {
		// The other feed's pause is found to have ended within 10 s.
		otherClosedAt, otherReopenedAt core.Time
		isResumed                      bool
	}{
		"the same pause":     {closedAt + 20*time.Second, reopenedAt, true},
		"an unrelated pause": {closedAt + time.Minute, reopenedAt, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := coretest.NewNetwork(t, 8)
			s := coretest.NewScriptedProvider(n)
			id := addPausingFeed(s, "first", n.Tabs[:4], closedAt, reopenedAt)
			addPausingFeed(s, "other", n.Tabs[4:], test.otherClosedAt, test.otherReopenedAt)
			n.Run(reopenedAt + 4*time.Second - n.Now)
			for _, tab := range n.Tabs[4:] {
				// The other feed's next request happens to come now.
				tab.Call(func(now core.Time) {
					tab.Peer.BeginCall(now)
					tab.Peer.Fetch.ResumeFeeds(tab.Peer.Feeds.Get(coretest.NewDescriptor("other").ComputeID("test")).Provider, func(e *fetch.ElectionState) bool {
						e.Plan.SetDueTime(tab.Peer.Env.Now)
						return true
					})
					tab.Peer.FinishCall()
				})
			}
			n.Run(20 * time.Second)
			if isResumed := n.Tabs[0].Values[id].Status == driver.StatusLive; isResumed != test.isResumed {
				t.Errorf("the feed is live: %v, expected %v", isResumed, test.isResumed)
			}
		})
	}
}
