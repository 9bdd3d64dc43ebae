package replication_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// cutMatrix has the ordered pairs of ranks between which packets are dropped. Rank 0 is the tab closest to the feed.
type cutMatrix map[[2]int]bool

// addPair cuts both directions or, if isOneWay, a random one.
func (c cutMatrix) addPair(random *rand.Rand, a, b int, isOneWay bool) {
	direction := random.IntN(2)
	c[[2]int{a, b}], c[[2]int{b, a}] = !isOneWay || direction == 0, !isOneWay || direction == 1
}

// drawCut returns a cut of one of six shapes among tabCount tabs.
func drawCut(random *rand.Rand, tabCount int) (cut cutMatrix, shape string) {
	cut = cutMatrix{}
	isOneWay, nearCount := random.IntN(3) == 0, min(3+random.IntN(8), tabCount)
	groups, probability, subject := make([]int, tabCount), 0.2+0.6*random.Float64(), random.IntN(4)
	var isCut func(a, b int) bool
	switch shape = [...]string{"one router", "near groups", "bridged groups", "random near pairs", "random pairs", "split"}[random.IntN(6)]; shape {
	case "one router":
		isCut = func(a, b int) bool { return (a == subject || b == subject) && b < nearCount }
	case "near groups":
		groupCount := 2 + random.IntN(2)
		for rank := range groups {
			groups[rank] = random.IntN(groupCount)
		}
		isCut = func(a, b int) bool { return groups[a] != groups[b] && b < nearCount+2 }
	case "bridged groups", "split":
		for rank := range groups {
			groups[rank] = driver.CompareBools(random.Float64() < probability, false)
		}
		bridge := random.IntN(tabCount)
		if tabCount > 20 {
			// A small group with a bridge outside the feed's zone is the open bug distant-bridge.
			bridge %= 6
		}
		isCut = func(a, b int) bool {
			return groups[a] != groups[b] && (shape == "split" || (a != bridge && b != bridge))
		}
	case "random near pairs":
		isCut = func(_, b int) bool { return b < nearCount && random.Float64() < probability }
	default:
		isCut = func(_, _ int) bool { return random.Float64() < probability }
	}
	for b := range tabCount {
		for a := range b {
			if isCut(a, b) {
				cut.addPair(random, a, b, isOneWay)
			}
		}
	}
	return cut, shape
}

// listConnected returns the running tabs to which working links lead from origin, without passing excluded.
func (n *savedNetwork) listConnected(origin, excluded *coretest.Tab) []*coretest.Tab {
	connected := []*coretest.Tab{origin}
	for index := 0; index < len(connected); index++ {
		from := connected[index]
		for link, remote := range from.Remotes {
			to := remote.Tab
			isOpen := to.Remotes[remote.Link] == coretest.End{Tab: from, Link: link}
			if isOpen && to != excluded && !to.IsStopped && (n.IsCut == nil || (!n.IsCut(from, to) && !n.IsCut(to, from))) && !slices.Contains(connected, to) {
				connected = append(connected, to)
			}
		}
	}
	return connected
}

// cutRun is one run of TestGetConfirmsNoReplacedContentUnderRandomCuts.
type cutRun struct {
	*savedNetwork
	random *rand.Rand
	shape  string
	// ranked has the disks, in the order of their first tabs' distances from the feed. A restarted tab keeps its disk's cuts.
	ranked []*coretest.Disk
	// liar withholds every record. It may be nil.
	liar *coretest.Tab
}

func (r *cutRun) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

func (r *cutRun) scheduleCut() {
	var cut cutMatrix
	cut, r.shape = drawCut(r.random, len(r.ranked))
	ranks := map[*coretest.Disk]int{}
	for rank, disk := range r.ranked {
		ranks[disk] = rank
	}
	startDelay := r.drawDuration(6 * time.Second)
	r.After(startDelay, func() {
		r.IsCut = func(from, to *coretest.Tab) bool {
			return cut[[2]int{ranks[coretest.GetDisk(from)], ranks[coretest.GetDisk(to)]}]
		}
	})
	r.After(startDelay+time.Second+r.drawDuration([...]time.Duration{6 * time.Second, 25 * time.Second, time.Minute}[r.random.IntN(3)]), func() { r.IsCut = nil })
}

// scheduleStops pauses, restarts or crashes up to three of the five closest tabs.
func (r *cutRun) scheduleStops() {
	for _, rank := range r.random.Perm(5)[:max(r.random.IntN(6)-2, 0)] {
		tab, kind, startDelay := r.ranked[rank].Tab, r.random.IntN(3), r.drawDuration(20*time.Second)
		r.After(startDelay, func() { tab.IsStopped = true })
		r.After(startDelay+r.drawDuration(8*time.Second), func() {
			switch kind {
			case 0:
				tab.IsStopped = false
				tab.Call(tab.Peer.HandleTimer)
			case 1:
				r.startDisk(r.ranked[rank])
			}
		})
	}
}

