package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The model has no plan: its members make every request that Admit allows, at random times. An election is reduced to its guarantee,
// which is that the running members of a side hear of a request before the next one is made. Everything else can be lost.

const (
	modelStart    = time.Hour
	modelDuration = 40 * time.Minute
)

type modelMember struct {
	ledger Ledger
	// disk and tree are what a restart leaves: the encoded ledger, and the Set of the last update.
	disk     []byte
	storedAt wire.Time
	tree     KeyedSet
	side     int
}

type model struct {
	t        *testing.T
	random   *rand.Rand
	contract record.Contract
	now      wire.Time
	// publishTimes[v] is that of the version with Key v+1.
	publishTimes []wire.Time
	members      []*modelMember
	shares       []float64
	// failedUntil ends an outage, in which requests hang if isHang.
	failedUntil wire.Time
	isHang      bool
	// crashFraction of the fetchers crash during their request, and lossFraction of the results miss a member.
	crashFraction, lossFraction float64
	requestTimes                map[Key][]wire.Time
}

func (m *model) drawDuration(longest time.Duration) time.Duration {
	return time.Duration(m.random.Int64N(int64(longest))).Truncate(time.Millisecond)
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{t: t, random: rand.New(rand.NewPCG(seed, 1)), now: modelStart, shares: []float64{1}, requestTimes: map[Key][]wire.Time{}}
	period := time.Second + m.drawDuration(12*time.Second)
	m.contract = [...]record.Contract{{Timing: record.TimingDeclared, Period: period}, {MinInterval: period / 2, MaxInterval: 2 * period}, {}}[seed%3]
	for at := modelStart - period; at < modelStart+2*modelDuration; at += period {
		if m.publishTimes = append(m.publishTimes, at); m.random.IntN(40) == 0 {
			at += m.drawDuration(12 * time.Minute)
		}
	}
	for range 3 + m.random.IntN(6) {
		m.members = append(m.members, &modelMember{})
	}
	m.crashFraction, m.lossFraction = 0.5*m.random.Float64()*float64(seed/3%2), 0.3*m.random.Float64()*float64(seed/6%2)
	return m
}

func (m *model) listSide(side int) []*modelMember {
	return slices.DeleteFunc(slices.Clone(m.members), func(member *modelMember) bool { return member.side != side })
}

// exchange sends the ledger of from to to, as a holder's reply does. A later version replaces an earlier one.
func (m *model) exchange(from, to *modelMember) {
	received := copyThroughWire(m.t, &from.ledger, m.now, 0)
	if received.version > to.ledger.version {
		to.ledger.Adopt(received, m.now)
	} else {
		to.ledger.Merge(received, m.now)
	}
}

func (m *model) synchronize(members []*modelMember) {
	for _, member := range members[1:] {
		m.exchange(member, members[0])
	}
	for _, member := range members[1:] {
		m.exchange(members[0], member)
	}
}

func (m *model) store(member *modelMember) {
	var w wire.Writer
	member.ledger.Encode(&w, m.now)
	member.disk, member.storedAt = w.Bytes, m.now
}

// restart replaces the ledgers of members with what their disks and their trees have, which they then report to each other.
func (m *model) restart(members []*modelMember) {
	for _, member := range members {
		if member.ledger = (Ledger{}); member.disk != nil {
			member.ledger.Decode(&wire.Reader{Bytes: member.disk}, member.storedAt)
		}
		member.ledger.AddKeyedSet(member.tree, m.now)
	}
	m.synchronize(m.listSide(members[0].side))
}

// split divides the members into up to six sides, or merges the sides.
func (m *model) split() {
	if len(m.shares) > 1 {
		for _, member := range m.members {
			member.side = 0
		}
		m.shares = []float64{1}
		m.synchronize(m.members)
		return
	}
	m.synchronize(m.members)
	m.shares = make([]float64, min(2+m.random.IntN(5), len(m.members)))
	remainder := 1.0
	for side := range m.shares {
		if m.shares[side] = remainder; side < len(m.shares)-1 {
			m.shares[side] *= 0.2 + 0.7*m.random.Float64()
		}
		remainder -= m.shares[side]
	}
	for index, member := range m.members {
		// A side that restarts must not lose the requests whose fetchers, and so whose disks, are on another side.
		m.store(member)
		member.side = index % len(m.shares)
	}
}

