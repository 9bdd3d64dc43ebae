package replication_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestRepeatedVersionNumbersOfASignedFeedAreSavedAndRetrieved(t *testing.T) {
	for _, contentBytes := range []int{300, 4000} {
		t.Run(fmt.Sprint(contentBytes, " bytes"), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, 1, 7, true, contentBytes)
			n.Run(40 * time.Second)
			n.nextVersion = 1
			n.Run(10 * time.Second)
			first := len(n.publications)
			n.Run(40 * time.Second)
			n.isHalted = true
			n.Run(3 * time.Second)
			n.ListRoots(n.id)[0].IsStopped = true
			for index := first; index < len(n.publications); index++ {
				if !n.isSaved[index] {
					t.Errorf("publication %d (version %d) is not saved", index, n.publications[index].Version)
				}
				n.checkGet(n.ListRunning()[0], n.publications[index].Version, replication.GetTimeLimit)
			}
			n.Run(replication.GetTimeLimit)
			n.requireHolders()
		})
	}
}

func TestHolderThatMissedAReplacementDoesNotAnswerWithTheWithdrawnContent(t *testing.T) {
	// Each fault starts at once, and returns the function that ends it.
	faults := map[string]func(n *savedNetwork, tab *coretest.Tab) func(){
		"pause": func(_ *savedNetwork, tab *coretest.Tab) func() {
			tab.IsStopped = true
			return func() {
				tab.IsStopped = false
				tab.Call(tab.Peer.HandleTimer)
			}
		},
		"cut": func(n *savedNetwork, tab *coretest.Tab) func() {
			n.IsCut = func(from, to *coretest.Tab) bool { return from == tab || to == tab }
			tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) { return result, time.Hour }
			return func() { n.IsCut, tab.AlterResponse = nil, nil }
		},
		"restart": func(n *savedNetwork, tab *coretest.Tab) func() {
			tab.IsStopped = true
			return func() { n.startDisk(coretest.GetDisk(tab)) }
		},
	}
	for name, startFault := range faults {
		for index := range uint64(6) {
			rank, isSigned := index%driver.HolderCount, index >= driver.HolderCount
			t.Run(fmt.Sprint(name, "/rank ", rank, "/signed ", isSigned), func(t *testing.T) {
				t.Parallel()
				n := newSavedNetwork(t, index, 8, isSigned, 300)
				version, holder := n.waitUntilSaved(), n.ListClosestTabs(n.id)[rank]
				endFault := startFault(n, holder)
				n.nextVersion = version
				n.Run(n.descriptor.Contract.Period)
				n.isHalted = true
				n.RunUntil("the replacement is saved", func() bool { return n.isSaved[len(n.publications)-1] })
				n.isHalted = false
				n.Run(2 * time.Second)
				endFault()
				for range 40 {
					for _, disk := range n.disks {
						n.checkGet(disk.Tab, version, replication.GetTimeLimit+5*time.Second*time.Duration(driver.CompareBools(disk == coretest.GetDisk(holder), false)))
					}
					n.Run(200 * time.Millisecond)
				}
				n.Run(replication.GetTimeout)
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
				version, closest := n.waitUntilSaved(), n.ListClosestTabs(n.id)
				for index, tab := range closest {
					tab.IsStopped = index != rank && (!hasOtherTabs || n.hasPublication(coretest.GetDisk(tab), n.savedIndexes[version]))
				}
				for _, tab := range n.ListRunning() {
					n.checkGet(tab, version, replication.GetTimeLimit)
				}
				n.Run(replication.GetTimeLimit)
			})
		}
	}
}

func TestGetInASettledMeshDoesNotWait(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 8, false, 300)
	n.Loss = 0
	version := n.waitUntilSaved()
	for _, tab := range n.Tabs {
		n.checkGet(tab, version, 7*coretest.Latency)
	}
	n.Run(time.Second)
}

