package batch

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

const startTime = 1000 * time.Hour

var (
	periodicContract = record.Contract{Timing: record.TimingDeclared, Period: 4 * time.Second}
	blindContract    = record.Contract{MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}
)

func newDescriptor(index int, contract record.Contract) *record.Descriptor {
	return &record.Descriptor{Source: "prices", Name: strconv.Itoa(index), Contract: contract, Batch: record.Batch{Limit: 100}}
}

// model is one member with a provider whose clock is its own.
type model struct {
	table        Table
	ledger       ledger.Ledger
	now          wire.Time
	share        float64
	spacing      time.Duration
	publishTimes map[wire.FeedID][]wire.Time
	// requestTimes has the times at which each version of each feed was returned.
	requestTimes map[[2]uint64][]wire.Time
	requestCount int
	delays       []time.Duration
}

// newModel returns a group of feedCount feeds. drawInterval returns the time from a feed's version to the next.
func newModel(feedCount int, contract record.Contract, drawInterval func(feed, version int) time.Duration) *model {
	m := &model{now: startTime, share: 1, publishTimes: map[wire.FeedID][]wire.Time{}, requestTimes: map[[2]uint64][]wire.Time{}}
	for index := range feedCount {
		descriptor := newDescriptor(index, contract)
		id := descriptor.ComputeID("test")
		m.spacing = GetSpacing(DescribeGroup(descriptor, id, TopLevel))
		m.table.Enroll(id, descriptor, Tree{}, Capacity{feedCount, feedCount}, m.now)
		for at, version := startTime-time.Second, 0; at < startTime+time.Hour; version++ {
			m.publishTimes[id] = append(m.publishTimes[id], at)
			at += drawInterval(index, version)
		}
	}
	return m
}

// announce selects the feeds of a request at m.now, and counts it.
func (m *model) announce() (items []*Item, id uint32) {
	items = m.table.Select(&Request{SentAt: m.now, ArrivesAt: m.now, Share: m.share, Limit: 100})
	if len(items) == 0 {
		return nil, 0
	}
	m.requestCount++
	var tags []Tag
	for _, item := range items {
		tags = append(tags, GetTag(item.Feed))
		version, _ := slices.BinarySearch(m.publishTimes[item.Feed], m.now+1)
		key := [2]uint64{uint64(item.Feed), uint64(version)}
		m.requestTimes[key] = append(m.requestTimes[key], m.now)
	}
	m.ledger.AddRequest(uint32(m.requestCount), m.now, m.share)
	m.table.AddRequest(uint32(m.requestCount), tags, m.now, m.share)
	return items, uint32(m.requestCount)
}

func (m *model) answer(items []*Item, id uint32) {
	a := &Answer{RequestID: id, At: m.now, ServedAt: m.now, Share: m.share, Spacing: m.spacing, WatchedCount: m.table.CountWatched(), MayHaveDuplicates: m.share < 1}
	updateCount := 0
	for _, item := range items {
		version, _ := slices.BinarySearch(m.publishTimes[item.Feed], m.now+1)
		publishedAt, content := m.publishTimes[item.Feed][version-1], []byte(strconv.Itoa(version))
		current := &record.Record{Version: uint64(version), Hash: sha256.Sum256(content), PublishedAt: publishedAt.Milliseconds(), AsOf: m.now.Milliseconds()}
		o := schedule.Observation{
			Verdict: record.VerdictSame, Previous: item.GetKnown(content, false), Current: current, Version: ledger.ComputeKey(&item.Contract, current), ServedAt: m.now, HasClock: true,
			LeaseAt: max(m.now, publishedAt+max(item.Contract.MinInterval, item.Contract.Period)), FreshGap: 3 * time.Second, Budget: 1.43, Share: m.share,
		}
		if current.Compare(o.Previous) != 0 {
			o.Verdict, updateCount = record.VerdictNew, updateCount+1
			if m.now > startTime+time.Minute {
				m.delays = append(m.delays, m.now-publishedAt)
			}
		}
		item.Ledger.CopyBalance(&m.ledger)
		answer, _ := item.Plan.Observe(&item.Contract, &item.Ledger, &o)
		item.Ledger.Settle(id, m.now, answer)
		item.Plan.Schedule(&item.Contract, &item.Ledger, &o)
		item.Evidence.LeaseAt, item.Evidence.CheckedAt = o.LeaseAt, m.now
		item.RetryIfEarly(a, current, o.Verdict)
		item.Succeed(a, o.Verdict)
		item.SetKnown(current)
	}
	for _, item := range m.table.ListItems() {
		item.Ledger.RecordShare(m.now, m.share)
	}
	m.ledger.SettleBatch(id, m.now, updateCount, time.Second)
}

