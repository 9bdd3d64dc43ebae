package tree

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

var testCosts = Costs{HopTime: 80 * time.Millisecond, CopyTime: 4 * time.Millisecond}

// model is a tree whose links are peer indexes, with exact and immediate reports. Peer 0 is the root.
type model struct {
	nodes      []*Node[int]
	parents    []int
	childLimit int
	random     *rand.Rand
	now        wire.Time
}

func newModel(seed uint64, childLimit int) *model {
	m := &model{nodes: []*Node[int]{{}}, parents: []int{-1}, childLimit: childLimit, random: rand.New(rand.NewPCG(seed, 1))}
	m.nodes[0].SetArrival(0)
	return m
}

func toPeer(index int) wire.PeerID { return wire.PeerID(index + 1) }

func (m *model) computeSlot(index int, weight uint32) time.Duration {
	if len(m.nodes[index].children) >= m.childLimit {
		return NoSlot
	}
	return m.nodes[index].ComputeSlot(weight, testCosts, 0)
}

func (m *model) sendReports(index int) {
	for ; m.parents[index] >= 0; index = m.parents[index] {
		report := m.nodes[index].BuildReport(true, m.computeSlot(index, 1))
		m.nodes[m.parents[index]].SetChild(Child[int]{Link: index, Peer: toPeer(index), Report: report, IsPlaced: true})
	}
}

// search returns the peer that grants origin a slot, or -1, and the number of hops.
func (m *model) search(t *testing.T, origin, start int, search Search) (granter, hopCount int) {
	m.now += time.Second
	frontier := m.nodes[0].ComputeFrontier(m.computeSlot(0, 1))
	for index := start; hopCount < 100; hopCount++ {
		if m.isBelow(index, origin) {
			t.Fatalf("the search of peer %d entered its own subtree at peer %d", origin, index)
		}
		switch action, child := m.nodes[index].Route(&search, Situation{
			Self: toPeer(index), Origin: toPeer(origin), HasParent: index != 0, OwnSlot: m.computeSlot(index, search.Weight),
			Frontier: frontier, Costs: testCosts, Fraction: m.random.Float64(), Now: m.now,
		}); action {
		case ActionGrant:
			return index, hopCount
		case ActionDrop:
			return -1, hopCount
		case ActionClimb:
			index = m.parents[index]
		case ActionDescend:
			index = child.Link
		}
	}
	t.Fatalf("the search of peer %d did not end in 100 hops", origin)
	return -1, hopCount
}

func (m *model) isBelow(index, ancestor int) bool {
	for index >= 0 && index != ancestor {
		index = m.parents[index]
	}
	return index == ancestor
}

func (m *model) attach(index, parent int, weight uint32) {
	if former := m.parents[index]; former >= 0 {
		m.nodes[former].RemoveChild(index)
		m.sendReports(former)
	}
	m.nodes[index].SetArrival(m.computeSlot(parent, weight))
	m.parents[index] = parent
	m.sendReports(index)
}

// addWatcher places a new peer by a search that starts at a random one.
func (m *model) addWatcher(t *testing.T) (hopCount int) {
	index := len(m.nodes)
	granter, hopCount := m.search(t, index, m.random.IntN(index), Search{Weight: 1, Limit: NoSlot})
	if granter < 0 {
		t.Fatalf("peer %d got no slot", index)
	}
	m.nodes, m.parents = append(m.nodes, &Node[int]{}), append(m.parents, -1)
	m.attach(index, granter, 1)
	return hopCount
}

func TestSearchesFillTheEarliestSlots(t *testing.T) {
	const watcherCount, childLimit = 3000, 30
	// The optimum gives each watcher the earliest slot of the whole tree.
	optimum := newModel(1, childLimit)
	for index := 1; index <= watcherCount; index++ {
		best := 0
		for other := range optimum.nodes {
			if optimum.computeSlot(other, 1) < optimum.computeSlot(best, 1) {
				best = other
			}
		}
		optimum.nodes, optimum.parents = append(optimum.nodes, &Node[int]{}), append(optimum.parents, -1)
		optimum.attach(index, best, 1)
	}
	expected := optimum.nodes[0].BuildReport(false, NoSlot).MeanArrival
	for seed := range uint64(3) {
		m, hopCount := newModel(seed, childLimit), 0
		for range watcherCount {
			hopCount += m.addWatcher(t)
		}
		report := m.nodes[0].BuildReport(false, NoSlot)
		if report.Weight != watcherCount || report.MeanArrival > expected*11/10 || hopCount > 6*watcherCount {
			t.Errorf("seed %d: weight is %d, mean arrival %v and hop count %d, expected %d, at most 1.1 times %v and at most 6 per search",
				seed, report.Weight, report.MeanArrival, hopCount, watcherCount, expected)
		}
	}
}

