package batch

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// observedVersion is the version of the first feed of newBlindModel that lasts for its lifetime.
const observedVersion = 6

// newBlindModel returns a group that is large enough for early polls, just after it has found observedVersion.
func newBlindModel(lifetime time.Duration) (m *model, item *Item) {
	m = newModel(20, blindContract, func(feed, version int) time.Duration {
		if feed == 0 && version == observedVersion-1 {
			return lifetime
		}
		return time.Duration(5000+feed*100) * time.Millisecond
	})
	item = m.table.Find(newDescriptor(0, blindContract).ComputeID("test"))
	for item.known == nil || item.known.Version < observedVersion {
		m.run(50*time.Millisecond, nil)
	}
	return m, item
}

func (m *model) countRequests(item *Item, version uint64) int {
	return len(m.requestTimes[[2]uint64{uint64(item.Feed), version}])
}

// duplicate makes a request for item that no plan called for.
func (m *model) duplicate(item *Item) {
	m.requestCount++
	key := [2]uint64{uint64(item.Feed), item.known.Version}
	m.requestTimes[key] = append(m.requestTimes[key], m.now)
	item.Ledger.AddRequest(uint32(m.requestCount), m.now, m.share)
	m.answer([]*Item{item}, uint32(m.requestCount))
}

// buildSet returns count requests for version that another group has made up to lastAt, with ids from firstID on.
func buildSet(item *Item, version *record.Record, firstID uint32, count int, lastAt time.Duration) ledger.Set {
	var other ledger.Ledger
	for index := range count {
		other.Settle(firstID+uint32(index), lastAt, ledger.Answer{Kind: ledger.AnswerNew, Version: ledger.ComputeKey(&item.Contract, version)})
	}
	return other.BuildSet(lastAt, lastAt)
}

func TestDuplicatesDoNotRaiseTheLimitOfAPausedBlindVersion(t *testing.T) {
	for delay := time.Duration(0); delay < 12*time.Second; delay += time.Second {
		m, item := newBlindModel(time.Hour)
		m.run(delay, nil)
		for m.countRequests(item, observedVersion) < ledger.MaxRequestsPerVersion {
			m.duplicate(item)
		}
		if m.run(5*time.Minute, nil); m.countRequests(item, observedVersion) != ledger.MaxRequestsPerVersion {
			t.Errorf("duplicates after %v: the version was returned %d times, expected 8", delay, m.countRequests(item, observedVersion))
		}
	}
}

func TestBlindFeedFindsItsNextVersionDespiteDuplicatesOrASplit(t *testing.T) {
	for name, disturb := range map[string]func(m *model, item *Item){
		"one duplicate": (*model).duplicate,
		"share 0.7":     func(m *model, _ *Item) { m.share = 0.7 },
		"share 0.6":     func(m *model, _ *Item) { m.share = 0.6 },
	} {
		for delay := time.Duration(0); delay < 11*time.Second; delay += time.Second / 2 {
			m, item := newBlindModel(blindContract.MaxInterval)
			m.run(delay, nil)
			disturb(m, item)
			if m.run(15*time.Second-delay, nil); item.known.Version == observedVersion {
				t.Errorf("%s after %v: the version is still %d after 15 s, expected the next", name, delay, observedVersion)
			}
		}
	}
}

func TestSidesOfASplitShareTheLimitOfAPausedBlindVersion(t *testing.T) {
	for _, shares := range [][]float64{{0.7, 0.3}, {0.5, 0.5}, {0.6, 0.4}, {0.55, 0.55}, {0.63, 0.37}, {0.85, 0.15}, {0.4, 0.3, 0.3}} {
		for delay := time.Duration(0); delay < 15*time.Second; delay += time.Second {
			var commonCount, sideCount int
			for index, share := range shares {
				m, item := newBlindModel(time.Hour)
				m.run(delay, nil)
				commonCount, m.share = m.countRequests(item, observedVersion), share
				if m.run(time.Minute, nil); index == 0 {
					// The split ends, and the other sides' tables are lost.
					m.share = 1
					m.run(5*time.Minute, nil)
				}
				sideCount += m.countRequests(item, observedVersion) - commonCount
			}
			if commonCount+sideCount > ledger.MaxRequestsPerVersion {
				t.Errorf("shares %v after %v: got %d requests before the split and %d since, expected at most 8 in all", shares, delay, commonCount, sideCount)
			}
		}
	}
}

func TestLimitCoversARequestBeforeASideNoticedTheSplit(t *testing.T) {
	for delay := 26 * time.Second; delay < 40*time.Second; delay += time.Second {
		m, item := newBlindModel(time.Hour)
		m.run(13*time.Second, nil)
		m.share = 0.9
		m.run(delay, nil)
		m.share = 1
		if m.run(5*time.Minute, nil); m.countRequests(item, observedVersion) >= ledger.MaxRequestsPerVersion {
			t.Errorf("split of %v: the majority made %d requests, expected at most 7", delay, m.countRequests(item, observedVersion))
		}
	}
}

func TestInheritedCountIsNotAddedToTheSameRequests(t *testing.T) {
	m, item := newBlindModel(time.Hour)
	stale := copyTable(t, &m.table, m.now)
	m.run(7*time.Second, nil)
	count, requests, copied := item.CountRequests(m.now), item.Ledger.BuildSet(m.now, m.now), stale.Find(item.Feed)
	for _, step := range []func(){
		func() { copied.Adopt(item.known, false, requests, item.answeredAt, m.now) },
		func() { copied.Adopt(item.known, false, requests, item.answeredAt, m.now) },
		func() { stale.Merge(copyTable(t, &m.table, m.now), m.now) },
	} {
		if step(); copied.CountRequests(m.now) != count || count < 3 {
			t.Fatalf("got a count of %d, expected %d, which is at least 3", copied.CountRequests(m.now), count)
		}
	}
}