// For 30 s after a crash every copy is dropped before it leaves, as by a full send queue. Nobody watches the feeds.
func TestReplicationContinuesAfterDroppedCopies(t *testing.T) {
	t.Parallel()
	const feedCount = 40
	n := coretest.NewSeededNetwork(t, 1, 4)
	n.ContentBytes = 20_000
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult { return n.SignResponse(descriptor, 1, 0) }
	var ids []core.FeedID
	for index := range feedCount {
		descriptor := coretest.NewDescriptor(fmt.Sprint("book ", index))
		descriptor.Contract.Period = 10 * time.Minute
		id := n.Tabs[0].Subscribe(descriptor, driver.SubscribeOptions{})
		n.RunUntil("the feed has a value", func() bool { return n.Tabs[0].Values[id].Record != nil })
		n.Tabs[0].Call(func(now core.Time) { n.Tabs[0].Peer.Unsubscribe(now, id) })
		ids = append(ids, id)
	}
	n.Run(40 * time.Second)
	n.Tabs[1].IsStopped = true
	for _, faults := range []driver.Faults{{RewriteRecord: func(core.FeedID, []byte) []byte { return nil }}, {}} {
		for _, tab := range n.Tabs {
			tab.Peer.SetFaults(faults)
		}
		n.Run(30 * time.Second)
	}
	for _, tab := range n.ListRunning() {
		if count := tab.Peer.GetStats().HeldVersionCount; count != len(ids) {
			t.Errorf("tab %d holds %d versions, expected %d", tab.Index, count, len(ids))
		}
	}
	sentBytes := n.Tabs[0].Peer.Env.Stats.SentBytes
	if n.Run(time.Minute); n.Tabs[0].Peer.Env.Stats.SentBytes-sentBytes > 3*uint64(n.ContentBytes) {
		t.Errorf("an idle holder sent %d bytes in a minute, expected at most %d", n.Tabs[0].Peer.Env.Stats.SentBytes-sentBytes, 3*n.ContentBytes)
	}
}

func TestSpareHoldsOldVersionsForANewReplicaWhoseDiskFails(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 8, true, 300)
	n.isHalted = true
	n.Run(40 * time.Second)
	closest := n.ListClosestTabs(n.id)
	for _, tab := range closest[driver.HolderCount:] {
		// The tab may have been a holder while the mesh grew.
		tab.Call(func(core.Time) { tab.Peer.Replication.DropHolding(replication.FeedOf(tab.Peer.Feeds.Get(n.id))) })
		clear(coretest.GetDisk(tab).Entries)
	}
	closest[1].IsStopped, coretest.GetDisk(closest[driver.HolderCount]).IsBroken = true, true
	n.Run(time.Minute)
	n.requireHolders()
}

func TestVersionsAreReportedSavedOnceAThirdDeviceJoins(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 2, true, 300)
	n.isHalted = true
	n.Run(time.Minute)
	for range 20 {
		// The root stays the same.
		disk := &coretest.Disk{Entries: map[store.Key][]byte{}}
		if n.startDisk(disk); n.ListClosestTabs(n.id)[0] != disk.Tab {
			break
		}
		disk.Tab.IsStopped = true
	}
	n.RunUntil("the last publication is saved", func() bool { return n.isSaved[len(n.publications)-1] })
}