func TestMovingSubtreesClosesNoLoop(t *testing.T) {
	for seed := range uint64(10) {
		m, moveCount := newModel(seed, 4), 0
		for range 200 {
			m.addWatcher(t)
		}
		for range 500 {
			origin := 1 + m.random.IntN(len(m.nodes)-1)
			weight := m.nodes[origin].SumWeights() + 1
			search := Search{Weight: weight, HasChildren: weight > 1, Target: time.Duration(m.random.IntN(600)) * time.Millisecond, Limit: NoSlot}
			if granter, _ := m.search(t, origin, 0, search); granter >= 0 {
				m.attach(origin, granter, weight)
				moveCount++
			}
		}
		for index, node := range m.nodes {
			if err := node.CheckInvariants(); err != nil {
				t.Fatalf("seed %d, peer %d: %v", seed, index, err)
			}
		}
		if weight := m.nodes[0].SumWeights(); weight != 200 || moveCount < 400 {
			t.Errorf("seed %d: the root has weight %d after %d moves, expected 200 after at least 400", seed, weight, moveCount)
		}
	}
}

func TestSearchClimbsOutOfItsOwnSubtree(t *testing.T) {
	// A descendant's weight can exceed the reported weight of its ancestor.
	for _, weight := range []uint32{2, HeavyWeight - 1, HeavyWeight, 1000} {
		var n Node[int]
		n.SetArrival(0)
		n.SetChild(Child[int]{Link: 1, Peer: toPeer(1), Report: Report{Weight: weight * 3 / 2}})
		for index := range 2 * limiterBurst {
			search := Search{Weight: weight, HasChildren: true, Limit: NoSlot}
			if action, _ := n.Route(&search, Situation{Self: toPeer(0), Origin: toPeer(9), HasParent: true, Depth: 4, Costs: testCosts}); action != ActionClimb {
				t.Errorf("search %d of weight %d has action %d, expected ActionClimb", index, weight, action)
			}
		}
	}
}

func TestSearchAvoidsExcludedPeersAndLateSlots(t *testing.T) {
	m := newModel(1, 1)
	m.addWatcher(t)
	for name, test := range map[string]struct {
		search   Search
		expected int
	}{
		"any slot":      {Search{Weight: 1, Limit: NoSlot}, 1},
		"excluded peer": {Search{Weight: 1, Limit: NoSlot, Excluded: []wire.PeerID{toPeer(1)}}, -1},
		"early limit":   {Search{Weight: 1, Limit: 2 * testCosts.HopTime}, -1},
	} {
		if granter, _ := m.search(t, 9, 0, test.search); granter != test.expected {
			t.Errorf("%s: peer %d granted a slot, expected %d", name, granter, test.expected)
		}
	}
}

func TestSlotCountsHeavierChildrenAndOpenReservations(t *testing.T) {
	var n Node[int]
	n.SetArrival(100 * time.Millisecond)
	for link, weight := range []uint32{1, 50, 1} {
		n.SetChild(Child[int]{Link: link, Peer: toPeer(link), Report: Report{Weight: weight}})
	}
	n.Reserve(toPeer(7), 1, false, 10*time.Second, 0)
	for _, test := range []struct {
		weight   uint32
		now      wire.Time
		position time.Duration
	}{{1, 0, 5}, {1, 10 * time.Second, 4}, {10, 0, 2}, {60, 0, 1}} {
		expected := 100*time.Millisecond + testCosts.HopTime + test.position*testCosts.CopyTime
		if slot := n.ComputeSlot(test.weight, testCosts, test.now); slot != expected {
			t.Errorf("the slot for weight %d at %v is %v, expected %v", test.weight, test.now, slot, expected)
		}
	}
}

func TestArrivalIgnoresOneLateUpdateAndFollowsAChange(t *testing.T) {
	var n Node[int]
	n.SetArrival(200 * time.Millisecond)
	for _, sample := range []time.Duration{200, 900, 200, 200} {
		if n.AddArrivalSample(sample * time.Millisecond); n.GetArrival() != 200*time.Millisecond {
			t.Fatalf("arrival is %v after a sample of %d ms, expected 200ms", n.GetArrival(), sample)
		}
	}
	for range 10 {
		n.AddArrivalSample(400 * time.Millisecond)
	}
	if arrival := n.GetArrival(); arrival < 380*time.Millisecond || arrival > 400*time.Millisecond {
		t.Errorf("arrival is %v after 10 samples of 400 ms, expected 380ms to 400ms", arrival)
	}
}

func TestReportAndSearchSurviveEncoding(t *testing.T) {
	report := Report{Weight: 70_000, Arrival: 8 * time.Millisecond, MeanArrival: 400 * time.Millisecond, BestSlot: NoSlot}
	search := Search{
		Phase: PhaseDescend, Weight: 3, HasChildren: true, WasFirstHopRelay: true, Target: 200 * time.Millisecond, Limit: NoSlot,
		Sender: 5, SenderSlot: 320 * time.Millisecond, ReturnCount: 2, Excluded: []wire.PeerID{8, 9},
	}
	var w wire.Writer
	report.Encode(&w)
	search.Encode(&w)
	r := &wire.Reader{Bytes: w.Bytes}
	if decoded := DecodeReport(r); decoded != report {
		t.Errorf("report is %+v, expected %+v", decoded, report)
	}
	if decoded := DecodeSearch(r); !reflect.DeepEqual(decoded, search) || r.HasFailed || len(r.Bytes) != 0 {
		t.Errorf("search is %+v, expected %+v", decoded, search)
	}
}
