package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestOnlyCandidatesForTheLatestOutlastTheRetentionInAnyOrderOfArrival(t *testing.T) {
	const openWallClock = 2 * record.MinTimedRevision
	for name, test := range map[string]struct {
		records  []record.Record
		expected []uint64
	}{
		"publish times of two meshes": {[]record.Record{
			{Version: 510, PublishedAt: 3}, {Version: 520, PublishedAt: 4}, {Epoch: 1, Version: 500, PublishedAt: 1}, {Epoch: 1, Version: 505, PublishedAt: 2},
		}, []uint64{520, 505}},
		"publish times of one mesh": {[]record.Record{{Version: 510, PublishedAt: 1}, {Version: 520, PublishedAt: 2}, {Epoch: 1, Version: 5, PublishedAt: 3}}, []uint64{5}},
		"no times":                  {[]record.Record{{Version: 519}, {Version: 520}, {Version: 1009}, {Version: 1010}, {Epoch: 1, Version: 5}}, []uint64{520, 1010, 5}},
		"no times and a later request": {[]record.Record{
			{Version: 520}, {Version: 1010}, {Epoch: 1, Version: 5}, {Epoch: 1, Version: 9, Revision: openWallClock},
		}, []uint64{9}},
		"replaced orphans": {[]record.Record{
			{Version: 100}, {Version: 101}, {Epoch: 1, Version: 99}, {Epoch: 1, Version: 100}, {Epoch: 1, Version: 101}, {Epoch: 1, Version: 102},
		}, []uint64{102}},
		"replaced candidate": {[]record.Record{{Version: 100}, {Version: 100, Revision: 1}, {Version: 101, Revision: 1}}, []uint64{101}},
	} {
		for seed := range uint64(50) {
			p := newTestPeer()
			h := p.getHistory(1)
			h.SetOpenWallClock(openWallClock)
			for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(test.records)) {
				added := test.records[index]
				added.Signer = []byte{1}
				h.Add(decodeWithContent(added, string(rune('a'+index))), p.now)
			}
			h.DropExpired(p.now + testRetention)
			var versions []uint64
			for _, v := range h.Versions() {
				versions = append(versions, v.Record.Version)
			}
			if !slices.Equal(versions, test.expected) {
				t.Fatalf("%s, seed %d: versions %v remain, expected %v", name, seed, versions, test.expected)
			}
			if h.Close(); len(h.candidates) != 0 {
				t.Fatalf("%s, seed %d: a closed history has %d candidates", name, seed, len(h.candidates))
			}
		}
	}
}
