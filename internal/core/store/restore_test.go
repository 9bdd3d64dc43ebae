package store

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// writeSharedDisk returns a restarted peer on the storage of two peers, each of which write has filled.
func writeSharedDisk(write func(p *testPeer, peerIndex uint64)) *testPeer {
	shared := newTestPeer()
	for peerIndex := range uint64(2) {
		p := newTestPeer()
		p.run = 100 + peerIndex
		write(p, peerIndex)
		p.flush()
		maps.Copy(shared.disk, p.disk)
	}
	shared.restart(time.Hour)
	return shared
}

func TestRestoreBeyondMaxBytesDeletesNothing(t *testing.T) {
	const versionCount = 200
	p := writeSharedDisk(func(p *testPeer, peerIndex uint64) {
		p.getHistory(wire.FeedID(10+peerIndex)).addCurrent(smallRecord, p.now)
		p.now += testRetention
		for version := range uint64(versionCount) {
			p.getHistory(wire.FeedID(peerIndex)).addCurrent(newRecord(testID{Version: version}, record.MaxContentBytes-100), p.now)
		}
	})
	if offerVersion(p.getHistory(2), smallRecord, 1, p.now, p.now) {
		t.Errorf("a store with %d bytes took a version, expected that up to %d", p.size, MaxBytes)
	}
	if p.flush(); len(p.disk) != 2*(versionCount+1) || len(p.getHistory(0).versions) != versionCount || p.getHistory(10).GetLatest() == nil {
		t.Errorf("storage has %d entries and a feed %d versions, expected %d, %d and the idle feeds", len(p.disk), len(p.getHistory(0).versions), 2*(versionCount+1), versionCount)
	}
	if err := p.CheckInvariants(); err != nil {
		t.Error(err)
	}
	if p.now += testRetention; !offerVersion(p.getHistory(2), smallRecord, 2, p.now, p.now) || p.size > MaxBytes {
		t.Errorf("after the retention the store has %d bytes, expected at most %d and room for a version", p.size, MaxBytes)
	}
}

func TestRestoreBeyondMaxVersionCountDeletesNothing(t *testing.T) {
	const versionCount = MaxVersionCount/2 + 10
	p := writeSharedDisk(func(p *testPeer, peerIndex uint64) {
		for version := range uint64(versionCount) {
			p.getHistory(1).addCurrent(newRecord(testID{Version: peerIndex*versionCount + version}, 0), p.now)
		}
	})
	if p.flush(); len(p.disk) != 2*versionCount || len(p.getHistory(1).versions) != 2*versionCount {
		t.Errorf("storage has %d entries and the feed %d versions, expected %d", len(p.disk), len(p.getHistory(1).versions), 2*versionCount)
	}
	inventory, _ := p.getHistory(1).BuildInventory(p.now, 0)
	var w wire.Writer
	inventory.Encode(&w, p.now)
	r := wire.Reader{Bytes: w.Bytes}
	if decoded := DecodeInventory(&r, p.now); r.HasFailed || decoded.MinVersion != 0 || decoded.MaxVersion != 2*versionCount-1 {
		t.Errorf("the inventory has versions %d to %d and HasFailed is %t, expected all and false", decoded.MinVersion, decoded.MaxVersion, r.HasFailed)
	}
}

func TestUnreadableEntryIsDeletedOnlyIfItsFormatIsKnown(t *testing.T) {
	p, damagedRecord := newTestPeer(), newRecord(testID{Version: 2}, 0)
	p.getHistory(1).addCurrent(newRecord(testID{Version: 1}, 0), p.now)
	p.getHistory(1).addCurrent(damagedRecord, p.now)
	p.flush()
	key := buildKey(1, GetID(damagedRecord))
	value := p.disk[key]
	for index := range value {
		flipped := slices.Clone(value)
		flipped[index] ^= 1
		for _, damaged := range [][]byte{flipped, value[:index]} {
			p.disk[key] = damaged
			p.restart(time.Hour)
			p.DeleteDamagedEntries(p.now + damagedDeleteDelay)
			p.flush()
			if ids := p.getHistory(1).ListDurable(MaxVersionCount); !slices.Equal(ids, []ID{testID{Version: 1}.toID()}) {
				t.Fatalf("with damage at byte %d, versions %v are restored, expected only version 1", index, ids)
			}
			_, isKept := p.disk[key]
			if isInHeader := index < len(value)-len(damagedRecord.Content)-2; isInHeader && !isKept {
				t.Fatalf("an entry that differs at byte %d of its header is deleted", index)
			} else if index >= len(value)-len(damagedRecord.Content) && bytes.Equal(damaged, flipped) && isKept {
				t.Fatalf("an entry with damage at byte %d of its content is kept", index)
			}
		}
	}
}

func TestDamagedEntryDoesNotDeleteItsIntactCopy(t *testing.T) {
	for _, damagedIndex := range []int{0, 1} {
		p := newTestPeer()
		p.getHistory(1).addCurrent(smallRecord, p.now)
		intact := p.StartWrite(p.now).Puts[0]
		copies := []Entry{intact, intact}
		copies[damagedIndex].Value = append(slices.Clone(intact.Value[:len(intact.Value)-1]), ^intact.Value[len(intact.Value)-1])
		p.restart(time.Hour)
		for _, entry := range copies {
			p.Restore(p.now, []Entry{entry}, func(feed wire.FeedID, _ []byte) *History { return p.getHistory(feed) })
		}
		if p.DeleteDamagedEntries(p.now + damagedDeleteDelay); p.GetWriteTime() != wire.Never || p.getHistory(1).GetLatest() == nil {
			t.Errorf("with damage in copy %d the store has a write or lacks the version, expected the version and no delete", damagedIndex)
		}
	}
}

func TestEntryOfAFeedThatThePeerDoesNotOpenIsKept(t *testing.T) {
	p := newTestPeer()
	p.getHistory(1).addCurrent(smallRecord, p.now)
	entries := p.StartWrite(p.now).Puts
	s := New(Options{Retention: testRetention, HasStorage: true})
	if s.Restore(time.Hour, entries, func(wire.FeedID, []byte) *History { return nil }); s.GetWriteTime() != wire.Never {
		t.Error("the store has a write, expected no delete")
	}
}

func TestFailedDeleteIsRepeated(t *testing.T) {
	p := newTestPeer()
	h := p.getHistory(1)
	h.addCurrent(newTimedRecord(testID{Version: 1}), p.now)
	h.addCurrent(newTimedRecord(testID{Version: 2}), p.now)
	p.flush()
	p.now += testRetention
	h.DropExpired(p.now)
	p.StartWrite(p.now)
	p.FinishWrite(p.now, false)
	if p.flush(); len(p.disk) != 1 {
		t.Errorf("storage has %d entries after it has recovered, expected 1", len(p.disk))
	}
}