// run makes the requests of duration. isLost selects those whose fetcher crashes before it has used the response.
func (m *model) run(duration time.Duration, isLost func() bool) {
	for end := m.now + duration; m.now < end; m.now += 50 * time.Millisecond {
		m.now = min(max(m.now, m.table.GetDueTime(m.now, m.share, m.spacing)), end)
		if items, id := m.announce(); len(items) > 0 && (isLost == nil || !isLost()) {
			m.answer(items, id)
		}
	}
}

// countMaxRequests returns the most requests that returned one version in 10 minutes.
func (m *model) countMaxRequests() (maxCount int) {
	for _, times := range m.requestTimes {
		for index, at := range times {
			end, _ := slices.BinarySearch(times, at+limitWindow)
			maxCount = max(maxCount, end-index)
		}
	}
	return maxCount
}

// The target needs five early polls, which leave no request for a short pause. See journal/fixes/K19-last-request-of-a-paused-batched-feed.md.
func TestBlindFeedsMeetTheirDelayTarget(t *testing.T) {
	knownbug.ExpectFailure(t, "K19 (cost)", "expected at most 2.1s", func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		m := newModel(30, blindContract, func(int, int) time.Duration { return time.Duration(2000+random.IntN(10000)) * time.Millisecond })
		m.run(10*time.Minute, nil)
		slices.Sort(m.delays)
		if delay, limit := m.delays[len(m.delays)*99/100], 2100*time.Millisecond; delay > limit {
			t.Errorf("the p99 delay is %v, expected at most %v", delay, limit)
		}
	})
}

func TestRequestRateAndDelayFollowTheContract(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, test := range []struct {
		name                 string
		contract             record.Contract
		drawInterval         func(feed, version int) time.Duration
		maxRequestsPerMinute int
		maxDelay             time.Duration
	}{
		{"aligned", periodicContract, func(int, int) time.Duration { return 4 * time.Second }, 16, 100 * time.Millisecond},
		{"unaligned", periodicContract, func(feed, version int) time.Duration {
			return 4*time.Second + time.Duration(feed*max(1-version, 0))*100*time.Millisecond
		}, 38, 2300 * time.Millisecond},
		{"blind", blindContract, func(int, int) time.Duration { return time.Duration(2000+random.IntN(10000)) * time.Millisecond }, 33, 2600 * time.Millisecond},
	} {
		m := newModel(30, test.contract, test.drawInterval)
		m.run(10*time.Minute, nil)
		slices.Sort(m.delays)
		if delay := m.delays[len(m.delays)*99/100]; m.requestCount > 10*test.maxRequestsPerMinute || delay > test.maxDelay || m.countMaxRequests() > ledger.MaxRequestsPerVersion-1 {
			t.Errorf("%s: got %d requests, a p99 delay of %v and %d requests for one version, expected at most %d, %v and 7",
				test.name, m.requestCount, delay, m.countMaxRequests(), 10*test.maxRequestsPerMinute, test.maxDelay)
		}
	}
}

