package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// requireVersionAfterRetention requires that Get returns the content of run 2 for version. The holders have the entries of run 2, and one more tab those of run 1.
func (s *orderedSource) requireVersionAfterRetention(version uint64, buildEntries func(run uint64) []store.Entry) {
	n := s.network
	for range driver.HolderCount + 1 {
		(&testDisk{entries: map[store.Key][]byte{}}).start(n, driver.Options{})
	}
	n.run(10 * time.Second)
	tabs := n.listClosestTabs(s.id)
	for _, tab := range tabs[:driver.HolderCount] {
		getDisk(tab).restoreEntries(buildEntries(2))
	}
	getDisk(tabs[driver.HolderCount]).restoreEntries(buildEntries(1))
	n.run(2 * (n.config.Retention + replication.RetentionSlack))
	s.requireRetrievedContent(version, "run 2")
}

// The disks are also those of one numbering that has continued to version 1010.
func TestDiskOfAFastClockThatResemblesAContinuationDoesNotExpireTheLatestVersion(t *testing.T) {
	const latestRevision = uint64(laterMeshTime)
	for name, test := range map[string]struct {
		contract    Contract
		oldRevision uint64
	}{
		"times within 10 minutes": {Contract{}, latestRevision + 300_000},
		"reorgs":                  {Contract{HasReorgs: true}, latestRevision + 1_800_000},
		"current minute":          {Contract{}, uint64(testEpoch + 10_000)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newOrderedSource(newTestNetwork(t, 0), test.contract, 0)
			records := map[uint64]Record{1: {Version: 1010, Revision: test.oldRevision}, 2: {Version: 520, Revision: latestRevision}}
			s.requireVersionAfterRetention(520, func(run uint64) []store.Entry { return s.writeDiskEntries(run, records[run], time.Second) })
		})
	}
}

func TestDiskFromBeforeASmallClockCorrectionDoesNotExpireTheLatestSignedVersion(t *testing.T) {
	t.Parallel()
	s := &orderedSource{network: newTestNetwork(t, 0), descriptor: newTestDescriptor("eth")}
	s.id = s.descriptor.ComputeID("test")
	records := map[uint64]Record{1: {Version: 1010, PublishedAt: laterMeshTime + 300_000}, 2: {Version: 520, PublishedAt: laterMeshTime}}
	s.requireVersionAfterRetention(520, func(run uint64) []store.Entry {
		return s.writeSignedEntries(run, records[run].Version, records[run].PublishedAt)
	})
}

// Release 0.2.0 wrote neither a time nor a revision, so only the earlier numbering's epoch orders the two contents.
func TestDiskOfAnOverlappingNumberingWithoutRevisionsDoesNotReplaceARepeatedVersion(t *testing.T) {
	t.Parallel()
	requireLatestBesideOldDisk(t, 0, "lllo", Record{Epoch: 1, Version: 520}, Record{Version: 520})
}

func TestForgedVersionOfAnUnsignedFeedIsNotFollowedByALowerOne(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "C5", `shows version \d+ after`, func(t *testing.T) {
		n, descriptor := newTestNetwork(t, 4), newUnsignedDescriptor("eth")
		n.allowsNewEpochs = true
		id, visitor := n.subscribeAll(descriptor), n.addVisitor()
		n.run(21*time.Second - n.now%descriptor.Contract.Period)
		visitor.publishForged(n.listClosestTabs(id)[0], descriptor, n.forgeCurrentRecord(visitor, descriptor, func(forged *Record) {
			forged.Version, forged.PublishedAt, forged.Content = forged.Version+100, forged.AsOf, []byte("forged")
		}), descriptor.Contract.Period)
		var highestVersion uint64
		for range 1200 {
			n.run(100 * time.Millisecond)
			version := n.tabs[0].values[id].Record.Version
			if highestVersion = max(highestVersion, version); version < highestVersion {
				t.Fatalf("a watcher shows version %d after %d", version, highestVersion)
			}
		}
	})
}
