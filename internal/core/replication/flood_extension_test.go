package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// newLayeredSide splits a mesh, with the tracker down, into layers of layerSizes tabs. A tab reaches only its own and the adjacent
// layers. The first layer is closest to id, so routes toward id lead away from the last.
func newLayeredSide(t *testing.T, seed uint64, id core.FeedID, layerSizes ...int) (*coretest.Network, [][]*coretest.Tab) {
	n := coretest.NewSeededNetwork(t, seed, 40)
	n.Loss = 0
	remaining := n.ListClosestTabs(id)
	layers, layerByTab := make([][]*coretest.Tab, len(layerSizes)), map[*coretest.Tab]int{}
	for index, size := range layerSizes {
		for range size {
			position := slices.IndexFunc(remaining, func(tab *coretest.Tab) bool {
				return index == 0 || slices.ContainsFunc(layers[index-1], func(other *coretest.Tab) bool { return tab.Peer.Network.Links.GetUsable(other.Peer.Env.ID) != nil })
			})
			layers[index], layerByTab[remaining[position]] = append(layers[index], remaining[position]), index
			remaining = slices.Delete(remaining, position, position+1)
		}
	}
	n.IsTrackerDown = true
	n.IsCut = func(from, to *coretest.Tab) bool {
		fromLayer, hasFrom := layerByTab[from]
		toLayer, hasTo := layerByTab[to]
		return !hasFrom || !hasTo || max(fromLayer-toLayer, toLayer-fromLayer) > 1
	}
	n.Run(4 * time.Second)
	return n, layers
}

func TestGetReachesAHolderWithOneLinkToADenseSide(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "omitted holder", "GetByHash returned <nil>", checkGetReachesHolderWithOneLink)
}

func checkGetReachesHolderWithOneLink(t *testing.T) {
	// About a third of the seeds fail. The first ends the loop.
	for seed := uint64(0); seed < 30 && !t.Failed(); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			descriptor := coretest.NewDescriptor("eth")
			n, layers := newLayeredSide(t, seed, descriptor.ComputeID("test"), 8, 8, 3, 1, 1)
			storeOnlyCopy(n, layers[4][0], descriptor)
			requireGetByHash(n, layers[0][0], descriptor, 1, replication.GetTimeout-time.Second)
		})
	}
}
