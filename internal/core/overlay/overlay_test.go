package overlay

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func newTable(self wire.PeerID, peers []wire.PeerID, avoided wire.PeerID) *Table[wire.PeerID] {
	t := &Table[wire.PeerID]{}
	t.Rebuild(self, peers, func(peer wire.PeerID) (Router[wire.PeerID], bool) {
		return Router[wire.PeerID]{Peer: peer, Link: peer, IsAvoided: peer == avoided}, true
	})
	return t
}

func TestOneLinkPerBucketRoutesEveryKeyToTheClosestRouter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	peers, tables := make([]wire.PeerID, 500), map[wire.PeerID]*Table[wire.PeerID]{}
	for index := range peers {
		peers[index] = wire.PeerID(random.Uint64())
	}
	for _, self := range peers {
		var links []wire.PeerID
		var isFilled [64]bool
		for _, index := range random.Perm(len(peers)) {
			if bucket := GetBucket(uint64(self ^ peers[index])); peers[index] != self && !isFilled[bucket] {
				isFilled[bucket], links = true, append(links, peers[index])
			}
		}
		tables[self] = newTable(self, links, links[0])
	}
	for _, at := range peers {
		key := random.Uint64()
		for next := at; next != 0; next = tables[at].SelectNextHop(key, uint64(at)^key, 0) {
			if uint64(next)^key > uint64(at)^key {
				t.Fatalf("the hop from %x to %x leads away from %x", at, next, key)
			}
			at = next
		}
		if closest := slices.MinFunc(peers, func(a, b wire.PeerID) int { return cmp.Compare(uint64(a)^key, uint64(b)^key) }); at != closest {
			t.Fatalf("the route to %x ends at %x, expected %x", key, at, closest)
		}
	}
}

func TestNextHopPrefersLinksThatAreNotAvoided(t *testing.T) {
	table := newTable(64, []wire.PeerID{9, 1, 128, 5}, 1)
	for _, c := range []struct {
		limit              uint64
		excluded, expected wire.PeerID
	}{{64, 0, 5}, {64, 5, 9}, {5, 0, 1}, {5, 1, 0}} {
		if next := table.SelectNextHop(0, c.limit, c.excluded); next != c.expected {
			t.Errorf("%+v gives %d", c, next)
		}
	}
	if closest := table.ListClosest(8, 2); len(closest) != 2 || closest[0].Peer != 9 || closest[1].Peer != 1 {
		t.Errorf("the routers closest to 8 are %v, expected 9 and 1", closest)
	}
}

func TestASlotKeyLiesInItsSlot(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for slot := range SlotCount - 2*SlotsPerBucket {
		self := wire.PeerID(random.Uint64())
		key, prefixBits := GetSlotKey(self, slot, random.Uint64())
		other, _ := GetSlotKey(self, slot, random.Uint64())
		if got := GetSlot(uint64(self) ^ key); got != slot || !IsInRegion(wire.PeerID(other), key, prefixBits) {
			t.Errorf("the keys %x and %x of slot %d give slot %d and %d prefix bits", key, other, slot, got, prefixBits)
		}
	}
}

func newSample(leafCount, freeLinkCount int) (s Sample) {
	s.Add(Load{leafCount, freeLinkCount})
	return s
}

func TestNoLoadBothPromotesAndDemotes(t *testing.T) {
	for _, routerCount := range []float64{1, 200, 299, 600, 15_000} {
		for leafCount := range LinkScale {
			for freeLinkCount := range LinkScale - leafCount {
				// A fifth fewer routers have a quarter more leaves each.
				fewer := newSample(leafCount*5/4, freeLinkCount-leafCount/4)
				if newSample(leafCount, freeLinkCount).GetDemotionRate(routerCount) > 0 && fewer.GetPromotionRate(routerCount*4/5) > 0 {
					t.Fatalf("%v routers with %d leaves and %d free links step down, and a fifth fewer invite", routerCount, leafCount, freeLinkCount)
				}
			}
		}
	}
}

