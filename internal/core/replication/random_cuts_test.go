package replication_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync/atomic"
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

// cutRun is one run of TestGetReturnsNoReplacedContentUnderRandomCuts.
type cutRun struct {
	*savedNetwork
	random *rand.Rand
	shape  string
	// ranked has the disks, in the order of their first tabs' distances from the feed. A restarted tab keeps its disk's cuts.
	ranked []*coretest.Disk
	// liar withholds every record. It may be nil.
	liar *coretest.Tab
	// callCount counts the calls of startGet, and valueCount those that have returned a value.
	callCount, valueCount int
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

// startGet fails the test if a Get by caller returns a content that the provider had replaced when the call began,
// whether or not the replacement was fetched, saved or reachable.
func (r *cutRun) startGet(caller *coretest.Tab, version uint64) {
	if caller.IsStopped || caller == r.liar {
		return
	}
	expected, startedAt := 0, r.Now
	for index, publication := range r.publications {
		if publication.Version == version {
			expected = index
		}
	}
	var request driver.RequestID
	caller.Call(func(now core.Time) { request, _ = caller.Peer.Get(now, r.descriptor, version) })
	r.callCount++
	r.After(replication.GetTimeout, func() {
		found := caller.Gets[request]
		if r.valueCount += driver.CompareBools(found != nil, false); found != nil && r.findPublication(found.Content) < expected {
			r.T.Errorf("%s, %d tabs: Get of version %d by tab %d at %v returned publication %d, expected %d",
				r.shape, len(r.ranked), version, caller.Index, startedAt, r.findPublication(found.Content), expected)
		}
	})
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

// drawSource returns a source with reorgs, or one without that is signed or not, periodic or not, and with or without times.
func drawSource(random *rand.Rand) savedSource {
	source := savedSource{descriptor: coretest.NewDescriptor("eth")}
	if random.IntN(4) == 0 {
		source.descriptor.Contract = core.Contract{MinInterval: 2 * time.Second, MaxInterval: 4 * time.Second}
	}
	if random.IntN(3) > 0 {
		source.descriptor.PublicKey, source.descriptor.Contract.HasReorgs, source.omitsTimes = nil, random.IntN(4) == 0, random.IntN(3) == 0
	}
	return source
}

// runRandomCut replaces a version or restarts the numbering, at a random time before or during a cut, and calls Get from then on.
func runRandomCut(t *testing.T, seed uint64) (callCount, valueCount int) {
	random := rand.New(rand.NewPCG(seed, 5))
	r := &cutRun{savedNetwork: startSavedNetwork(t, seed, [...]int{6, 9, 14, 14, 20, 40}[random.IntN(6)], drawSource(random), 300), random: random}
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
	latest := r.getLatestVersion()
	version := latest - [...]uint64{0, 0, 0, 1, 2, 5, latest - 1}[random.IntN(7)]
	for r.nextVersion = version; r.nextVersion != 0; {
		r.Run(20 * time.Millisecond)
	}
	if r.isHalted = random.IntN(4) == 0; random.IntN(4) == 0 {
		// The next number hides the replacement from a watcher that misses it.
		r.nextVersion = latest + 1 + random.Uint64N(2)
	}
	for range 100 {
		r.startGet(r.ranked[random.IntN(5)].Tab, version)
		r.startGet(r.ranked[random.IntN(len(r.ranked))].Tab, version)
		r.startGet(r.ranked[random.IntN(len(r.ranked))].Tab, max(max(latest, r.getLatestVersion()), 5)-random.Uint64N(5))
		r.Run(250 * time.Millisecond)
	}
	r.Run(replication.GetTimeout)
	return r.callCount, r.valueCount
}

// FETCHMESH_CUT_SEED_COUNT sets the number of seeds. journal/get-without-a-hash.md has the results of thousands.
func TestGetReturnsNoReplacedContentUnderRandomCuts(t *testing.T) {
	seedCount, err := strconv.ParseUint(cmp.Or(os.Getenv("FETCHMESH_CUT_SEED_COUNT"), "32"), 10, 64)
	if err != nil {
		t.Fatalf("FETCHMESH_CUT_SEED_COUNT: %v", err)
	}
	var callCount, valueCount atomic.Int64
	t.Cleanup(func() {
		if t.Logf("%d of %d calls returned a value", valueCount.Load(), callCount.Load()); valueCount.Load() == 0 && !testing.Short() {
			t.Error("no call returned a value, so none was checked")
		}
	})
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			calls, values := runRandomCut(t, seed)
			callCount.Add(int64(calls))
			valueCount.Add(int64(values))
		})
	}
}
