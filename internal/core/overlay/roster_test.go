package overlay

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func TestRosterKeepsTheFirstLinkOfEachPeerUpToItsLimit(t *testing.T) {
	var roster Roster[int]
	for index := range MaxRosterSize + 1 {
		if isAdded := roster.Add(wire.PeerID(index+1), index); isAdded != (index < MaxRosterSize) || roster.Add(wire.PeerID(index+1), -1) {
			t.Fatalf("Add of peer %d returned %t, expected true only for a new peer within %d", index+1, isAdded, MaxRosterSize)
		}
	}
	if link, isListed := roster.GetLink(8); link != 7 || !isListed {
		t.Errorf("GetLink returned %d and %t, expected 7 and true", link, isListed)
	}
}

func TestDialsOfARosterGiveEveryKeyOneRoot(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var roster Roster[int]
	for range 200 {
		roster.Add(wire.PeerID(random.Uint64()), 0)
	}
	links := map[wire.PeerID][]wire.PeerID{}
	for _, self := range roster.ListPeers() {
		for _, peer := range roster.ListDials(self, func(wire.PeerID) bool { return true }) {
			if slices.Contains(links[self], peer) {
				t.Fatalf("%x and %x dial each other, expected one dial", self, peer)
			}
			links[self], links[peer] = append(links[self], peer), append(links[peer], self)
		}
	}
	for _, at := range roster.ListPeers() {
		key := wire.PeerID(random.Uint64())
		findClosest := func(peers []wire.PeerID) wire.PeerID {
			closest := at
			for _, peer := range peers {
				if peer^key < closest^key {
					closest = peer
				}
			}
			return closest
		}
		for next := findClosest(links[at]); next != at; next = findClosest(links[at]) {
			at = next
		}
		if expected := findClosest(roster.ListPeers()); at != expected {
			t.Fatalf("the route to %x ends at %x, expected %x", key, at, expected)
		}
	}
}
