package store

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const testWallClock, hourMilliseconds = 1_800_000_000_000, 3_600_000

func listVersionNumbers(h *History) (versions []uint64) {
	for _, v := range h.Versions() {
		versions = append(versions, v.Record.Version)
	}
	return versions
}

func TestLastVersionOfANumberingOutlastsTheRetentionUnlessTheWallClockConfirmsASuccessor(t *testing.T) {
	const past, future = testWallClock - hourMilliseconds, testWallClock + hourMilliseconds
	for name, test := range map[string]struct {
		contract record.Contract
		records  []record.Record
		expected []uint64
	}{
		"fast clock": {records: []record.Record{
			{Version: 515, Revision: past - 5000}, {Version: 520, Revision: past}, {Epoch: 1, Version: 600, Revision: future}, {Epoch: 1, Version: 605, Revision: future + 5000},
		}, expected: []uint64{520, 605}},
		"fast clock and a rollback": {records: []record.Record{{Version: 520}, {Version: 1010, Revision: future}}, expected: []uint64{520, 1010}},
		"confirmed successor": {records: []record.Record{
			{Version: 520, Revision: past}, {Epoch: 1, Version: 510, Revision: past + 1}, {Epoch: 2, Version: 5, Revision: testWallClock},
		}, expected: []uint64{5}},
		"consecutive versions": {records: []record.Record{{Version: 1, Revision: past}, {Version: 2, Revision: future}}, expected: []uint64{2}},
		"orphan": {
			record.Contract{HasReorgs: true}, []record.Record{{Version: 100, Revision: past}, {Epoch: 1, Version: 500, Revision: future}}, []uint64{500},
		},
		"unversioned": {
			record.Contract{IsUnversioned: true}, []record.Record{{Version: past - 5000}, {Version: past}, {Version: future}}, []uint64{past, future},
		},
	} {
		for seed := range uint64(50) {
			p := newTestPeer()
			h := p.Open(1, &record.Descriptor{Contract: test.contract})
			h.SetOpenWallClock(testWallClock)
			for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(test.records)) {
				added := test.records[index]
				added.Signer = []byte{1}
				h.Add(decodeWithContent(added, string(rune('a'+index))), p.now)
			}
			h.DropExpired(p.now + testRetention)
			if versions := listVersionNumbers(h); !slices.Equal(versions, test.expected) {
				t.Fatalf("%s, seed %d: versions %v remain, expected %v", name, seed, versions, test.expected)
			}
		}
	}
}

func TestOutrankedCandidatesAreBounded(t *testing.T) {
	p := newTestPeer()
	h := p.getHistory(1)
	h.SetOpenWallClock(testWallClock + hourMilliseconds)
	for index := range int64(50) {
		h.Add(newSignedRecord(uint64(100-index), testWallClock+index, "a"), p.now)
	}
	for _, step := range []struct{ retentionCount, expectedCount int }{{0, 50}, {1, maxOutrankedCandidates + 1}, {5, maxOutrankedCandidates + 1}} {
		if h.DropExpired(p.now + time.Duration(step.retentionCount)*testRetention); len(h.Versions()) != step.expectedCount {
			t.Errorf("%d versions remain after %d retentions, expected %d", len(h.Versions()), step.retentionCount, step.expectedCount)
		}
	}
}
