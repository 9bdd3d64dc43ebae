package overlay

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func TestAnUplinkIsWeakOnlyAmongEnoughMuchFasterOnes(t *testing.T) {
	const megabit = 125_000
	for _, c := range []struct {
		rate       float64
		otherRates []float64
		isWeak     bool
	}{
		{megabit, []float64{5 * megabit, megabit, megabit}, true},
		{megabit, []float64{5 * megabit, megabit, megabit, megabit}, false},
		{megabit / 1.4, []float64{1.4 * megabit, 2 * megabit}, false},
		{3 * megabit, []float64{100 * megabit}, false},
		{megabit / 100, []float64{megabit}, true},
		{megabit, nil, false},
	} {
		var counts UplinkCounts
		for _, rate := range c.otherRates {
			counts.Add(ClassifyUplink(rate))
		}
		if class := ClassifyUplink(c.rate); class.IsWeakerThan(counts.GetReference()) != c.isWeak || class <= ClassLongPath {
			t.Errorf("%+v has class %d and reference %d", c, class, counts.GetReference())
		}
	}
	var counts UplinkCounts
	if counts.Add(7); UplinkClass(0).IsWeakerThan(counts.GetReference()) {
		t.Error("the unknown class is weak, expected a router of release 0.4.0 to be used as before")
	}
}

func TestNextHopGoesAroundAPenalizedRouterUnlessItMayBeTheRoot(t *testing.T) {
	for _, c := range []struct {
		other, expected     wire.PeerID
		limit, rootDistance uint64
	}{
		{other: 70, expected: 70, limit: 1000},
		{other: 90, expected: 10, limit: 1000},
		{other: 70, expected: 10, limit: 70},
		{other: 70, expected: 10, limit: 1000, rootDistance: 10},
	} {
		table := Table[wire.PeerID]{RootDistance: c.rootDistance}
		table.Rebuild(1000, []wire.PeerID{10, c.other}, func(peer wire.PeerID) (Router[wire.PeerID], bool) {
			return Router[wire.PeerID]{Peer: peer, Link: peer, PenaltyBits: map[wire.PeerID]uint8{10: 3}[peer]}, true
		})
		if next := table.SelectNextHop(0, c.limit, 0); next != c.expected {
			t.Errorf("%+v gives %d", c, next)
		}
	}
}

func TestTicketsPreferAFastUplinkAndAShortPathToAge(t *testing.T) {
	ascending := []Candidate{
		{Age: 5 * time.Minute, FreeLinkCount: 60, UplinkClass: ClassLongPath},
		{Age: 10 * time.Second, FreeLinkCount: 60, UplinkClass: baseUplinkClass},
		{Age: 5 * time.Minute, FreeLinkCount: 60},
		{Age: 10 * time.Second, FreeLinkCount: 60, UplinkClass: ampleUplinkClass},
	}
	for index, c := range ascending[1:] {
		if previous := ascending[index]; c.GetTicket() <= previous.GetTicket() {
			t.Errorf("%+v has ticket %d, expected over the %d of %+v", c, c.GetTicket(), previous.GetTicket(), previous)
		}
	}
}
