package core

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// writeDiskEntries returns the storage of a run that received last and the two versions before it, with interval between them.
func (s *orderedSource) writeDiskEntries(run uint64, last Record, interval time.Duration) []store.Entry {
	versions, signer := store.New(store.Options{HasStorage: true, Run: run}), s.network.tabs[0].peer
	history := versions.Open(s.id, s.descriptor)
	for distance := range uint64(3) {
		held := last
		held.Version, held.HasContent, held.Content = last.Version-distance, true, fmt.Append(nil, "run ", run)
		held.Revision -= min(held.Revision, distance)
		held.Hash = sha256.Sum256(held.Content)
		signer.feeds.SignRecord(newTestFeed(func(f *fetch.Feed) { f.ID = s.id }).AsFeed(), &held)
		verified, err := signer.env.Options.VerifyRecord(s.id, s.descriptor, held.Encode())
		if err != nil {
			s.network.t.Fatal(err)
		}
		addCurrentRecord(history, verified, time.Hour-time.Duration(distance)*interval)
	}
	return versions.StartWrite(0).Puts
}

const earlierMeshTime, laterMeshTime = testEpoch - 7_200_000, testEpoch - 3_600_000

// requireLatestBesideOldDisk starts a disk per character of layout, closest to the feed first: 'o' has old, 'l' has latest and '-' is empty.
func requireLatestBesideOldDisk(t *testing.T, batchLimit int, layout string, old, latest Record) {
	n := newTestNetwork(t, 0)
	s := newOrderedSource(n, Contract{}, batchLimit)
	for range layout {
		(&testDisk{entries: map[store.Key][]byte{}}).start(n, driver.Options{})
	}
	n.run(10 * time.Second)
	for index, tab := range n.listClosestTabs(s.id) {
		switch layout[index] {
		case 'o':
			getDisk(tab).restoreEntries(s.writeDiskEntries(1, old, 6*time.Minute))
		case 'l':
			getDisk(tab).restoreEntries(s.writeDiskEntries(2, latest, time.Second))
		}
	}
	n.run(2 * (n.config.Retention + replication.RetentionSlack))
	s.requireRetrievedContent(latest.Version, "run 2")
	s.requireStoredContent(latest.Version, "run 2")

	// A version that is fetched now supersedes both numberings.
	s.publishedAt = latest.PublishedAt
	s.publish(1100)
	s.subscribe(n.tabs[:1])
	n.run(time.Minute)
	s.publish(1101)
	n.run(30 * time.Second)
	n.tabs[0].call(func(now Time) { n.tabs[0].peer.Unsubscribe(now, s.id) })
	n.run(n.config.Retention + 2*replication.RetentionSlack)
	for _, tab := range n.tabs {
		if f := fetch.FeedOf(tab.peer.feeds.GetPublic(s.id)); findVersion(f, latest.Version) != nil || findVersion(f, old.Version) != nil {
			t.Errorf("layout %s: tab %d holds version %d or %d after its retention", layout, tab.index, latest.Version, old.Version)
		}
	}
}

// Release 0.2.0 wrote the records without a revision.
func TestDiskWithAnEarlierNumberingDoesNotExpireTheLatestVersion(t *testing.T) {
	const earlier, later = earlierMeshTime, laterMeshTime
	for name, test := range map[string]struct{ old, latest Record }{
		"higher epoch":                 {Record{Epoch: 1, Version: 510, PublishedAt: earlier}, Record{Version: 520, PublishedAt: later}},
		"higher epoch without times":   {Record{Epoch: 1, Version: 510}, Record{Version: 520}},
		"higher version":               {Record{Version: 1010, AsOf: earlier}, Record{Version: 520, AsOf: later}},
		"higher version without times": {Record{Version: 1010}, Record{Version: 520}},
		"rollback":                     {Record{Epoch: 1, Version: 510, Revision: uint64(earlier), PublishedAt: earlier}, Record{Version: 520, PublishedAt: later}},
		"rollback without times":       {Record{Epoch: 1, Version: 510, Revision: uint64(earlier)}, Record{Version: 520}},
		"fast clock": {
			Record{Epoch: 1, Version: 510, Revision: uint64(later + 1000), PublishedAt: earlier}, Record{Version: 520, Revision: uint64(later), PublishedAt: later},
		},
	} {
		runWithAndWithoutBatches(t, name, func(t *testing.T, batchLimit int) {
			for _, layout := range []string{"lllo", "olll", "o--lll"} {
				requireLatestBesideOldDisk(t, batchLimit, layout, test.old, test.latest)
			}
		})
	}
}

// A mesh with correct clocks writes the same records if the provider lowers or raises its numbering after version 520.
func TestDiskOfAFastClockDoesNotExpireTheLatestVersionWithoutTimes(t *testing.T) {
	const later, hour = uint64(laterMeshTime), 3_600_000
	for name, test := range map[string]struct{ old, latest Record }{
		"higher epoch":   {Record{Epoch: 1, Version: 510, Revision: later + 1000}, Record{Version: 520, Revision: later}},
		"higher version": {Record{Version: 1010, Revision: later + hour/2}, Record{Version: 520, Revision: later}},
	} {
		runWithAndWithoutBatches(t, name, func(t *testing.T, batchLimit int) {
			for _, layout := range []string{"lllo", "olll", "o--lll"} {
				requireLatestBesideOldDisk(t, batchLimit, layout, test.old, test.latest)
			}
		})
	}
}

