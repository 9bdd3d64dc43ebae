package fetch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// anyPhase starts a split after a minute, at whatever phase the growth of the mesh has left.
const anyPhase time.Duration = -1

// splitFeed runs a feed that all of 120 tabs watch for 25 s into a split, in which the tab with index has the side sides[index%len(sides)].
// It starts at phase of the feed's period.
func splitFeed(t *testing.T, seed uint64, sides []int, phase time.Duration) *coretest.StoppableSource {
	return splitFeedWithContract(t, seed, sides, phase, countedContracts["declared"])
}

func splitFeedWithContract(t *testing.T, seed uint64, sides []int, phase time.Duration, contract core.Contract) *coretest.StoppableSource {
	n := coretest.NewSeededNetwork(t, seed, 120)
	s := coretest.NewStoppableSource(n, contract, 4*time.Second)
	n.SubscribeAll(s.Descriptor)
	if phase == anyPhase {
		phase = n.Now % s.Period
	}
	n.Run(time.Minute - n.Now%s.Period + phase)
	n.IsCut = func(from, to *coretest.Tab) bool { return sides[from.Index%len(sides)] != sides[to.Index%len(sides)] }
	n.Run(25 * time.Second)
	return s
}

func TestSomeOfFiveSmallSidesFollowAFeed(t *testing.T) {
	t.Parallel()
	// A request whose result the split cuts off counts toward the next version on every side, and leaves none a second one. At 2 s none is open.
	for _, test := range []struct {
		seed  uint64
		phase time.Duration
	}{{0, anyPhase}, {1, anyPhase}, {0, 2 * time.Second}, {1, 2 * time.Second}, {2, 2 * time.Second}} {
		s, isLive := splitFeed(t, test.seed, []int{0, 1, 2, 3, 4}, test.phase), map[int]bool{}
		for _, tab := range s.Network.Tabs {
			if tab.Values[s.Descriptor.ComputeID("test")].Status == driver.StatusLive {
				isLive[tab.Index%5] = true
			}
		}
		if len(isLive) < 1 || len(isLive) > 4 {
			t.Errorf("%+v: the feed is live on %d sides, expected 1 to 4", test, len(isLive))
		}
	}
}

func TestFeedThatStopsAmongSmallSidesKeepsItsLimit(t *testing.T) {
	t.Parallel()
	// Beside a half, three small sides with anchors would make 10 requests.
	for _, sides := range [][]int{{0, 1, 2, 3, 4}, {0, 1, 2, 3, 4, 5}, {0, 0, 0, 1, 2, 3}} {
		t.Run(fmt.Sprint(sides), func(t *testing.T) {
			s := splitFeed(t, uint64(len(sides)), sides, 50*time.Millisecond)
			n := s.Network
			if sides[1] == 0 && slices.ContainsFunc(n.Tabs, func(tab *coretest.Tab) bool { return tab.Peer.Network.AreAllSidesSmall() }) {
				t.Error("a tab takes all sides for small, expected none beside a half")
			}
			s.StoppedAt = n.Now
			n.Run(30 * time.Second)
			n.IsCut = nil
			n.Run(time.Minute)
			checkVersionLimit(s, t)
		})
	}
}

func TestSmallSidesFollowABlindFeedAtItsLongestInterval(t *testing.T) {
	t.Parallel()
	contract := countedContracts["blind"]
	s := splitFeedWithContract(t, 0, []int{0, 1, 2, 3, 4, 5}, 2*time.Second, contract)
	n := s.Network
	if count := n.CountRequests(2 * contract.MaxInterval); count < 1 || count > 8 {
		t.Errorf("%d requests in two longest intervals, expected 1 to 8 from up to four anchors", count)
	}
	s.StoppedAt = n.Now
	n.Run(30 * time.Second)
	n.IsCut = nil
	n.Run(time.Minute)
	checkVersionLimit(s, t)
}
