package lease

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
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
	evidence  Evidence
	reference ReferenceClock
	watch     Watch
	known     *record.Record
}

// setReference gives the tab a sample at now, whose bounds are earliestError and latestError ahead of UTC.
func (tab *testTab) setReference(now wire.Time, earliestError, latestError time.Duration) {
	utc := time.UnixMilli(providerOrigin).Add(now - localOrigin)
	tab.reference.AddSample(now, utc.Add(earliestError), utc.Add(latestError))
}

func (tab *testTab) observe(contract *record.Contract, fetched *record.Record, o *Observation) record.Verdict {
	o.ReferenceOffset = tab.reference.EstimateOffset(o.ReceivedAt)
	verdict := tab.evidence.Observe(contract, tab.known, fetched, o)
	if verdict.IsAccepted() && (verdict != record.VerdictSame || fetched.AsOf >= tab.known.AsOf) {
		tab.known = fetched
		tab.watch.Observe(contract, fetched, tab.getClaim(), o.ReceivedAt)
	}
	return verdict
}

func (tab *testTab) getClaim() Claim {
	return Claim{tab.evidence.LeaseAt, tab.evidence.Basis, tab.evidence.CheckedAt}
}

// getLeaseTime returns the start of the known record's lease, which is long past without a record.
func (tab *testTab) getLeaseTime(contract *record.Contract, now wire.Time) wire.Time {
	if tab.known == nil {
		return now - unknownAge
	}
	return tab.watch.GetLeaseTime(contract, tab.known, tab.getClaim(), true, &tab.reference, now)
}

// caseTable is the format of the files that the TypeScript implementation runs too. Their description defines it.
type caseTable struct {
	Description       []string    `json:"description"`
	WallClockAtZeroMs int64       `json:"wallClockAtZeroMs"`
	ToleranceMs       int64       `json:"toleranceMs"`
	Cases             []leaseCase `json:"cases"`
}

type leaseCase struct {
	Name                string         `json:"name"`
	DeviceErrorMs       int64          `json:"deviceErrorMs,omitempty"`
	ReferenceEarliestMs int64          `json:"referenceEarliestMs,omitempty"`
	ReferenceLatestMs   int64          `json:"referenceLatestMs,omitempty"`
	HasNoReference      bool           `json:"hasNoReference,omitempty"`
	Contract            caseContract   `json:"contract"`
	Responses           []caseResponse `json:"responses"`
}

type caseContract struct {
	Timing               string `json:"timing"`
	PeriodMs             int64  `json:"periodMs,omitempty"`
	JitterMs             int64  `json:"jitterMs,omitempty"`
	MinIntervalMs        int64  `json:"minIntervalMs,omitempty"`
	MaxIntervalMs        int64  `json:"maxIntervalMs,omitempty"`
	MaxLagMs             *int64 `json:"maxLagMs,omitempty"`
	PublishDelayMs       int64  `json:"publishDelayMs,omitempty"`
	HasSlotTimes         bool   `json:"hasSlotTimes,omitempty"`
	BlockTimeMs          int64  `json:"blockTimeMs,omitempty"`
	IsUnversioned        bool   `json:"isUnversioned,omitempty"`
	HasReorgs            bool   `json:"hasReorgs,omitempty"`
	IsDelayed            bool   `json:"isDelayed,omitempty"`
	MaxVersionsPerSecond uint64 `json:"maxVersionsPerSecond,omitempty"`
}

type caseResponse struct {
	SentAtMs     int64       `json:"sentAtMs"`
	ReceivedAtMs int64       `json:"receivedAtMs"`
	Version      uint64      `json:"version,string"`
	Content      string      `json:"content"`
	PublishedAt  int64       `json:"publishedAt,omitempty"`
	AsOf         int64       `json:"asOf,omitempty"`
	NextAt       int64       `json:"nextAt,omitempty"`
	Date         int64       `json:"date,omitempty"`
	AgeBoundMs   int64       `json:"ageBoundMs,omitempty"`
	AgeSeconds   *int64      `json:"ageSeconds,omitempty"`
	Expected     caseOutcome `json:"expected"`
}

