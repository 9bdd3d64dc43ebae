package store

import (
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
			if idA.GetVersion() != a.Version || (idA == idB) != (order == 0) || (idA.CompareVersion(idB) != 0 && idA.Compare(idB) != order) {
				t.Errorf("ids %v and %v compare as %d, and their records as %d", idA, idB, idA.Compare(idB), order)
			}
		}
	}
}

func TestSignedRestartIsOrderedAndStoredByItsPublishTime(t *testing.T) {
	p := newTestPeer()
	records := []*record.Record{newSignedRecord(1, 1000, "old 1"), newSignedRecord(2, 2000, "old 2"), newSignedRecord(1, 3000, "new 1")}
	for _, added := range records {
		p.now += time.Second
		p.getHistory(1).addCurrent(added, p.now)
	}
	for _, expectedCount := range []int{3, 1} {
		p.flush()
		p.restart(time.Hour)
		h := p.getHistory(1)
		if len(p.disk) != expectedCount || h.GetLatest().Compare(records[2]) != 0 {
			t.Fatalf("storage has %d entries and the latest is %q, expected %d and %q", len(p.disk), h.GetLatest().Content, expectedCount, records[2].Content)
		}
		h.DropExpired(p.now + testRetention)
	}
}

func TestInventoryListsOnlyTheAdditionsSinceAnEarlierOne(t *testing.T) {
	h := New(Options{Retention: testRetention}).Open(1, &record.Descriptor{})
	h.addCurrent(newRecord(testID{Version: 5}, 0), time.Hour)
	h.addCurrent(newRecord(testID{Version: 7}, 0), time.Hour)
	first, _ := h.BuildInventory(time.Hour, 0)
	h.addCurrent(newRecord(testID{Version: 3}, 0), time.Hour)
	h.addCurrent(newRecord(testID{Version: 5, Revision: 1}, 0), time.Hour)
	second, _ := h.BuildInventory(time.Hour, first.Sequence)
	expected := []ID{testID{Version: 3}.toID(), testID{Version: 5, Revision: 1}.toID()}
	if len(first.Added) != 2 || !slices.Equal(second.Added, expected) || second.MinVersion != 3 || second.MaxVersion != 7 || second.Last != first.Last {
		t.Errorf("the inventories are %+v and %+v, expected the second to add %v to versions 3 to 7", first, second, expected)
	}
	if h.MarkSuperseded(time.Hour); h.GetExpiry(3) == wire.Never {
		t.Fatal("the last version does not expire")
	}
	if _, hasVersion := h.BuildInventory(2*time.Hour, 0); hasVersion {
		t.Error("an inventory lists expired versions")
	}
}

// Each file has the keys and values that its commit wrote for a signed feed after a restart of its numbering, and for one with an epoch.
func TestEntriesOfEarlierReleasesAreKeptUntilTheNextPublication(t *testing.T) {
	for commit, expected := range map[string]string{
		"002b095": "old 7,old 8,new 1 and format 1,format 2",
		"6a2397b": "old 7,old 8,new 1 and block 4,orphan 5,block 5",
	} {
		text, err := os.ReadFile("testdata/entries-" + commit + ".txt")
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
		requireContents := func(expected string) {
			t.Helper()
			p.now += testRetention
			p.getHistory(1).DropExpired(p.now)
			p.getHistory(2).DropExpired(p.now)
			p.flush()
			p.restart(time.Hour)
			actual := p.getHistory(1).listContents() + " and " + p.getHistory(2).listContents()
			if actual != expected || len(p.disk) != strings.Count(expected, ",")+2 {
				t.Fatalf("%s: %d entries restore %q, expected %q", commit, len(p.disk), actual, expected)
			}
		}
		p.restart(time.Hour)
		requireContents(expected)
		p.getHistory(1).addCurrent(newSignedRecord(2, 1_800_000_000_000, "new 2"), p.now)
		// Without publish times, the last entry expires once its successors have advanced for the retention.
		for index, content := range []string{"first", "previous", "last"} {
			p.getHistory(2).addCurrent(newUnsignedRecord(1, 1000+uint64(index), content), p.now)
			p.now += testRetention
		}
		requireContents("new 2 and previous,last")
	}
}

func TestEveryContentOfAVersionIsStoredInAnyOrderOfArrival(t *testing.T) {
	newFork := func(revision uint64, content string) *record.Record {
		return decodeWithContent(record.Record{Version: 1, Revision: revision, Signer: []byte{1}}, content)
	}
	first, second, returned := newFork(10, "a"), newFork(20, "b"), newFork(30, "a")
	for _, arrivals := range [][]*record.Record{{first, second, returned}, {returned, second, first}, {second, first, returned}} {
		p := newTestPeer()
		for _, added := range arrivals {
			p.getHistory(1).addCurrent(added, p.now)
			p.flush()
		}
		if latest := p.getHistory(1).GetLatest(); latest != returned {
			t.Errorf("the latest record has revision %d, expected 30", latest.Revision)
		}
		p.restart(time.Hour)
		p.getHistory(1).DropExpired(p.now + 100*testRetention)
		if records, isComplete := p.getHistory(1).ListRecords(1); len(records) != 2 || len(p.disk) != 2 || !isComplete {
			t.Errorf("%d entries restore %q, expected both contents", len(p.disk), p.getHistory(1).listContents())
		}
	}
}
