package replication_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// writeDiskEntries returns the storage of a run that received last and the two versions before it, with interval between them.
func writeDiskEntries(s *coretest.OrderedSource, run uint64, last core.Record, interval time.Duration) []store.Entry {
	versions, signer := store.New(store.Options{HasStorage: true, Run: run}), s.Network.Tabs[0].Peer
	history := versions.Open(s.ID, s.Descriptor)
	for distance := range uint64(3) {
		held := last
		held.Version, held.HasContent, held.Content = last.Version-distance, true, fmt.Append(nil, "run ", run)
		held.Revision -= min(held.Revision, distance)
		held.Hash = sha256.Sum256(held.Content)
		signer.Feeds.SignRecord(coretest.NewFeed(func(f *fetch.Feed) { f.ID = s.ID }).AsFeed(), &held)
		verified, err := signer.Env.Options.VerifyRecord(s.ID, s.Descriptor, held.Encode())
		if err != nil {
			s.Network.T.Fatal(err)
		}
		coretest.AddCurrentRecord(history, verified, time.Hour-time.Duration(distance)*interval)
	}
	return versions.StartWrite(0).Puts
}

const earlierMeshTime, laterMeshTime = coretest.Epoch - 7_200_000, coretest.Epoch - 3_600_000

// requireLatestBesideOldDisk starts a disk per character of layout, closest to the feed first: 'o' has old, 'l' has latest and '-' is empty.
func requireLatestBesideOldDisk(t *testing.T, batchLimit int, layout string, old, latest core.Record) {
	n := coretest.NewNetwork(t, 0)
	s := coretest.NewOrderedSource(n, core.Contract{}, batchLimit)
	for range layout {
		(&coretest.Disk{Entries: map[store.Key][]byte{}}).Start(n, driver.Options{})
	}
	n.Run(10 * time.Second)
	for index, tab := range n.ListClosestTabs(s.ID) {
		switch layout[index] {
		case 'o':
			restoreEntries(coretest.GetDisk(tab), writeDiskEntries(s, 1, old, 6*time.Minute))
		case 'l':
			restoreEntries(coretest.GetDisk(tab), writeDiskEntries(s, 2, latest, time.Second))
		}
	}
	n.Run(2 * (n.Config.Retention + replication.RetentionSlack))
	s.RequireRetrievedContent(latest.Version, "run 2")
	s.RequireStoredContent(latest.Version, "run 2")

	// A version that is fetched now supersedes both numberings.
	s.PublishedAt = latest.PublishedAt
	s.Publish(1100)
	s.Subscribe(n.Tabs[:1])
	n.Run(time.Minute)
	s.Publish(1101)
	if latest.PublishedAt == 0 || old.PublishedAt > s.PublishedAt {
		// No publish time shows that these versions are not from a lagging replica, so they must advance for the retention.
		n.Run(n.Config.Retention + replication.RetentionSlack)
		publishBeyondSurplus(s, 1102)
	}
	n.Run(30 * time.Second)
	n.Tabs[0].Call(func(now core.Time) { n.Tabs[0].Peer.Unsubscribe(now, s.ID) })
	n.Run(n.Config.Retention + 2*replication.RetentionSlack)
	for _, tab := range n.Tabs {
		if f := fetch.FeedOf(tab.Peer.Feeds.GetPublic(s.ID)); coretest.FindVersion(f, latest.Version) != nil || coretest.FindVersion(f, old.Version) != nil {
			t.Errorf("layout %s: tab %d holds version %d or %d after its retention", layout, tab.Index, latest.Version, old.Version)
		}
	}
}

// publishBeyondSurplus publishes more versions than a holder with room keeps of a feed without publish times.
func publishBeyondSurplus(s *coretest.OrderedSource, first uint64) {
	for index := range uint64(9) {
		s.Publish(first + index)
		s.Network.Run(20 * time.Second)
	}
}