// The disks are the same if the numbering up to version 521 was the later one.
func TestDiskOfAnOverlappingNumberingWithoutRevisionsDoesNotExpireTheLatestVersion(t *testing.T) {
	t.Parallel()
	requireLatestBesideOldDisk(t, 0, "lllo", Record{Version: 521}, Record{Version: 520})
}

func TestDiskFromBeforeAProvidersClockCorrectionDoesNotReplaceARepeatedVersion(t *testing.T) {
	t.Parallel()
	old := Record{Version: 520, Revision: uint64(earlierMeshTime), PublishedAt: testEpoch + 3_600_000}
	requireLatestBesideOldDisk(t, 0, "lllo", old, Record{Version: 520, Revision: uint64(laterMeshTime), PublishedAt: laterMeshTime})
}

// writeSignedEntries returns the storage of a run that received the provider's records of lastVersion and the two before it.
func (s *orderedSource) writeSignedEntries(run, lastVersion uint64, publishedAt int64) []store.Entry {
	versions := store.New(store.Options{HasStorage: true, Run: run})
	history := versions.Open(s.id, s.descriptor)
	for distance := range uint64(3) {
		held := Record{Version: lastVersion - distance, PublishedAt: publishedAt - int64(distance), HasContent: true, Content: fmt.Append(nil, "run ", run)}
		held.Hash = sha256.Sum256(held.Content)
		held.Signature = ed25519.Sign(testProviderKey, record.AppendStatement(nil, s.descriptor.Source, s.descriptor.Name, held.Version, held.Hash, held.PublishedAt, 0, 0))
		verified, err := record.Verify(s.id, s.descriptor, held.Encode())
		if err != nil {
			s.network.t.Fatal(err)
		}
		addCurrentRecord(history, verified, time.Hour-time.Duration(distance)*time.Second)
	}
	return versions.StartWrite(0).Puts
}

func TestDiskFromBeforeAProvidersClockCorrectionDoesNotExpireTheLatestSignedVersion(t *testing.T) {
	for _, oldVersion := range []uint64{510, 520, 521, 1010} {
		for _, layout := range []string{"lllo", "olll", "o--lll"} {
			t.Run(fmt.Sprint("version ", oldVersion, "/", layout), func(t *testing.T) {
				t.Parallel()
				n := newTestNetwork(t, 0)
				s := &orderedSource{network: n, descriptor: newTestDescriptor("eth")}
				s.id = s.descriptor.ComputeID("test")
				for range layout {
					(&testDisk{entries: map[store.Key][]byte{}}).start(n, driver.Options{})
				}
				n.run(10 * time.Second)
				for index, tab := range n.listClosestTabs(s.id) {
					switch layout[index] {
					case 'o':
						getDisk(tab).restoreEntries(s.writeSignedEntries(1, oldVersion, laterMeshTime))
					case 'l':
						getDisk(tab).restoreEntries(s.writeSignedEntries(2, 520, earlierMeshTime))
					}
				}
				n.run(2 * (n.config.Retention + replication.RetentionSlack))
				s.requireRetrievedContent(520, "run 2")
				s.requireStoredContent(520, "run 2")
			})
		}
	}
}

// restoreEntries passes entries to the running tab as those of an earlier run.
func (d *testDisk) restoreEntries(entries []store.Entry) {
	for _, entry := range entries {
		d.entries[entry.Key] = entry.Value
	}
	d.tab.call(func(now Time) { d.tab.peer.RestoreHeld(now, entries) })
}

func TestRootOfAFetchedFeedKeepsNoExpiredVersionOfAReturningHolder(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 0)
	s := newOrderedSource(n, Contract{}, 0)
	for range driver.HolderCount + 1 {
		(&testDisk{entries: map[store.Key][]byte{}}).start(n, driver.Options{})
	}
	n.run(10 * time.Second)
	tabs := n.listClosestTabs(s.id)
	s.subscribe(tabs[:1])
	s.publish(520)
	n.run(20 * time.Second)
	s.publish(521)
	n.run(n.config.Retention + 2*replication.RetentionSlack)
	s.publish(522)
	n.run(5 * time.Second)
	getDisk(tabs[driver.HolderCount]).restoreEntries(s.writeDiskEntries(1, Record{Version: 100, Revision: uint64(earlierMeshTime)}, time.Second))
	n.run(5 * time.Second)
	s.publish(523)
	n.run(30 * time.Second)
	for _, tab := range tabs[:driver.HolderCount] {
		if first := fetch.FeedOf(tab.peer.feeds.GetPublic(s.id)).Holding.History.Versions()[0].Record; first.Version <= 100 {
			t.Errorf("tab %d holds the expired version %d", tab.index, first.Version)
		}
	}
	if h := fetch.FeedOf(tabs[driver.HolderCount].peer.feeds.GetPublic(s.id)).Holding; !h.History.IsSuperseded() || h.ConfirmedRoot == 0 {
		t.Error("the returning holder has no confirmed inventory, or is not superseded")
	}
}

// These disks also result if the provider's clock was fast for run 2, and run 1 came after its correction.
func TestContentThatAMeshWithASlowClockFetchedLaterIsKept(t *testing.T) {
	t.Parallel()
	old := Record{Version: 520, Revision: uint64(earlierMeshTime + 60_000), PublishedAt: earlierMeshTime + 60_000}
	requireLatestBesideOldDisk(t, 0, "lllo", old, Record{Version: 520, Revision: uint64(earlierMeshTime), PublishedAt: laterMeshTime})
}
