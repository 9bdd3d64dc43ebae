package lease

import (
	"crypto/sha256"
	"encoding/json"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// localOrigin keeps local times away from zero, as the Peer does.
const localOrigin = 10000 * time.Hour

// testTab fetches one feed for itself.
type testTab struct {
	evidence Evidence
	clock    Clock
	known    *record.Record
}

func (tab *testTab) observe(contract *record.Contract, fetched *record.Record, o *Observation) record.Verdict {
	verdict := tab.evidence.Observe(contract, &tab.clock, tab.known, fetched, o)
	if verdict.IsAccepted() && (verdict != record.VerdictSame || fetched.AsOf >= tab.known.AsOf) {
		tab.known = fetched
	}
	return verdict
}

type caseTable struct {
	WallClockAtZeroMs, ToleranceMs int64
	Cases                          []struct {
		Name          string
		DeviceErrorMs int64
		Contract      struct {
			Timing                                           string
			PeriodMs, JitterMs, MinIntervalMs, MaxIntervalMs int64
			MaxLagMs, BlockTimeMs                            int64
			IsUnversioned, HasReorgs, IsDelayed              bool
			MaxVersionsPerSecond                             uint64
		}
		Responses []struct {
			SentAtMs, ReceivedAtMs, PublishedAt, AsOf, NextAt, Date int64
			Version                                                 uint64 `json:",string"`
			Content                                                 string
			AgeSeconds                                              *int64
			Expected                                                struct {
				Verdict    string
				Epoch      uint64
				LeaseEndMs *int64
			}
		}
	}
}

func TestSharedCases(t *testing.T) {
	text, err := os.ReadFile("../../../testdata/lease-cases.json")
	if err != nil {
		t.Fatal(err)
	}
	var table caseTable
	if err := json.Unmarshal(text, &table); err != nil {
		t.Fatal(err)
	}
	for _, test := range table.Cases {
		t.Run(test.Name, func(t *testing.T) {
			c, tab := test.Contract, testTab{}
			contract := &record.Contract{
				Timing: record.Timing(slices.Index([]string{"none", "declared", "hint", "long_poll", "sampled"}, c.Timing)),
				Period: toDuration(c.PeriodMs), Jitter: toDuration(c.JitterMs), MinInterval: toDuration(c.MinIntervalMs), MaxInterval: toDuration(c.MaxIntervalMs),
				MaxLag: toDuration(c.MaxLagMs), HasMaxLag: c.MaxLagMs != 0, IsUnversioned: c.IsUnversioned, HasReorgs: c.HasReorgs, MaxVersionsPerSecond: c.MaxVersionsPerSecond,
			}
			for index, r := range test.Responses {
				o := Observation{
					SentAt: localOrigin + toDuration(r.SentAtMs), ReceivedAt: localOrigin + toDuration(r.ReceivedAtMs),
					Date: r.Date, WallClock: table.WallClockAtZeroMs + r.ReceivedAtMs + test.DeviceErrorMs, BlockTime: toDuration(c.BlockTimeMs), IsDelayed: c.IsDelayed,
				}
				if r.AgeSeconds != nil {
					o.Age, o.HasAge = time.Duration(*r.AgeSeconds)*time.Second, true
				}
				fetched := &record.Record{Version: r.Version, Hash: sha256.Sum256([]byte(r.Content)), PublishedAt: r.PublishedAt, AsOf: r.AsOf, NextAt: r.NextAt}
				if verdict := tab.observe(contract, fetched, &o); verdict.String() != r.Expected.Verdict {
					t.Fatalf("response %d has verdict %v, expected %s", index, verdict, r.Expected.Verdict)
				}
				if tab.known != nil && tab.known.Epoch != r.Expected.Epoch {
					t.Errorf("response %d gives epoch %d, expected %d", index, tab.known.Epoch, r.Expected.Epoch)
				}
				switch end, expected := tab.evidence.LeaseAt+FreshnessBound, r.Expected.LeaseEndMs; {
				case expected == nil && end > o.ReceivedAt:
					t.Errorf("response %d gives a lease until %v, expected none", index, end-localOrigin)
				case expected != nil && (end-localOrigin-toDuration(*expected)).Abs() > toDuration(table.ToleranceMs):
					t.Errorf("response %d gives a lease until %v, expected %v", index, end-localOrigin, toDuration(*expected))
				}
			}
		})
	}
}

// passEvidence restates e in a clock that is ahead by offset.
func passEvidence(t *testing.T, e *Evidence, now wire.Time, offset time.Duration) (passed Evidence) {
	t.Helper()
	var w wire.Writer
	e.Encode(&w, now)
	r := wire.Reader{Bytes: w.Bytes}
	if passed.Decode(&r, now+offset); r.HasFailed || len(r.Bytes) > 0 {
		t.Fatalf("cannot decode %+v", e)
	}
	return passed
}
