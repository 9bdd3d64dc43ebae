package core

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

func TestRepeatedVersionNumbersOfASignedFeedAreSavedAndRetrieved(t *testing.T) {
	for _, contentBytes := range []int{300, 4000} {
		t.Run(fmt.Sprint(contentBytes, " bytes"), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, 1, 7, true, contentBytes)
			n.run(40 * time.Second)
			n.nextVersion = 1
			n.run(10 * time.Second)
			first := len(n.publications)
			n.run(40 * time.Second)
			n.isHalted = true
			n.run(3 * time.Second)
			n.listRoots(n.id)[0].isStopped = true
			for index := first; index < len(n.publications); index++ {
				if !n.isSaved[index] {
					t.Errorf("publication %d (version %d) is not saved", index, n.publications[index].Version)
				}
				n.checkGet(n.listRunning()[0], n.publications[index].Version, replication.GetTimeLimit)
			}
			n.run(replication.GetTimeLimit)
			n.requireHolders()
		})
	}
}

func TestHolderThatMissedAReplacementDoesNotAnswerWithTheWithdrawnContent(t *testing.T) {
	// Each fault starts at once, and returns the function that ends it.
	faults := map[string]func(n *savedNetwork, tab *testTab) func(){
		"pause": func(_ *savedNetwork, tab *testTab) func() {
			tab.isStopped = true
			return func() {
				tab.isStopped = false
				tab.call(tab.peer.HandleTimer)
			}
		},
		"cut": func(n *savedNetwork, tab *testTab) func() {
			n.isCut = func(from, to *testTab) bool { return from == tab || to == tab }
			tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) { return result, time.Hour }
			return func() { n.isCut, tab.alterResponse = nil, nil }
		},
		"restart": func(n *savedNetwork, tab *testTab) func() {
			tab.isStopped = true
			return func() { n.startDisk(getDisk(tab)) }
		},
	}
	for name, startFault := range faults {
		for index := range uint64(6) {
			rank, isSigned := index%driver.HolderCount, index >= driver.HolderCount
			t.Run(fmt.Sprint(name, "/rank ", rank, "/signed ", isSigned), func(t *testing.T) {
				t.Parallel()
				n := newSavedNetwork(t, index, 8, isSigned, 300)
				version, holder := n.waitUntilSaved(), n.listClosestTabs(n.id)[rank]
				endFault := startFault(n, holder)
				n.nextVersion = version
				n.run(n.descriptor.Contract.Period)
				n.isHalted = true
				n.runUntil("the replacement is saved", func() bool { return n.isSaved[len(n.publications)-1] })
				n.isHalted = false
				n.run(2 * time.Second)
				endFault()
				for range 40 {
					for _, disk := range n.disks {
						n.checkGet(disk.tab, version, replication.GetTimeLimit+5*time.Second*time.Duration(driver.CompareBools(disk == getDisk(holder), false)))
					}
					n.run(200 * time.Millisecond)
				}
				n.run(replication.GetTimeout)
			})
		}
	}
}

func TestSoleSurvivingHolderAnswersWithinTheTimeLimit(t *testing.T) {
	for rank := range driver.HolderCount {
		for _, hasOtherTabs := range []bool{false, true} {
			t.Run(fmt.Sprint("rank ", rank, "/other tabs ", hasOtherTabs), func(t *testing.T) {
				t.Parallel()
				n := newSavedNetwork(t, 1, 8, false, 300)
				version, closest := n.waitUntilSaved(), n.listClosestTabs(n.id)
				for index, tab := range closest {
					tab.isStopped = index != rank && (!hasOtherTabs || n.hasPublication(getDisk(tab), n.savedIndexes[version]))
				}
				for _, tab := range n.listRunning() {
					n.checkGet(tab, version, replication.GetTimeLimit)
				}
				n.run(replication.GetTimeLimit)
			})
		}
	}
}

func TestGetInASettledMeshDoesNotWait(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 8, false, 300)
	n.loss = 0
	version := n.waitUntilSaved()
	for _, tab := range n.tabs {
		n.checkGet(tab, version, 7*testLatency)
	}
	n.run(time.Second)
}