func TestNoVersionExceedsItsLimit(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 3))
		contract, share := [...]record.Contract{periodicContract, blindContract}[seed%2], [...]float64{1, 1, 0.7, 0.3}[seed/2%4]
		hasPauses, hasCrashes := seed/8%3 != 1, seed/8%3 != 0
		m := newModel(1+random.IntN(20), contract, func(int, int) time.Duration {
			switch {
			case hasPauses && random.IntN(40) == 0:
				return time.Duration(1+random.IntN(200)) * 4 * time.Second
			case contract.Period != 0:
				return contract.Period
			}
			return time.Duration(2000+random.IntN(10000)) * time.Millisecond
		})
		m.share = share
		m.run(15*time.Minute, func() bool { return hasCrashes && random.IntN(5) == 0 })
		limit := int(ledger.MaxRequestsPerVersion * share)
		if limit < ledger.MaxRequestsPerVersion/2 {
			// The ledger gives a small side the request that rounding the limits of all sides down leaves over.
			limit++
		}
		if count := m.countMaxRequests(); count > limit {
			t.Errorf("seed %d: a version was returned %d times, expected at most %d at share %v", seed, count, limit, share)
		}
	}
}

func copyTable(t *testing.T, table *Table, now wire.Time) *Table {
	t.Helper()
	var w wire.Writer
	table.Encode(&w, now)
	r := wire.Reader{Bytes: w.Bytes}
	copied := DecodeTable(&r, now, 0)
	if r.HasFailed || len(r.Bytes) > 0 {
		t.Fatalf("decoding failed or left %d bytes", len(r.Bytes))
	}
	return copied
}

func TestDecodedTableCallsForTheSameRequest(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 5))
	m := newModel(GroupSize, blindContract, func(int, int) time.Duration { return time.Duration(2000+random.IntN(10000)) * time.Millisecond })
	for range 50 {
		m.run(3*time.Second, nil)
		copied := copyTable(t, &m.table, m.now)
		dueAt := m.table.GetDueTime(m.now, 1, m.spacing)
		if difference := copied.GetDueTime(m.now, 1, m.spacing) - dueAt; difference.Abs() > 2*time.Millisecond || copied.ComputeDigest() != m.table.ComputeDigest() {
			t.Fatalf("the copy is due %v later or has another digest, expected the same round", difference)
		}
		request := &Request{SentAt: dueAt, ArrivesAt: dueAt, Share: 1, Limit: 7}
		if count, expected := len(copied.Select(request)), len(m.table.Select(request)); count != expected || count == 0 || count > request.Limit {
			t.Fatalf("the copy selects %d feeds, expected %d, from 1 to the limit of %d", count, expected, request.Limit)
		}
	}
}

func TestMergeKeepsRequestsThatTheFetcherMissed(t *testing.T) {
	m := newModel(1, blindContract, func(int, int) time.Duration { return 12 * time.Second })
	m.run(time.Second, nil)
	other, item := copyTable(t, &m.table, m.now), m.table.ListItems()[0]
	other.AddRequest(1000, []Tag{GetTag(item.Feed)}, m.now, 1)
	m.run(5*time.Second, nil)
	other.Merge(copyTable(t, &m.table, m.now), m.now)
	count, expected := other.Find(item.Feed).Ledger.CountRemainingRequests(m.now, &blindContract, 1), item.Ledger.CountRemainingRequests(m.now, &blindContract, 1)-1
	if count != expected || other.GetLastAnswerTime() < m.table.GetLastAnswerTime()-time.Millisecond {
		t.Errorf("got %d remaining requests, expected %d and the later state", count, expected)
	}
}

func TestEnrollmentKeepsTheCountOfAWithdrawnFeed(t *testing.T) {
	m := newModel(1, blindContract, func(int, int) time.Duration { return time.Hour })
	descriptor, id := newDescriptor(0, blindContract), m.table.ListItems()[0].Feed
	for range 100 {
		m.run(2*time.Second, nil)
		m.table.Withdraw(id, m.now)
		m.run(time.Second, nil)
		m.table.Enroll(id, descriptor, Tree{}, Capacity{1, 1}, m.now)
	}
	if count := m.countMaxRequests(); count > ledger.MaxRequestsPerVersion {
		t.Errorf("the version was returned %d times, expected at most 8", count)
	}
}

