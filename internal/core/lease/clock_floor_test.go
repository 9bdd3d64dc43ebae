package lease

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestFetcherThatIsNewSinceTheLagBeganGivesNoLease(t *testing.T) {
	const lag, period = 10 * time.Second, 2 * time.Second
	contract, tab := &record.Contract{Timing: record.TimingSampled, Period: period, IsUnversioned: true}, testTab{}
	for index := range 30 {
		elapsed := time.Duration(index) * period
		fetched := &record.Record{Hash: sha256.Sum256([]byte{byte(index)}), AsOf: providerOrigin + elapsed.Milliseconds()}
		if index >= 5 {
			fetched.AsOf -= lag.Milliseconds()
		}
		if index >= 15 {
			tab.clock, tab.evidence = Clock{}, passEvidence(t, &tab.evidence, localOrigin+elapsed, 0)
		}
		o := Observation{SentAt: localOrigin + elapsed, ReceivedAt: localOrigin + elapsed + 100*time.Millisecond, WallClock: providerOrigin + (elapsed - lag).Milliseconds()}
		if tab.observe(contract, fetched, &o); index >= 10 && tab.evidence.LeaseAt > o.SentAt-lag {
			t.Fatalf("the lease of response %d is %v too long", index, tab.evidence.LeaseAt-o.SentAt+lag)
		}
	}
}