type caseOutcome struct {
	Verdict    string `json:"verdict"`
	Epoch      uint64 `json:"epoch"`
	LeaseEndMs *int64 `json:"leaseEndMs"`
}

var timingNames = []string{"none", "declared", "hint", "long_poll", "sampled"}

func (c *caseContract) build() *record.Contract {
	contract := &record.Contract{
		Timing: record.Timing(slices.Index(timingNames, c.Timing)),
		Period: toDuration(c.PeriodMs), Jitter: toDuration(c.JitterMs), MinInterval: toDuration(c.MinIntervalMs), MaxInterval: toDuration(c.MaxIntervalMs),
		PublishDelay: toDuration(c.PublishDelayMs), HasSlotTimes: c.HasSlotTimes, IsUnversioned: c.IsUnversioned, HasReorgs: c.HasReorgs, MaxVersionsPerSecond: c.MaxVersionsPerSecond,
	}
	if c.MaxLagMs != nil {
		contract.MaxLag, contract.HasMaxLag = toDuration(*c.MaxLagMs), true
	}
	return contract
}

// run returns the outcome of each response.
func (c *leaseCase) run() (outcomes []caseOutcome) {
	contract, tab := c.Contract.build(), testTab{}
	if !c.HasNoReference {
		tab.setReference(localOrigin, toDuration(c.ReferenceEarliestMs), toDuration(c.ReferenceLatestMs))
	}
	for _, r := range c.Responses {
		o := Observation{
			SentAt: localOrigin + toDuration(r.SentAtMs), ReceivedAt: localOrigin + toDuration(r.ReceivedAtMs),
			Date: r.Date, AgeBound: toDuration(r.AgeBoundMs), WallClock: providerOrigin + r.ReceivedAtMs + c.DeviceErrorMs, BlockTime: toDuration(c.Contract.BlockTimeMs), IsDelayed: c.Contract.IsDelayed,
		}
		if r.AgeSeconds != nil {
			o.Age, o.HasAge = time.Duration(*r.AgeSeconds)*time.Second, true
		}
		fetched := &record.Record{Version: r.Version, Hash: sha256.Sum256([]byte(r.Content)), PublishedAt: r.PublishedAt, AsOf: r.AsOf, NextAt: r.NextAt}
		outcome := caseOutcome{Verdict: tab.observe(contract, fetched, &o).String()}
		if tab.known != nil {
			outcome.Epoch = tab.known.Epoch
		}
		if end := tab.getLeaseTime(contract, o.ReceivedAt) + FreshnessBound; end > o.ReceivedAt {
			outcome.LeaseEndMs = new((end - localOrigin).Milliseconds())
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes
}

func (o caseOutcome) String() string {
	if o.LeaseEndMs == nil {
		return fmt.Sprintf("%s in epoch %d without a lease", o.Verdict, o.Epoch)
	}
	return fmt.Sprintf("%s in epoch %d with a lease until %d ms", o.Verdict, o.Epoch, *o.LeaseEndMs)
}

func (o caseOutcome) matches(expected caseOutcome, toleranceMs int64) bool {
	if o.LeaseEndMs == nil || expected.LeaseEndMs == nil {
		return o == expected
	}
	return o.Verdict == expected.Verdict && o.Epoch == expected.Epoch && max(*o.LeaseEndMs-*expected.LeaseEndMs, *expected.LeaseEndMs-*o.LeaseEndMs) <= toleranceMs
}

func TestSharedCases(t *testing.T) {
	text, err := os.ReadFile("../../../testdata/lease/cases.json")
	if err != nil {
		t.Fatal(err)
	}
	var table caseTable
	if err := json.Unmarshal(text, &table); err != nil || table.WallClockAtZeroMs != providerOrigin {
		t.Fatalf("got the error %v and wallClockAtZeroMs %d, expected none and %d", err, table.WallClockAtZeroMs, providerOrigin)
	}
	for _, test := range table.Cases {
		t.Run(test.Name, func(t *testing.T) {
			for index, outcome := range test.run() {
				if expected := test.Responses[index].Expected; !outcome.matches(expected, table.ToleranceMs) {
					t.Errorf("response %d is %v, expected %v", index, outcome, expected)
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