func TestFullGroupAdmitsOnlyListedFeeds(t *testing.T) {
	m := newModel(3, periodicContract, func(int, int) time.Duration { return 4 * time.Second })
	for index, isExpected := range []bool{true, true, true, false} {
		descriptor := newDescriptor(index, periodicContract)
		if item, _ := m.table.Enroll(descriptor.ComputeID("test"), descriptor, Tree{}, Capacity{3, 3}, m.now); (item != nil) != isExpected {
			t.Errorf("feed %d: admitted is %v, expected %v", index, item != nil, isExpected)
		}
	}
}

func TestBisectionIsolatesTheRefusedFeed(t *testing.T) {
	m := newModel(32, periodicContract, func(int, int) time.Duration { return 4 * time.Second })
	refused, refusalCount := m.table.ListItems()[11], 0
	for ; !refused.hasFailed || m.table.GetDueTime(m.now, 1, m.spacing) <= m.now; m.now += time.Millisecond {
		m.now = max(m.now, m.table.GetDueTime(m.now, 1, m.spacing))
		items, id := m.announce()
		a := &Answer{RequestID: id, At: m.now, ServedAt: m.now, Share: 1, Spacing: m.spacing}
		if !slices.Contains(items, refused) {
			m.answer(items, id)
		} else if refusalCount++; Bisect(items, a) == refused {
			refused.Fail(a, true, false, 0.5)
		}
	}
	for _, item := range m.table.ListItems() {
		if item.hasFailed != (item == refused) {
			t.Errorf("feed %s: hasFailed is %v, expected it only for feed %s", item.Parameter, item.hasFailed, refused.Parameter)
		}
	}
	if refusalCount > 7 {
		t.Errorf("the provider refused %d requests, expected at most 7 for 32 feeds", refusalCount)
	}
}

func TestGroupsFormATrieOverFeedIDs(t *testing.T) {
	descriptor, groups := newDescriptor(0, periodicContract), map[wire.FeedID]bool{}
	for id := range wire.FeedID(64) {
		for level := uint8(TopLevel); level <= 4; level++ {
			group := DescribeGroup(descriptor, id, level)
			if groups[group.ComputeID("test")] = true; group.Validate() != nil || !IsSameSource(group, descriptor) {
				t.Fatalf("group %+v is invalid or of another source", group)
			}
		}
	}
	if len(groups) != 1+2+4+8 {
		t.Errorf("4 levels have %d groups, expected 15", len(groups))
	}
}

func FuzzDecodeTable(f *testing.F) {
	m := newModel(3, periodicContract, func(int, int) time.Duration { return 4 * time.Second })
	m.run(10*time.Second, nil)
	var w wire.Writer
	m.table.Encode(&w, m.now)
	f.Add(w.Bytes)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		table := copyTable(t, &m.table, m.now)
		table.Merge(DecodeTable(&wire.Reader{Bytes: bytes.Clone(encoded)}, m.now, 0), m.now)
		dueAt := table.GetDueTime(m.now, 1, m.spacing)
		if count := len(table.Select(&Request{SentAt: dueAt, ArrivesAt: dueAt, Share: 1, Limit: 2})); count > 2 || dueAt > m.now+IdleInterval {
			t.Errorf("got %d feeds due in %v, expected at most 2 within %v", count, dueAt-m.now, IdleInterval)
		}
	})
}

func TestVersionThatItsRootMissedIsRequestedAgain(t *testing.T) {
	m := newModel(5, record.Contract{Timing: record.TimingDeclared, Period: 12 * time.Second}, func(int, int) time.Duration { return 12 * time.Second })
	m.run(26*time.Second, nil)
	item := m.table.ListItems()[0]
	known := item.GetKnown(nil, false)
	for _, test := range []struct {
		version       uint64
		expectedCount int
	}{{known.Version, 0}, {known.Version - 1, 1}} {
		item.RepeatIfMissed(&record.Record{Version: test.version, Hash: known.Hash}, false, m.now)
		if items, _ := m.announce(); len(items) != test.expectedCount {
			t.Errorf("the root has version %d of %d: got a request for %d feeds, expected %d", test.version, known.Version, len(items), test.expectedCount)
		}
	}
}