// For 30 s after a crash every copy is dropped before it leaves, as by a full send queue. Nobody watches the feeds.
func TestReplicationContinuesAfterDroppedCopies(t *testing.T) {
	t.Parallel()
	const feedCount = 40
	n := newSeededTestNetwork(t, 1, 4)
	n.contentBytes = 20_000
	n.respond = func(descriptor *Descriptor) driver.FetchResult { return n.signResponse(descriptor, 1, 0) }
	var ids []FeedID
	for index := range feedCount {
		descriptor := newTestDescriptor(fmt.Sprint("book ", index))
		descriptor.Contract.Period = 10 * time.Minute
		id := n.tabs[0].subscribe(descriptor, driver.SubscribeOptions{})
		n.runUntil("the feed has a value", func() bool { return n.tabs[0].values[id].Record != nil })
		n.tabs[0].call(func(now Time) { n.tabs[0].peer.Unsubscribe(now, id) })
		ids = append(ids, id)
	}
	n.run(40 * time.Second)
	n.tabs[1].isStopped = true
	for _, faults := range []driver.Faults{{RewriteRecord: func(FeedID, []byte) []byte { return nil }}, {}} {
		for _, tab := range n.tabs {
			tab.peer.SetFaults(faults)
		}
		n.run(30 * time.Second)
	}
	for _, tab := range n.listRunning() {
		if count := tab.peer.GetStats().HeldVersionCount; count != len(ids) {
			t.Errorf("tab %d holds %d versions, expected %d", tab.index, count, len(ids))
		}
	}
	sentBytes := n.tabs[0].peer.env.Stats.SentBytes
	if n.run(time.Minute); n.tabs[0].peer.env.Stats.SentBytes-sentBytes > 3*uint64(n.contentBytes) {
		t.Errorf("an idle holder sent %d bytes in a minute, expected at most %d", n.tabs[0].peer.env.Stats.SentBytes-sentBytes, 3*n.contentBytes)
	}
}

func TestSpareHoldsOldVersionsForANewReplicaWhoseDiskFails(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 8, true, 300)
	n.isHalted = true
	n.run(40 * time.Second)
	closest := n.listClosestTabs(n.id)
	for _, tab := range closest[driver.HolderCount:] {
		// The tab may have been a holder while the mesh grew.
		tab.call(func(Time) { tab.peer.replication.DropHolding(replication.FeedOf(tab.peer.feeds.Get(n.id))) })
		clear(getDisk(tab).entries)
	}
	closest[1].isStopped, getDisk(closest[driver.HolderCount]).isBroken = true, true
	n.run(time.Minute)
	n.requireHolders()
}

func TestVersionsAreReportedSavedOnceAThirdDeviceJoins(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 2, true, 300)
	n.isHalted = true
	n.run(time.Minute)
	for range 20 {
		// The root stays the same.
		disk := &testDisk{entries: map[store.Key][]byte{}}
		if n.startDisk(disk); n.listClosestTabs(n.id)[0] != disk.tab {
			break
		}
		disk.tab.isStopped = true
	}
	n.runUntil("the last publication is saved", func() bool { return n.isSaved[len(n.publications)-1] })
}

// runRandomFault applies one fault to a holder, or to the whole mesh, and returns when it has ended.
func (n *savedNetwork) runRandomFault(random *rand.Rand, backups map[*testDisk]map[store.Key][]byte) {
	tab := n.listClosestTabs(n.id)[random.IntN(driver.HolderCount)]
	disk, duration := getDisk(tab), time.Second+time.Duration(random.Int64N(int64(10*time.Second)))
	switch kind := random.IntN(7); kind {
	case 0:
		tab.isStopped = true
		n.run(duration)
		tab.isStopped = false
		tab.call(tab.peer.HandleTimer)
	case 1:
		n.isCut = func(from, to *testTab) bool { return from == tab || to == tab }
		n.run(duration)
		n.isCut = nil
	case 2, 3, 4:
		tab.isStopped = true
		n.run(duration)
		// The disk is kept, or replaced by its copy from the last restart, which is empty at first.
		backup := maps.Clone(disk.entries)
		if kind != 2 {
			disk.entries = map[store.Key][]byte{}
			maps.Copy(disk.entries, backups[disk])
		}
		backups[disk] = backup
		n.startDisk(disk)
	case 5:
		for end := n.now + duration; n.now < end; n.run(10 * time.Millisecond) {
			tab.peer.network.Transport.DiscardQueued()
			n.loss = 0.3
		}
		n.loss = 0.02
	case 6:
		for _, other := range n.disks {
			other.tab.isStopped = true
		}
		n.run(duration)
		for _, other := range n.disks {
			n.startDisk(other)
		}
	}
}

