package fetch_test

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"path"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// ledgerFixture is what four peers of release 0.3.0 had stored 80 s after their feed had stopped.
type ledgerFixture struct {
	NowMs, StoppedAtMs int64
	// RequestTimesMs are those of the last version.
	RequestTimesMs []int64
	// Disks map keys to values, both in hexadecimal.
	Disks []map[string]string
}

func TestLedgersOfRelease030KeepTheirCounts(t *testing.T) {
	encoded, err := os.ReadFile("testdata/ledgers-0.3.0.json")
	var fixtures map[string]ledgerFixture
	if err != nil || json.Unmarshal(encoded, &fixtures) != nil {
		t.Fatalf("the fixtures cannot be read: %v", err)
	}
	runCountedCases(t, func(t *testing.T, newSource func(*coretest.Network) *coretest.StoppableSource) {
		fixture, n := fixtures[path.Base(t.Name())], coretest.NewNetwork(t, 0)
		s, disks := newSource(n), coretest.NewDisks(len(fixture.Disks))
		n.Run(time.Duration(fixture.NowMs)*time.Millisecond - n.Now)
		s.StoppedAt = time.Duration(fixture.StoppedAtMs) * time.Millisecond
		version := s.GetVersion()
		for _, at := range fixture.RequestTimesMs {
			s.RequestTimes[version] = append(s.RequestTimes[version], time.Duration(at)*time.Millisecond)
		}
		for index, entries := range fixture.Disks {
			for encodedKey, encodedValue := range entries {
				key, _ := hex.DecodeString(encodedKey)
				disks[index].Entries[store.Key(key)], _ = hex.DecodeString(encodedValue)
			}
		}
		n.RestartAll(disks, s.Descriptor)
		n.Run(11 * time.Minute)
		checkVersionLimit(s, t)
		checkRequestGaps(s, t, s.StoppedAt)
	})
}