func TestSideRequestsAnEntryFromLongBeforeItsSplitOnlyAfterAnEnrollment(t *testing.T) {
	m, item := newBlindModel(time.Hour)
	m.now += 2 * time.Minute
	isSelected := func(splitAt time.Duration) bool {
		return slices.Contains(m.table.Select(&Request{SentAt: m.now, ArrivesAt: m.now, Share: 0.7, Limit: 100, SplitAt: splitAt}), item)
	}
	if atOldSplit, atNewSplit := isSelected(item.answeredAt), isSelected(m.now); !atOldSplit || atNewSplit {
		t.Errorf("selected in a split since its answer = %v, in a later one = %v, expected true and false", atOldSplit, atNewSplit)
	}
	if item.SetTree(Tree{Root: 1, At: m.now}); !isSelected(m.now) {
		t.Error("the feed is not selected after an enrollment, expected a request")
	}
}

func TestSideWithoutHistoryRequestsAnOverdueVersionOnce(t *testing.T) {
	for _, contract := range []record.Contract{periodicContract, blindContract} {
		m := newModel(1, contract, func(int, int) time.Duration { return time.Hour })
		m.now, m.share = m.now+time.Minute, 0.4
		item := m.table.ListItems()[0]
		if m.run(5*time.Minute, nil); m.countRequests(item, 1) != 1 {
			t.Errorf("timing %d: got %d requests during the split, expected 1", contract.Timing, m.countRequests(item, 1))
		}
		m.share = 1
		if m.run(4*time.Minute, nil); m.countRequests(item, 1) != 1 {
			t.Errorf("timing %d: got %d requests in 9 minutes, expected 1", contract.Timing, m.countRequests(item, 1))
		}
		if m.run(2*time.Minute, nil); m.countRequests(item, 1) == 1 {
			t.Errorf("timing %d: got no request after 10 minutes, expected some", contract.Timing)
		}
	}
}

func TestMovedFeedKeepsItsLastRequestsForTheNextVersion(t *testing.T) {
	for _, contract := range []record.Contract{periodicContract, blindContract} {
		longest := max(contract.Period, contract.MaxInterval)
		for requestCount, isExpectedAtOnce := range map[int]bool{repeatLimit - 1: true, repeatLimit: false, ledger.MaxRequestsPerVersion - 1: false} {
			m := newModel(1, contract, func(int, int) time.Duration { return longest })
			item, displayed := m.table.ListItems()[0], &record.Record{Version: 1}
			item.Adopt(displayed, false, buildSet(item, displayed, 1000, requestCount, m.now), m.now, m.now)
			isSelected := func(at time.Duration) bool {
				return len(m.table.Select(&Request{SentAt: at, ArrivesAt: at, Share: 1, Limit: 1})) > 0
			}
			if atOnce, whenReplaced := isSelected(m.now), isSelected(m.now+longest); atOnce != isExpectedAtOnce || !whenReplaced {
				t.Errorf("timing %v, %d requests: selected at once = %v, when replaced = %v, expected %v and true", contract.Timing, requestCount, atOnce, whenReplaced, isExpectedAtOnce)
			}
		}
	}
}

func TestRejectedFeedIsRequestedAlthoughOthersAreAlwaysDue(t *testing.T) {
	m := newModel(2, periodicContract, func(int, int) time.Duration { return periodicContract.Period })
	rejected, other := m.table.ListItems()[0], m.table.ListItems()[1]
	rejected.suspectLimit, rejected.hasFailed = 1, true
	for overdueTime, expected := range map[time.Duration]*Item{time.Second: other, 6 * time.Second: rejected} {
		rejected.dueAt = m.now - overdueTime
		if selected := m.table.Select(&Request{SentAt: m.now, ArrivesAt: m.now, Share: 1, Limit: 2}); !slices.Equal(selected, []*Item{expected}) {
			t.Errorf("rejected feed overdue by %v: the selection is not only feed %s", overdueTime, expected.Parameter)
		}
	}
}

func TestMembersOfAnIrregularRoundLeaveARequestForTheNextVersion(t *testing.T) {
	for delay := time.Duration(0); delay < 10*time.Second; delay += time.Second / 2 {
		m, item := newBlindModel(blindContract.MaxInterval)
		m.run(delay, nil)
		at := max(item.dueAt, m.now)
		if slices.Contains(m.table.Select(&Request{SentAt: at, ArrivesAt: at, Share: 1, Limit: 100, IsIrregular: true}), item) && at < item.Plan.GetOverdueTime()-TimeTolerance {
			m.now = at
			for range election.ShortlistSize {
				m.duplicate(item)
			}
		}
		if m.run(20*time.Second, nil); item.known.Version == observedVersion {
			t.Errorf("five requests after %v: the version is still %d, expected the next", delay, observedVersion)
		}
	}
}

func TestRequestOfAnotherGroupEndsTheEarlyPolls(t *testing.T) {
	m, item := newBlindModel(blindContract.MaxInterval)
	// The other group polls as often, and its count arrives 2 s late.
	for count := 1; count <= 3; count++ {
		m.run(2*time.Second, nil)
		item.Adopt(item.known, false, buildSet(item, item.known, 1000, count, m.now-2*time.Second), m.now-2*time.Second, m.now)
		item.RecordOtherGroup()
	}
	if m.run(2*time.Second, nil); item.CountRequests(m.now) > 6 {
		t.Errorf("the version has %d requests before it is replaced, expected at most 6", item.CountRequests(m.now))
	}
	if m.run(10*time.Second, nil); item.known.Version == observedVersion {
		t.Errorf("the version is still %d, expected the next", observedVersion)
	}
}
