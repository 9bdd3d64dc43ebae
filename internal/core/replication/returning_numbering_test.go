package replication_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// requireVersionAfterRetention requires that Get returns the content of run 2 for version. The holders have the entries of run 2, and one more tab those of run 1.
func requireVersionAfterRetention(s *coretest.OrderedSource, version uint64, buildEntries func(run uint64) []store.Entry) {
	n := s.Network
	for range driver.HolderCount + 1 {
		(&coretest.Disk{Entries: map[store.Key][]byte{}}).Start(n, driver.Options{})
	}
	n.Run(10 * time.Second)
	tabs := n.ListClosestTabs(s.ID)
	for _, tab := range tabs[:driver.HolderCount] {
		restoreEntries(coretest.GetDisk(tab), buildEntries(2))
	}
	restoreEntries(coretest.GetDisk(tabs[driver.HolderCount]), buildEntries(1))
	n.Run(2 * (n.Config.Retention + replication.RetentionSlack))
	s.RequireRetrievedContent(version, "run 2")
}

// The disks are also those of one numbering that has continued to version 1010.
func TestDiskOfAFastClockThatResemblesAContinuationDoesNotExpireTheLatestVersion(t *testing.T) {
	const latestRevision = uint64(laterMeshTime)
	for name, test := range map[string]struct {
		contract    core.Contract
		oldRevision uint64
	}{
		"times within 10 minutes": {core.Contract{}, latestRevision + 300_000},
		"reorgs":                  {core.Contract{HasReorgs: true}, latestRevision + 1_800_000},
		"current minute":          {core.Contract{}, uint64(coretest.Epoch + 10_000)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := coretest.NewOrderedSource(coretest.NewNetwork(t, 0), test.contract, 0)
			records := map[uint64]core.Record{1: {Version: 1010, Revision: test.oldRevision}, 2: {Version: 520, Revision: latestRevision}}
			requireVersionAfterRetention(s, 520, func(run uint64) []store.Entry { return writeDiskEntries(s, run, records[run], time.Second) })
		})
	}
}

func TestDiskFromBeforeASmallClockCorrectionDoesNotExpireTheLatestSignedVersion(t *testing.T) {
	t.Parallel()
	s := &coretest.OrderedSource{Network: coretest.NewNetwork(t, 0), Descriptor: coretest.NewDescriptor("eth")}
	s.ID = s.Descriptor.ComputeID("test")
	records := map[uint64]core.Record{1: {Version: 1010, PublishedAt: laterMeshTime + 300_000}, 2: {Version: 520, PublishedAt: laterMeshTime}}
	requireVersionAfterRetention(s, 520, func(run uint64) []store.Entry {
		return writeSignedEntries(s, run, records[run].Version, records[run].PublishedAt)
	})
}

// Release 0.2.0 wrote neither a time nor a revision, so only the earlier numbering's epoch orders the two contents.
func TestDiskOfAnOverlappingNumberingWithoutRevisionsDoesNotReplaceARepeatedVersion(t *testing.T) {
	t.Parallel()
	requireLatestBesideOldDisk(t, 0, "lllo", core.Record{Epoch: 1, Version: 520}, core.Record{Version: 520})
}
