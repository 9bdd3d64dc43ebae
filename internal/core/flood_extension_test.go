package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// newLayeredSide splits a mesh, with the tracker down, into layers of layerSizes tabs. A tab reaches only its own and the adjacent
// layers. The first layer is closest to id, so routes toward id lead away from the last.
func newLayeredSide(t *testing.T, seed uint64, id FeedID, layerSizes ...int) (*testNetwork, [][]*testTab) {
	n := newSeededTestNetwork(t, seed, 40)
	n.loss = 0
	remaining := n.listClosestTabs(id)
	layers, layerByTab := make([][]*testTab, len(layerSizes)), map[*testTab]int{}
	for index, size := range layerSizes {
		for range size {
			position := slices.IndexFunc(remaining, func(tab *testTab) bool {
				return index == 0 || slices.ContainsFunc(layers[index-1], func(other *testTab) bool { return tab.peer.links.getUsable(other.peer.id) != nil })
			})
			layers[index], layerByTab[remaining[position]] = append(layers[index], remaining[position]), index
			remaining = slices.Delete(remaining, position, position+1)
		}
	}
	n.isTrackerDown = true
	n.isCut = func(from, to *testTab) bool {
		fromLayer, hasFrom := layerByTab[from]
		toLayer, hasTo := layerByTab[to]
		return !hasFrom || !hasTo || max(fromLayer-toLayer, toLayer-fromLayer) > 1
	}
	n.run(4 * time.Second)
	return n, layers
}

func TestGetReachesAHolderWithOneLinkToADenseSide(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			descriptor := newTestDescriptor("eth")
			n, layers := newLayeredSide(t, seed, descriptor.ComputeID("test"), 8, 8, 3, 1, 1)
			n.storeOnlyCopy(layers[4][0], descriptor)
			n.requireGet(layers[0][0], descriptor, 1, GetTimeout-time.Second)
		})
	}
}

func TestFloodIsExtendedOncePerPeerAndByOneHop(t *testing.T) {
	t.Parallel()
	id := newTestDescriptor("eth").ComputeID("test")
	n, layers := newLayeredSide(t, 1, id, 1, 1, 1, 1)
	requester, relay := layers[0][0].peer, layers[1][0]
	n.run(6 * time.Second)
	q := getQuery{requester: requester.id, version: 1, attemptCount: sweepAttempt, isFinal: true, isFlooded: true, reached: []uint16{uint16(requester.id)}}
	for range 2 {
		m := requester.newRouted(wire.MsgGet, id, q.encode()).addressTo(address{Peer: relay.peer.id, Gateway: relay.peer.id})
		relay.call(func(now Time) {
			relay.peer.beginCall(now)
			relay.peer.receiveRouted(m)
			relay.peer.finishCall()
		})
	}
	n.run(time.Second)
	for index, expectedCount := range []uint32{0, 1, 0, 0} {
		if count := layers[index][0].peer.stats.SentPacketsByMessage[wire.MsgGet]; count != expectedCount {
			t.Errorf("the tab of layer %d sent %d copies, expected %d", index, count, expectedCount)
		}
	}
}
