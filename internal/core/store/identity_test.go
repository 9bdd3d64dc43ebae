package store

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func decodeWithContent(source record.Record, content string) *record.Record {
	source.Hash, source.HasContent, source.Content = sha256.Sum256([]byte(content)), true, []byte(content)
	decoded, err := record.Decode(source.Encode())
	if err != nil {
		panic(err)
	}
	return decoded
}

func newSignedRecord(version uint64, publishedAt int64, content string) *record.Record {
	return decodeWithContent(record.Record{Version: version, PublishedAt: publishedAt, Signature: []byte{1}}, content)
}

func TestIDsFollowTheOrderAndTheContentOfRecords(t *testing.T) {
	var records []*record.Record
	for index := range uint64(16) {
		content := string(rune('a' + index&1))
		records = append(records, newSignedRecord(index>>1&1, int64(index>>2), content),
			decodeWithContent(record.Record{Epoch: index >> 3, Version: index >> 2 & 1, Revision: index >> 1 & 1}, content))
	}
	for _, a := range records {
		for _, b := range records {
			idA, idB, order := GetID(a), GetID(b), a.Compare(b)
			if idA.GetVersion() != a.Version || idA.Compare(idB) != cmp.Or(order, cmp.Compare(a.Revision, b.Revision)) {
				t.Errorf("ids %v and %v compare as %d, and their records as %d", idA, idB, idA.Compare(idB), order)
			}
			if expected := order == 0 && a.Revision >= b.Revision; idA.Covers(idB) != expected {
				t.Errorf("%v.Covers(%v) is %t, expected %t", idA, idB, !expected, expected)
			}
		}
	}
}

func TestSignedRestartIsOrderedAndStoredByItsPublishTime(t *testing.T) {
	p := newTestPeer()
	records := []*record.Record{newSignedRecord(1, 1000, "old 1"), newSignedRecord(2, 2000, "old 2"), newSignedRecord(1, 3000, "new 1")}
	for _, added := range records {
		p.now += time.Second
		p.getHistory(1).Add(added, p.now)
	}
	for _, expectedCount := range []int{3, 1} {
		p.flush()
		p.restart(time.Hour)
		h := p.getHistory(1)
		if len(p.disk) != expectedCount || h.GetLatest().Compare(records[2]) != 0 || h.Find(1).Compare(records[2]) != 0 {
			t.Fatalf("storage has %d entries and the latest is %q, expected %d and %q", len(p.disk), h.GetLatest().Content, expectedCount, records[2].Content)
		}
		h.DropExpired(p.now + testRetention)
	}
}

func TestInventoryListsOnlyTheAdditionsSinceAnEarlierOne(t *testing.T) {
	h := New(Options{Retention: testRetention}).Open(1, nil)
	h.Add(newRecord(testID{Version: 5}, 0), time.Hour)
	h.Add(newRecord(testID{Version: 7}, 0), time.Hour)
	first, _ := h.BuildInventory(time.Hour, 0)
	h.Add(newRecord(testID{Version: 3}, 0), time.Hour)
	h.Add(newRecord(testID{Version: 5, Revision: 1}, 0), time.Hour)
	second, _ := h.BuildInventory(time.Hour, first.Sequence)
	expected := []ID{testID{Version: 3}.toID(), testID{Version: 5, Revision: 1}.toID()}
	if len(first.Added) != 2 || !slices.Equal(second.Added, expected) || second.MinVersion != 3 || second.MaxVersion != 7 || second.Last != first.Last {
		t.Errorf("the inventories are %+v and %+v, expected the second to add %v to versions 3 to 7", first, second, expected)
	}
	if h.MarkSuperseded(time.Hour); h.GetExpiry(2) == wire.Never {
		t.Fatal("the last version does not expire")
	}
	if _, hasVersion := h.BuildInventory(2*time.Hour, 0); hasVersion {
		t.Error("an inventory lists expired versions")
	}
}

// The file has the keys and values that commit 002b095 wrote for a signed feed after a restart of its numbering, and for one with an epoch.
func TestEntriesOfAnEarlierReleaseAreRestoredAndExpire(t *testing.T) {
	text, err := os.ReadFile("testdata/entries-002b095.txt")
	if err != nil {
		t.Fatal(err)
	}
	p := newTestPeer()
	for line := range strings.Lines(string(text)) {
		var key, value []byte
		if _, err := fmt.Sscanf(line, "%x %x", &key, &value); err != nil {
			t.Fatal(err)
		}
		p.disk[Key(key)] = value
	}
	// The records of feed 2 have no times, so only a dated one shows that neither is the latest.
	dated := decodeWithContent(record.Record{Epoch: 1, Version: 6, Revision: record.MinTimedRevision, Signer: []byte{1}}, "dated")
	for index, expected := range []string{"old 7,old 8,new 1,format 1,format 2", "new 1,format 1,format 2", "new 1,dated"} {
		p.restart(time.Hour)
		var contents []string
		for _, h := range []*History{p.getHistory(1), p.getHistory(2)} {
			for _, v := range h.Versions() {
				contents = append(contents, string(v.Record.Content))
			}
			if h.Feed() == 2 && index > 0 {
				h.Add(dated, p.now)
			}
			h.DropExpired(p.now + testRetention)
		}
		if restored := strings.Join(contents, ","); restored != expected || len(p.disk) != len(contents) {
			t.Fatalf("%d entries restore %q, expected %q", len(p.disk), restored, expected)
		}
		p.flush()
	}
}

func TestContentThatWasServedLastIsKeptInAnyOrderOfArrival(t *testing.T) {
	newFork := func(revision uint64, publishedAt int64, content string) *record.Record {
		return decodeWithContent(record.Record{Version: 1, Revision: revision, PublishedAt: publishedAt, Signer: []byte{1}}, content)
	}
	// The second pair has a withdrawn content that a lagging replica served to a later request.
	for _, pair := range [][2]*record.Record{{newFork(10, 0, "a"), newFork(20, 0, "b")}, {newFork(30, 5, "a"), newFork(20, 6, "b")}} {
		expected, other := pair[1], pair[0]
		if other.IsServedAfter(expected) {
			expected, other = other, expected
		}
		for _, arrivals := range [][2]*record.Record{{expected, other}, {other, expected}} {
			p := newTestPeer()
			h := p.getHistory(1)
			if h.Add(arrivals[0], p.now); h.Get(GetID(arrivals[1])) != nil {
				t.Errorf("a history with %q claims to have or to replace %q before it has seen it", arrivals[0].Content, arrivals[1].Content)
			}
			p.flush()
			if h.Add(arrivals[1], p.now); h.Get(GetID(other)).Record != expected || h.Get(GetID(expected)).Record != expected {
				t.Errorf("%q is not kept after %q and %q arrived", expected.Content, arrivals[0].Content, arrivals[1].Content)
			}
			p.flush()
			if p.restart(time.Hour); len(p.disk) != 1 || p.getHistory(1).Find(1).Hash != expected.Hash {
				t.Errorf("storage has %d entries, expected only %q", len(p.disk), expected.Content)
			}
		}
	}
}