func (m *model) request(fetcher *modelMember) {
	share, side, id := m.shares[fetcher.side], m.listSide(fetcher.side), m.random.Uint32()
	if fetcher.ledger.Admit(Query{Now: m.now, Contract: &m.contract, Share: share}).At > m.now {
		return
	}
	count, _ := slices.BinarySearch(m.publishTimes, m.now+1)
	version := Key(count)
	m.requestTimes[version] = append(m.requestTimes[version], m.now)
	for _, member := range side {
		member.ledger.AddRequest(id, m.now, share)
	}
	if m.store(fetcher); m.random.Float64() < m.crashFraction {
		m.restart([]*modelMember{fetcher})
		return
	}
	for _, member := range side {
		switch l := &member.ledger; {
		case member != fetcher && m.random.Float64() < m.lossFraction:
		case m.now < m.failedUntil && m.isHang:
			if l.MarkSlow(id); id%2 == 0 {
				l.MarkTimedOut(id)
			}
		case m.now < m.failedUntil:
			l.Settle(id, m.now, Answer{Kind: AnswerFailed})
		case version == l.version:
			l.Settle(id, m.now, Answer{Kind: AnswerKnown, Version: version})
		default:
			answer := Answer{Kind: AnswerNew, Version: version, UpdateCount: 1, PublishedAfter: m.now - Window}
			if m.contract.Timing == record.TimingDeclared {
				answer.PublishedAfter = m.publishTimes[count-1]
				answer.IsFresh = m.now-answer.PublishedAfter < 2*m.contract.Period
			}
			l.Settle(id, m.now, answer)
		}
	}
	for _, member := range side {
		if member.ledger.version == fetcher.ledger.version {
			m.exchange(fetcher, member)
			member.tree = fetcher.ledger.BuildKeyedSet(m.now)
		}
	}
	m.store(fetcher)
}

func (m *model) run() {
	for ; m.now < modelStart+modelDuration; m.now += m.drawDuration(3 * time.Second) {
		member := m.members[m.random.IntN(len(m.members))]
		switch event := m.random.IntN(400); {
		case event < 3:
			m.split()
		case event < 5:
			m.failedUntil, m.isHang = m.now+m.drawDuration(5*time.Minute), event == 3
		case event < 7:
			m.restart(m.listSide(member.side))
		case event < 20:
			member.ledger.Resume()
		default:
			m.request(member)
		}
	}
}

func TestNoVersionExceedsItsLimitUnderRandomFaults(t *testing.T) {
	t.Parallel()
	fullCount := 0
	for seed := range uint64(1000) {
		m := newModel(t, seed)
		m.run()
		for version, times := range m.requestTimes {
			for index := MaxRequestsPerVersion; index < len(times); index++ {
				if times[index]-times[index-MaxRequestsPerVersion] < Window {
					t.Fatalf("seed %d: version %d was requested at %v, expected at most 8 times in 10 minutes", seed, version, times)
				}
			}
			if len(times) >= MaxRequestsPerVersion {
				fullCount++
			}
		}
	}
	if fullCount < 500 {
		t.Errorf("%d versions reached their limit, expected at least 500", fullCount)
	}
}

// drawLedgers returns the ledgers of two sides at the end of a run of the model that stops in a split.
func drawLedgers(t *testing.T, seed uint64) (m *model, a, b Ledger) {
	m = newModel(t, seed)
	for step := range 60 {
		if m.now += m.drawDuration(2 * time.Second); step == 40 {
			m.split()
		}
		m.request(m.members[m.random.IntN(len(m.members))])
	}
	return m, m.members[0].ledger, m.members[1].ledger
}

func TestMergeIsAUnion(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3000) {
		m, a, b := drawLedgers(t, seed)
		merged, reversed := a, b
		merged.Merge(&b, m.now)
		reversed.Merge(&a, m.now)
		if a.HasRequestBesides(&merged) || merged.CountRequests(m.now) < a.CountRequests(m.now) {
			t.Fatalf("seed %d: the merge has removed a request\n%+v\n%+v", seed, a, merged)
		}
		if a.version == b.version && a.CountPending()+b.CountPending() == 0 && merged.CountRequests(m.now) != reversed.CountRequests(m.now) {
			t.Fatalf("seed %d: the merge has %d requests in one order and %d in the other, expected the same", seed, merged.CountRequests(m.now), reversed.CountRequests(m.now))
		}
		repeated := merged
		if repeated.Merge(&b, m.now); repeated.CountRequests(m.now) != merged.CountRequests(m.now) || repeated.getBalance(m.now) != merged.getBalance(m.now) {
			t.Fatalf("seed %d: a repeated merge has changed the ledger\n%+v\n%+v", seed, merged, repeated)
		}
	}
}

func TestMergeNeverAllowsMore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3000) {
		m, own, other := drawLedgers(t, seed)
		merged := own
		merged.Merge(&other, m.now)
		if before, after := own.getBalance(m.now), merged.getBalance(m.now); !own.IsEmpty() && after > before {
			t.Fatalf("seed %d: the balance is %d, and was %d", seed, after, before)
		}
		for _, share := range []float64{1, 0.4} {
			if before, after := own.countVersion(own.version, m.now), merged.countVersion(own.version, m.now); after.countRemaining(share) > max(before.countRemaining(share), 0) {
				t.Fatalf("seed %d: %d requests remain at share %v, and %d did", seed, after.countRemaining(share), share, before.countRemaining(share))
			}
			// The other side's own requests replace the charge for all that it was allowed.
			query, hasReplacedCharge := Query{Now: m.now, Contract: &m.contract, Share: share}, merged.hasMergedSides && !own.hasMergedSides
			if before, after := own.Admit(query).At, merged.Admit(query).At; after <= before-searchStep && !hasReplacedCharge {
				t.Fatalf("seed %d: a request at share %v is allowed at %v, and was at %v", seed, share, after, before)
			}
		}
	}
}