// Release 0.2.0 wrote the records without a revision.
func TestDiskWithAnEarlierNumberingDoesNotExpireTheLatestVersion(t *testing.T) {
	const earlier, later = earlierMeshTime, laterMeshTime
	for name, test := range map[string]struct{ old, latest core.Record }{
		"higher epoch":                 {core.Record{Epoch: 1, Version: 510, PublishedAt: earlier}, core.Record{Version: 520, PublishedAt: later}},
		"higher epoch without times":   {core.Record{Epoch: 1, Version: 510}, core.Record{Version: 520}},
		"higher version":               {core.Record{Version: 1010, AsOf: earlier}, core.Record{Version: 520, AsOf: later}},
		"higher version without times": {core.Record{Version: 1010}, core.Record{Version: 520}},
		"fast clock": {
			core.Record{Epoch: 1, Version: 510, Revision: uint64(later + 1000), PublishedAt: earlier}, core.Record{Version: 520, Revision: uint64(later), PublishedAt: later},
		},
	} {
		coretest.RunWithAndWithoutBatches(t, name, func(t *testing.T, batchLimit int) {
			for _, layout := range []string{"lllo", "olll", "o--lll"} {
				requireLatestBesideOldDisk(t, batchLimit, layout, test.old, test.latest)
			}
		})
	}
}

// A mesh with correct clocks writes the same records if the provider lowers or raises its numbering after version 520.
func TestDiskOfAFastClockDoesNotExpireTheLatestVersionWithoutTimes(t *testing.T) {
	const later, hour = uint64(laterMeshTime), 3_600_000
	for name, test := range map[string]struct{ old, latest core.Record }{
		"higher epoch":   {core.Record{Epoch: 1, Version: 510, Revision: later + 1000}, core.Record{Version: 520, Revision: later}},
		"higher version": {core.Record{Version: 1010, Revision: later + hour/2}, core.Record{Version: 520, Revision: later}},
	} {
		coretest.RunWithAndWithoutBatches(t, name, func(t *testing.T, batchLimit int) {
			for _, layout := range []string{"lllo", "olll", "o--lll"} {
				requireLatestBesideOldDisk(t, batchLimit, layout, test.old, test.latest)
			}
		})
	}
}

// The disks are the same if the numbering up to version 521 was the later one.
func TestDiskOfAnOverlappingNumberingWithoutRevisionsDoesNotExpireTheLatestVersion(t *testing.T) {
	t.Parallel()
	requireLatestBesideOldDisk(t, 0, "lllo", core.Record{Version: 521}, core.Record{Version: 520})
}

func TestDiskFromBeforeAProvidersClockCorrectionDoesNotReplaceARepeatedVersion(t *testing.T) {
	t.Parallel()
	old := core.Record{Version: 520, Revision: uint64(earlierMeshTime), PublishedAt: coretest.Epoch + 3_600_000}
	requireLatestBesideOldDisk(t, 0, "lllo", old, core.Record{Version: 520, Revision: uint64(laterMeshTime), PublishedAt: laterMeshTime})
}

// writeSignedEntries returns the storage of a run that received the provider's records of lastVersion and the two before it.
func writeSignedEntries(s *coretest.OrderedSource, run, lastVersion uint64, publishedAt int64) []store.Entry {
	versions := store.New(store.Options{HasStorage: true, Run: run})
	history := versions.Open(s.ID, s.Descriptor)
	for distance := range uint64(3) {
		held := core.Record{Version: lastVersion - distance, PublishedAt: publishedAt - int64(distance), HasContent: true, Content: fmt.Append(nil, "run ", run)}
		held.Hash = sha256.Sum256(held.Content)
		held.Signature = ed25519.Sign(coretest.ProviderKey, record.AppendStatement(nil, s.Descriptor.Source, s.Descriptor.Name, held.Version, held.Hash, held.PublishedAt, 0, 0))
		verified, err := record.Verify(s.ID, s.Descriptor, held.Encode())
		if err != nil {
			s.Network.T.Fatal(err)
		}
		coretest.AddCurrentRecord(history, verified, time.Hour-time.Duration(distance)*time.Second)
	}
	return versions.StartWrite(0).Puts
}

