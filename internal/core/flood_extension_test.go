package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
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
				return index == 0 || slices.ContainsFunc(layers[index-1], func(other *testTab) bool { return tab.peer.network.Links.GetUsable(other.peer.env.ID) != nil })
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
	knownbug.ExpectFailure(t, "omitted holder", "GetByHash returned <nil>", checkGetReachesHolderWithOneLink)
}

func checkGetReachesHolderWithOneLink(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			descriptor := newTestDescriptor("eth")
			n, layers := newLayeredSide(t, seed, descriptor.ComputeID("test"), 8, 8, 3, 1, 1)
			n.storeOnlyCopy(layers[4][0], descriptor)
			n.requireGetByHash(layers[0][0], descriptor, 1, replication.GetTimeout-time.Second)
		})
	}
}