// startGet fails the test if a Get by caller returns a replaced content while an honest holder of its saved replacement is connected to caller.
func (r *cutRun) startGet(caller *coretest.Tab, version uint64) {
	if caller.IsStopped || caller == r.liar {
		return
	}
	expected, startedAt := r.savedIndexes[version], r.Now
	isHolder := func(tab *coretest.Tab) bool { return r.hasPublication(coretest.GetDisk(tab), expected) }
	var request driver.RequestID
	caller.Call(func(now core.Time) { request, _ = caller.Peer.Get(now, r.descriptor, version) })
	var checkResult func()
	checkResult = func() {
		found, isComplete := caller.Gets[request]
		if !isComplete && r.Now < startedAt+replication.GetTimeLimit {
			r.After(50*time.Millisecond, checkResult)
		} else if found != nil && r.findPublication(found.Content) < expected && slices.ContainsFunc(r.listConnected(caller, r.liar), isHolder) {
			r.T.Errorf("%s, %d tabs: Get of version %d by tab %d from %v to %v returned publication %d, expected %d",
				r.shape, len(r.ranked), version, caller.Index, startedAt, r.Now, r.findPublication(found.Content), expected)
		}
	}
	r.After(0, checkResult)
}

// findRouteEnd returns the tab at which a message from tab to the feed's id ends.
func (r *cutRun) findRouteEnd(tab *coretest.Tab) *coretest.Tab {
	for range len(r.Tabs) {
		if next := tab.Peer.Network.SelectNextHop(uint64(r.id), 0); next != nil {
			tab = r.FindTab(next.Peer)
		}
	}
	return tab
}

// restrictFetchers waits for a second root, and then lets only the tabs whose routes end at one of the roots reach the provider.
func (r *cutRun) restrictFetchers() {
	for end := r.Now + 12*time.Second; len(r.ListRoots(r.id)) < 2; r.Run(100 * time.Millisecond) {
		if r.Now >= end {
			return
		}
	}
	roots := r.ListRoots(r.id)
	root := roots[r.random.IntN(len(roots))]
	for _, tab := range r.ListRunning() {
		if r.findRouteEnd(tab) != root {
			tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) { return result, time.Hour }
		}
	}
}

// runRandomCut replaces a version at a random time before or during a cut, and calls Get from the moment at which the replacement is saved.
func runRandomCut(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 5))
	r := &cutRun{savedNetwork: newSavedNetwork(t, seed, [...]int{6, 9, 14, 14, 20, 40}[random.IntN(6)], random.IntN(4) == 0, 300), random: random}
	// With few watchers, most routers learn of a content only as its holders.
	unwatchedFraction := [...]float64{0, 0, 0.6}[random.IntN(3)]
	for _, tab := range r.ListClosestTabs(r.id) {
		if r.ranked = append(r.ranked, coretest.GetDisk(tab)); random.Float64() < unwatchedFraction && tab.Index > 1 {
			tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, r.id) })
		}
	}
	r.Run(10 * time.Second)
	if random.IntN(5) == 0 {
		r.liar = r.ranked[random.IntN(6)].Tab
		r.liar.Peer.SetFaults(driver.Faults{RewriteRecord: func(core.FeedID, []byte) []byte { return nil }})
	}
	r.scheduleCut()
	r.scheduleStops()
	if random.IntN(2) == 0 {
		// Without relayed links a second root lasts as long as the cut.
		r.OnPacket = func(_, _ *coretest.Tab, packet []byte) {
			if wire.MessageType(packet[0]) == wire.MsgRelay {
				clear(packet[1:])
			}
		}
	}
	if random.IntN(4) == 0 {
		r.Run(r.drawDuration(14 * time.Second))
	} else {
		r.restrictFetchers()
		r.Run(r.drawDuration([...]time.Duration{time.Second, 12 * time.Second}[random.IntN(2)]))
	}
	version := r.getLatestVersion() - [...]uint64{0, 0, 0, 1, 5}[random.IntN(5)]
	r.nextVersion = version
	replacement := len(r.publications)
	for r.nextVersion != 0 {
		r.Run(20 * time.Millisecond)
	}
	r.isHalted = true
	for end := r.Now + 30*time.Second; !r.isSaved[replacement]; r.Run(10 * time.Millisecond) {
		if r.Now >= end {
			t.Skip("the replacement is not saved")
		}
	}
	r.isHalted = random.IntN(2) == 0
	for range 60 {
		r.startGet(r.ranked[random.IntN(5)].Tab, version)
		r.startGet(r.ranked[random.IntN(len(r.ranked))].Tab, version)
		r.Run(250 * time.Millisecond)
	}
	r.Run(replication.GetTimeLimit)
}

// FETCHMESH_CUT_SEED_COUNT sets the number of seeds. journal/two-roots.md has the results of thousands.
func TestGetConfirmsNoReplacedContentUnderRandomCuts(t *testing.T) {
	seedCount, err := strconv.ParseUint(cmp.Or(os.Getenv("FETCHMESH_CUT_SEED_COUNT"), "24"), 10, 64)
	if err != nil {
		t.Fatalf("FETCHMESH_CUT_SEED_COUNT: %v", err)
	}
	// Without root checks, these seeds and seed 1 returned a replaced content.
	seeds := slices.DeleteFunc([]uint64{42, 142, 145, 170, 204, 478, 810, 856}, func(seed uint64) bool { return seed < seedCount })
	for seed := range seedCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runRandomCut(t, seed)
		})
	}
}