func TestDiskFromBeforeAProvidersClockCorrectionDoesNotExpireTheLatestSignedVersion(t *testing.T) {
	for _, oldVersion := range []uint64{510, 520, 521, 1010} {
		for _, layout := range []string{"lllo", "olll", "o--lll"} {
			t.Run(fmt.Sprint("version ", oldVersion, "/", layout), func(t *testing.T) {
				t.Parallel()
				n := coretest.NewNetwork(t, 0)
				s := &coretest.OrderedSource{Network: n, Descriptor: coretest.NewDescriptor("eth")}
				s.ID = s.Descriptor.ComputeID("test")
				for range layout {
					(&coretest.Disk{Entries: map[store.Key][]byte{}}).Start(n, driver.Options{})
				}
				n.Run(10 * time.Second)
				for index, tab := range n.ListClosestTabs(s.ID) {
					switch layout[index] {
					case 'o':
						restoreEntries(coretest.GetDisk(tab), writeSignedEntries(s, 1, oldVersion, laterMeshTime))
					case 'l':
						restoreEntries(coretest.GetDisk(tab), writeSignedEntries(s, 2, 520, earlierMeshTime))
					}
				}
				n.Run(2 * (n.Config.Retention + replication.RetentionSlack))
				s.RequireRetrievedContent(520, "run 2")
				s.RequireStoredContent(520, "run 2")
			})
		}
	}
}

// restoreEntries passes entries to the running tab as those of an earlier run.
func restoreEntries(d *coretest.Disk, entries []store.Entry) {
	for _, entry := range entries {
		d.Entries[entry.Key] = entry.Value
	}
	d.Tab.Call(func(now core.Time) { d.Tab.Peer.RestoreHeld(now, entries) })
}

func TestRootOfAFetchedFeedKeepsNoExpiredVersionOfAReturningHolder(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 0)
	s := coretest.NewOrderedSource(n, core.Contract{}, 0)
	for range driver.HolderCount + 1 {
		(&coretest.Disk{Entries: map[store.Key][]byte{}}).Start(n, driver.Options{})
	}
	n.Run(10 * time.Second)
	tabs := n.ListClosestTabs(s.ID)
	s.Subscribe(tabs[:1])
	publishBeyondSurplus(s, 512)
	n.Run(n.Config.Retention + 2*replication.RetentionSlack)
	s.Publish(521)
	n.Run(20 * time.Second)
	s.Publish(522)
	n.Run(5 * time.Second)
	restoreEntries(coretest.GetDisk(tabs[driver.HolderCount]), writeDiskEntries(s, 1, core.Record{Version: 100, Revision: uint64(earlierMeshTime)}, time.Second))
	n.Run(5 * time.Second)
	s.Publish(523)
	n.Run(30 * time.Second)
	for _, tab := range tabs[:driver.HolderCount] {
		if first := fetch.FeedOf(tab.Peer.Feeds.GetPublic(s.ID)).Holding.History.Versions()[0].Record; first.Version <= 100 {
			t.Errorf("tab %d holds the expired version %d", tab.Index, first.Version)
		}
	}
	if h := fetch.FeedOf(tabs[driver.HolderCount].Peer.Feeds.GetPublic(s.ID)).Holding; !h.History.IsSuperseded() || h.ConfirmedRoot == 0 {
		t.Error("the returning holder has no confirmed inventory, or is not superseded")
	}
}

// These disks also result if the provider's clock was fast for run 2, and run 1 came after its correction.
func TestContentThatAMeshWithASlowClockFetchedLaterIsKept(t *testing.T) {
	t.Parallel()
	old := core.Record{Version: 520, Revision: uint64(earlierMeshTime + 60_000), PublishedAt: earlierMeshTime + 60_000}
	requireLatestBesideOldDisk(t, 0, "lllo", old, core.Record{Version: 520, Revision: uint64(earlierMeshTime), PublishedAt: laterMeshTime})
}