func runSavedProperty(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 4))
	n := newSavedNetwork(t, seed, 5+random.IntN(8), seed%2 == 0, []int{300, 4000}[seed/2%2])
	backups := map[*testDisk]map[store.Key][]byte{}
	for range 10 {
		n.run(time.Duration(random.Int64N(int64(2 * time.Second))))
		switch random.IntN(4) {
		case 0:
			n.nextVersion = 1 + random.Uint64N(n.getLatestVersion())
		case 1, 2:
			n.nextVersion = n.getLatestVersion()
		}
		replaced := n.nextVersion
		n.runRandomFault(random, backups)
		for range 100 {
			caller, version := n.disks[random.IntN(len(n.disks))].tab, replaced
			if random.IntN(2) == 0 {
				version = 1 + random.Uint64N(n.getLatestVersion())
			}
			if _, isSaved := n.savedIndexes[version]; isSaved {
				n.checkGet(caller, version, replication.GetTimeout)
			}
			n.run(100 * time.Millisecond)
		}
		n.run(15 * time.Second)
	}
	n.run(20 * time.Second)
	n.waitUntilSaved()
	n.isHalted = true
	n.run(5 * time.Second)
	n.requireHolders()
	for _, version := range slices.Sorted(maps.Keys(n.savedIndexes)) {
		n.checkGet(n.disks[random.IntN(len(n.disks))].tab, version, replication.GetTimeLimit)
	}
	n.run(replication.GetTimeLimit)
}

func TestSavedContentSurvivesRandomRestartsReorgsAndDroppedMessages(t *testing.T) {
	// In seeds 252 and 293 a root cannot tell by itself that another has saved a replacement.
	// In seed 107 it has no link yet after the end of a cut.
	seeds := []uint64{107, 252, 293}
	for seed := range uint64(24) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runSavedProperty(t, seed)
		})
	}
}

// The old disk has one version, of a higher epoch than the mesh's, which is older than the retention.
func TestOldDiskOfAnotherMeshDeletesNoSavedVersion(t *testing.T) {
	t.Parallel()
	old := newSavedNetwork(t, 1, 3, false, 300)
	old.nextVersion = 2
	old.run(20 * time.Second)
	old.isHalted = true
	for _, tab := range old.tabs {
		tab.call(func(now Time) { tab.peer.Unsubscribe(now, old.id) })
	}
	old.run(12 * time.Minute)
	for _, tab := range old.tabs {
		// The next write is this run's last, which shows the age of the other entries.
		tab.subscribe(newTestDescriptor("other"), driver.SubscribeOptions{})
	}
	old.respond = old.buildResponse
	old.run(10 * time.Second)
	for seed := range uint64(6) {
		n := newSavedNetwork(t, seed, 0, false, 300)
		n.run(15 * time.Minute)
		for range 3 {
			n.disks = append(n.disks, &testDisk{entries: map[store.Key][]byte{}})
			n.startDisk(n.disks[len(n.disks)-1])
		}
		n.run(30 * time.Second)
		n.waitUntilSaved()
		for _, disk := range n.disks {
			disk.tab.isStopped = true
		}
		for _, disk := range append([]*testDisk{{entries: maps.Clone(old.disks[0].entries)}}, n.disks...) {
			disk.start(n.testNetwork, driver.Options{})
		}
		n.run(30 * time.Second)
		n.requireHolders()
		n.run(15 * time.Minute)
		n.checkGet(n.disks[0].tab, slices.Max(slices.Collect(maps.Keys(n.savedIndexes))), replication.GetTimeLimit)
		n.run(replication.GetTimeLimit)
	}
}