func TestTheRouterCountSettlesFromBothSides(t *testing.T) {
	const otherLinkCount = 28
	for _, c := range []struct{ tabCount, routerCount, minCount, maxCount float64 }{
		{150_000, 3000, 13_000, 17_000}, {150_000, 100_000, 15_000, 27_000}, {1000, 30, 290, 310}, {400, 400, 400, 400},
	} {
		routerCount := c.routerCount
		for range 3600 {
			leafCount := min(int(AttachmentCount*(c.tabCount-routerCount)/routerCount), maxLeafCount)
			s := newSample(leafCount, LinkScale-otherLinkCount-leafCount)
			routerCount *= 1 + s.GetPromotionRate(routerCount) - s.GetDemotionRate(routerCount)
		}
		if routerCount < c.minCount || routerCount > c.maxCount {
			t.Errorf("%+v settles at %.0f routers", c, routerCount)
		}
	}
}

func TestARouterThatShedsLeavesTakesOnlyThoseWithoutARouter(t *testing.T) {
	for freeLinkCount := range LinkScale {
		if l := (Load{0, freeLinkCount}); l.CountExcessLeaves() > 0 && l.AcceptsLeaf(false) || l.AcceptsLeaf(false) && !l.AcceptsLeaf(true) {
			t.Errorf("%+v has %d excess leaves and AcceptsLeaf(false) %t", l, l.CountExcessLeaves(), l.AcceptsLeaf(false))
		}
	}
}

func TestTicketsPreferOldReachableTabs(t *testing.T) {
	ascending := []Candidate{
		{Age: time.Hour, FreeLinkCount: 10},
		{Age: time.Hour, FreeLinkCount: 60, IsMobile: true},
		{Age: time.Second, FreeLinkCount: 60, SetupCount: 60, FailedSetupCount: 60},
		{Age: time.Hour, FreeLinkCount: 60, SetupCount: 60, FailedSetupCount: 20},
		{Age: 10 * time.Minute, FreeLinkCount: 60, SetupCount: 60, FailedSetupCount: 6},
		{Age: time.Hour, FreeLinkCount: 60, SetupCount: 60, FailedSetupCount: 6},
	}
	if ticket := ascending[0].GetTicket(); ticket != TicketNone {
		t.Errorf("a tab without room for a table has ticket %d, expected none", ticket)
	}
	for index, c := range ascending[1:] {
		if previous := ascending[index]; c.GetTicket() <= previous.GetTicket() {
			t.Errorf("%+v has ticket %d, expected over the %d of %+v", c, c.GetTicket(), previous.GetTicket(), previous)
		}
	}
}

func TestABucketIsEmptyAfterTwoLookupsThatEndInTheNeighborhood(t *testing.T) {
	const key, far, near = 1 << 60, 1 << 62, 1 << 50
	for _, test := range []struct {
		routerDistances []uint64
		isEmpty         bool
	}{
		{[]uint64{near}, false},
		{[]uint64{near, near}, true},
		{[]uint64{near, far}, false},
		{[]uint64{near, far, near}, true},
		{[]uint64{near, key + 1, near}, false},
		{[]uint64{near, near, key + 1}, false},
	} {
		var buckets EmptyBuckets
		for _, distance := range test.routerDistances {
			buckets.RecordLookup(key, distance)
		}
		if buckets.Contains(key) != test.isEmpty || buckets.Contains(far) {
			t.Errorf("answers at distances %x gave %+v, expected isEmpty %t for only the key's bucket", test.routerDistances, buckets, test.isEmpty)
		}
	}
}

func TestRoutersAreAddedWhereTheyRootManyFeedsOrOnlyRoutersWereLost(t *testing.T) {
	for name, test := range map[string]struct {
		rate       float64
		isPositive bool
	}{
		"root of one feed":        {GetReliefRate(1), false},
		"root of two feeds":       {GetReliefRate(2), true},
		"split with its leaves":   {GetReplacementRate(6.2, 6), false},
		"a third of routers lost": {GetReplacementRate(9, 6), true},
		"no usual load known yet": {GetReplacementRate(9, 0), false},
	} {
		if (test.rate > 0) != test.isPositive || test.rate > maxGrowthRate {
			t.Errorf("%s: the rate is %v, expected positive: %t, and at most %v", name, test.rate, test.isPositive, maxGrowthRate)
		}
	}
}
