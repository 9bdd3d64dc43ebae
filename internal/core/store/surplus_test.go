package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func newPeerWithRoom() *testPeer {
	p := newTestPeer()
	p.hasRoom = true
	p.restart(time.Hour)
	return p
}

// publishRange publishes the versions from first to last, without times, and expires what is due after each.
func (p *testPeer) publishRange(first, last uint64) {
	for version := first; version <= last; version++ {
		p.publish(newUnsignedRecord(0, version, fmt.Sprint(version)))
		p.getHistory(1).DropExpired(p.now)
	}
}

func (p *testPeer) requireContent(t *testing.T, expected *record.Record) {
	t.Helper()
	p.now += 100 * testRetention
	h := p.getHistory(1)
	if h.DropExpired(p.now); h.Get(GetID(expected)) == nil {
		t.Fatalf("the history has %q, expected %q among them", h.listContents(), expected.Content)
	}
	if inventory, _ := h.BuildInventory(p.now, 0); inventory.MinVersion > expected.Version {
		t.Fatalf("the inventory starts at version %d, expected at most %d", inventory.MinVersion, expected.Version)
	}
	p.flush()
}

func TestLatestVersionOutlastsAReplicaThatContinuesItsNumbering(t *testing.T) {
	for _, replicaVersionCount := range []uint64{2, 500} {
		p := newPeerWithRoom()
		p.publishRange(1, 1000+replicaVersionCount)
		for range 2 {
			p.requireContent(t, newUnsignedRecord(0, 1000, "1000"))
			p.restart(time.Hour)
		}
	}
}

func TestLatestContentOutlastsStuckReplicasThatAnswerInTurn(t *testing.T) {
	p, receiver, latest := newPeerWithRoom(), newPeerWithRoom(), newUnsignedRecord(0, 1, "latest")
	for _, peer := range []*testPeer{p, receiver} {
		peer.getHistory(1).descriptor.Contract.IsUnversioned = true
	}
	p.publish(latest)
	for version := range uint64(2000) {
		p.publish(newUnsignedRecord(0, 2+version, fmt.Sprint("replica ", version%3)))
		p.getHistory(1).DropExpired(p.now)
	}
	p.requireContent(t, latest)
	if inventory, _ := p.getHistory(1).BuildInventory(p.now, 0); inventory.Added[0] != GetID(latest) || len(inventory.Added) != 4 {
		t.Errorf("the inventory offers %d versions, expected one for each of the 4 contents", len(inventory.Added))
	}
	receiver.now = p.now
	p.copyTo(receiver)
	receiver.requireContent(t, latest)
}

func TestSurplusIsBoundedAndGivesWay(t *testing.T) {
	p := newPeerWithRoom()
	p.publishRange(1, 2000)
	h := p.getHistory(1)
	if count, maxCount := len(h.versions), int(testRetention/time.Second)+3; count > maxCount {
		t.Errorf("a feed that keeps changing has %d versions, expected at most %d", count, maxCount)
	}
	for p.size <= maxSurplusBytes {
		p.Open(2, &record.Descriptor{}).addCurrent(largeRecord, p.now)
	}
	p.requireContentsAfter(t, testRetention, "1999,2000")
}

func TestVersionWithALaterPublishTimeLeavesNoSurplus(t *testing.T) {
	p := newPeerWithRoom()
	p.publish(newSignedRecord(1, 1000, "1"), newSignedRecord(2, 2000, "2"), newSignedRecord(3, 3000, "3"))
	p.requireContentsAfter(t, testRetention, "3")
}

// Replicas supply 20 versions of each of some other numberings. Each holder has only what the one before offers after the retention.
func TestLaterHoldersKeepTheLatestVersionBeforeOtherNumberings(t *testing.T) {
	type numbering struct{ epoch, first uint64 }
	for name, numberings := range map[string][]numbering{
		"higher":               {{0, 1}, {0, 5000}},
		"new epoch":            {{0, 1000}, {1, 1}},
		"two higher":           {{0, 1}, {0, 100}, {0, 5000}},
		"two epochs":           {{0, 1000}, {1, 500}, {2, 1}},
		"higher, after a jump": {{0, 1}, {0, 9000}, {0, 9100}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPeerWithRoom()
			var lastRecords []*record.Record
			for _, n := range numberings {
				for version := n.first; version < n.first+20; version++ {
					p.publish(newUnsignedRecord(n.epoch, version, fmt.Sprint(version)))
				}
				lastRecords = append(lastRecords, p.getHistory(1).GetLatest())
			}
			for range 3 {
				for _, expected := range lastRecords {
					p.requireContent(t, expected)
				}
				inventory, _ := p.getHistory(1).BuildInventory(p.now, 0)
				if maxCount := surplusPublicationCount + len(numberings) - 1; len(inventory.Added) > maxCount {
					t.Fatalf("the inventory offers %d versions, expected at most %d", len(inventory.Added), maxCount)
				}
				receiver := newPeerWithRoom()
				receiver.now = p.now
				for _, id := range inventory.Added {
					v := p.getHistory(1).Get(id)
					receiver.getHistory(1).Add(v.Record, v.Times, p.now)
				}
				p = receiver
			}
		})
	}
}
