package lease

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestHitInALaterSlotThanItsVersionGivesNoLeaseWhileLagIsKnown(t *testing.T) {
	const period, lastRegularVersion = 2 * time.Second, 8
	contract, tab := &record.Contract{Timing: record.TimingDeclared, Period: period}, testTab{}
	// Version v is published at v periods.
	observe := func(version uint64, sentAt time.Duration) {
		o := Observation{SentAt: localOrigin + sentAt, ReceivedAt: localOrigin + sentAt + 100*time.Millisecond, WallClock: providerOrigin + sentAt.Milliseconds(), IsShared: true}
		o.Replicas.AddLag(o.SentAt, o.SentAt)
		tab.observe(contract, &record.Record{Version: version, Hash: sha256.Sum256([]byte{byte(version)})}, &o)
	}
	for version := uint64(1); version <= lastRegularVersion; version++ {
		observe(version-1, time.Duration(version)*period-300*time.Millisecond)
		observe(version, time.Duration(version)*period+500*time.Millisecond)
	}
	if tab.evidence.LeaseAt < localOrigin+(lastRegularVersion-1)*period {
		t.Fatalf("the lease starts at %v before the replicas lag", tab.evidence.LeaseAt-localOrigin)
	}
	const supersededAt = (lastRegularVersion + 3) * period
	observe(lastRegularVersion+2, supersededAt+500*time.Millisecond)
	observe(lastRegularVersion+2, supersededAt+period)
	if excess := tab.evidence.LeaseAt - localOrigin - supersededAt; excess > 0 {
		t.Errorf("the lease is %v too long", excess)
	}
}