// runRandomFault applies one fault to a holder, or to the whole mesh, and returns when it has ended.
func (n *savedNetwork) runRandomFault(random *rand.Rand, backups map[*coretest.Disk]map[store.Key][]byte) {
	tab := n.ListClosestTabs(n.id)[random.IntN(driver.HolderCount)]
	disk, duration := coretest.GetDisk(tab), time.Second+time.Duration(random.Int64N(int64(10*time.Second)))
	switch kind := random.IntN(7); kind {
	case 0:
		tab.IsStopped = true
		n.Run(duration)
		tab.IsStopped = false
		tab.Call(tab.Peer.HandleTimer)
	case 1:
		n.IsCut = func(from, to *coretest.Tab) bool { return from == tab || to == tab }
		n.Run(duration)
		n.IsCut = nil
	case 2, 3, 4:
		tab.IsStopped = true
		n.Run(duration)
		// The disk is kept, or replaced by its copy from the last restart, which is empty at first.
		backup := maps.Clone(disk.Entries)
		if kind != 2 {
			disk.Entries = map[store.Key][]byte{}
			maps.Copy(disk.Entries, backups[disk])
		}
		backups[disk] = backup
		n.startDisk(disk)
	case 5:
		for end := n.Now + duration; n.Now < end; n.Run(10 * time.Millisecond) {
			tab.Peer.Network.Transport.DiscardQueued()
			n.Loss = 0.3
		}
		n.Loss = 0.02
	case 6:
		for _, other := range n.disks {
			other.Tab.IsStopped = true
		}
		n.Run(duration)
		for _, other := range n.disks {
			n.startDisk(other)
		}
	}
}

func runSavedProperty(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 4))
	n := newSavedNetwork(t, seed, 5+random.IntN(8), seed%2 == 0, []int{300, 4000}[seed/2%2])
	backups := map[*coretest.Disk]map[store.Key][]byte{}
	for range 10 {
		n.Run(time.Duration(random.Int64N(int64(2 * time.Second))))
		switch random.IntN(4) {
		case 0:
			n.nextVersion = 1 + random.Uint64N(n.getLatestVersion())
		case 1, 2:
			n.nextVersion = n.getLatestVersion()
		}
		replaced := n.nextVersion
		n.runRandomFault(random, backups)
		for range 100 {
			caller, version := n.disks[random.IntN(len(n.disks))].Tab, replaced
			if random.IntN(2) == 0 {
				version = 1 + random.Uint64N(n.getLatestVersion())
			}
			if _, isSaved := n.savedIndexes[version]; isSaved {
				n.checkGet(caller, version, replication.GetTimeout)
			}
			n.Run(100 * time.Millisecond)
		}
		n.Run(15 * time.Second)
	}
	n.Run(20 * time.Second)
	n.waitUntilSaved()
	n.isHalted = true
	n.Run(5 * time.Second)
	n.requireHolders()
	for _, version := range slices.Sorted(maps.Keys(n.savedIndexes)) {
		n.checkGet(n.disks[random.IntN(len(n.disks))].Tab, version, replication.GetTimeLimit)
	}
	n.Run(replication.GetTimeLimit)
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
	old.Run(20 * time.Second)
	old.isHalted = true
	for _, tab := range old.Tabs {
		tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, old.id) })
	}
	old.Run(12 * time.Minute)
	for _, tab := range old.Tabs {
		// The next write is this run's last, which shows the age of the other entries.
		tab.Subscribe(coretest.NewDescriptor("other"), driver.SubscribeOptions{})
	}
	old.Respond = old.BuildResponse
	old.Run(10 * time.Second)
	for seed := range uint64(6) {
		n := newSavedNetwork(t, seed, 0, false, 300)
		n.Run(15 * time.Minute)
		for range 3 {
			n.disks = append(n.disks, &coretest.Disk{Entries: map[store.Key][]byte{}})
			n.startDisk(n.disks[len(n.disks)-1])
		}
		n.Run(30 * time.Second)
		n.waitUntilSaved()
		for _, disk := range n.disks {
			disk.Tab.IsStopped = true
		}
		for _, disk := range append([]*coretest.Disk{{Entries: maps.Clone(old.disks[0].Entries)}}, n.disks...) {
			disk.Start(n.Network, driver.Options{})
		}
		n.Run(30 * time.Second)
		n.requireHolders()
		n.Run(15 * time.Minute)
		n.checkGet(n.disks[0].Tab, slices.Max(slices.Collect(maps.Keys(n.savedIndexes))), replication.GetTimeLimit)
		n.Run(replication.GetTimeLimit)
	}
}