func TestPopularFeedsTakeSeveralPlaces(t *testing.T) {
	for _, test := range []struct {
		contract      record.Contract
		popularity    uint8
		expectedCount int
	}{
		{periodicContract, sharedBits - 1, 40}, {periodicContract, sharedBits, 20}, {periodicContract, HotBits, 10},
		{record.Contract{Timing: record.TimingDeclared, Period: 12 * time.Second}, HotBits, 40}, {blindContract, HotBits, 32},
	} {
		var table Table
		for index := range 100 {
			descriptor := newDescriptor(index, test.contract)
			id := descriptor.ComputeID("test")
			table.Enroll(id, descriptor, Tree{Root: 1, Popularity: test.popularity, At: startTime}, GetCapacity(DescribeGroup(descriptor, id, TopLevel)), startTime)
		}
		if count := copyTable(t, &table, startTime).CountWatched(); count != test.expectedCount {
			t.Errorf("timing %d, popularity %d: the group admitted %d feeds, expected %d", test.contract.Timing, test.popularity, count, test.expectedCount)
		}
	}
}

func TestOldTableDoesNotBringBackAWithdrawnFeed(t *testing.T) {
	m := newModel(3, periodicContract, func(int, int) time.Duration { return 4 * time.Second })
	m.run(10*time.Second, nil)
	old, id := copyTable(t, &m.table, m.now), m.table.ListItems()[0].Feed
	m.table.Withdraw(id, m.now)
	m.run(time.Minute, nil)
	m.table.Merge(copyTable(t, old, m.now), m.now)
	old.Merge(copyTable(t, &m.table, m.now), m.now)
	if current, former := m.table.CountWatched(), old.CountWatched(); current != 2 || former != 2 {
		t.Errorf("the current table has %d watched feeds and the old one %d, expected 2 in both", current, former)
	}
}

func TestRequestJustBeforeAVersionDoesNotDelayTheGroup(t *testing.T) {
	m := newModel(3, periodicContract, func(int, int) time.Duration { return 4 * time.Second })
	m.run(70*time.Second, nil)
	// The next version is published at 71 s.
	m.now = startTime + 70950*time.Millisecond
	m.duplicate(m.table.ListItems()[0])
	m.run(3*time.Second, nil)
	m.delays = nil
	if m.run(20*time.Second, nil); len(m.delays) == 0 || slices.Max(m.delays) > 30*time.Millisecond {
		t.Errorf("later versions were requested after %v, expected at most 30ms", m.delays)
	}
}

func TestLastRequestOfAVersionFollowsOneThatCameTooEarly(t *testing.T) {
	m := newModel(1, periodicContract, func(int, int) time.Duration { return 4 * time.Second })
	m.run(72*time.Second, nil)
	item := m.table.ListItems()[0]
	version := item.known.Version
	for m.countRequests(item, version) < ledger.MaxRequestsPerVersion-2 {
		m.duplicate(item)
	}
	// The next version is published at 75 s.
	m.now = startTime + 74950*time.Millisecond
	m.duplicate(item)
	if m.run(time.Second, nil); item.known.Version != version+1 {
		t.Errorf("got version %d a second later, expected %d", item.known.Version, version+1)
	}
}

func TestHeldAnswerDoesNotBringBackAnOlderVersion(t *testing.T) {
	buildItem := func(version uint64, checkedAt, answeredAt time.Duration) *Item {
		item := &Item{State: State{requestID: uint32(version), answeredAt: startTime + answeredAt}}
		item.Evidence.CheckedAt = startTime + checkedAt
		item.SetKnown(&record.Record{Version: version})
		return item
	}
	for name, test := range map[string]struct {
		checkedAt time.Duration
		expected  uint64
	}{"held": {0, 25}, "accepted": {50 * time.Second, 9}} {
		for own := range 2 {
			items := [...]*Item{buildItem(25, 45*time.Second, 45*time.Second), buildItem(9, test.checkedAt, 50*time.Second)}
			if items[own].merge(items[1-own], startTime+time.Minute); items[own].known.Version != test.expected {
				t.Errorf("%s answer, item %d: the known version is %d, expected %d", name, own, items[own].known.Version, test.expected)
			}
		}
	}
}
