package lease

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// A relay requests a stalled provider every 2 s, and claims for each signed result that its lease never ends.
func TestLaterObservationsOfOneContentExtendALeaseOnlyUntilItIsDue(t *testing.T) {
	for name, test := range map[string]struct {
		contract record.Contract
		// expected has the start of each lease in seconds.
		expected [5]time.Duration
	}{
		"period":           {record.Contract{Timing: record.TimingDeclared, Period: 6 * time.Second}, [...]time.Duration{0, 2, 4, 6, 6}},
		"longest interval": {record.Contract{MaxInterval: 5 * time.Second}, [...]time.Duration{0, 2, 4, 5, 5}},
		"samples": {
			record.Contract{Timing: record.TimingSampled, Period: 2 * time.Second, MaxInterval: 5 * time.Second, Proxied: record.ProxiedTerms{HasSampleVersions: true}},
			[...]time.Duration{0, 2, 4, 5, 5},
		},
	} {
		var tab testTab
		for index, expected := range test.expected {
			elapsed := 2 * time.Duration(index) * time.Second
			now, observedAt := localOrigin+elapsed, providerOrigin+elapsed.Milliseconds()
			signed, claim := &record.Record{Version: 1, Revision: uint64(observedAt), Signature: []byte{0}}, Claim{LeaseAt: now + time.Hour, CheckedAt: now}
			if test.contract.Proxied.HasSampleVersions {
				signed.Version, signed.PublishedAt = signed.Revision, observedAt
			}
			tab.setReference(now, 0, 0)
			tab.watch.Observe(&test.contract, signed, claim, now)
			if leaseAt := tab.watch.GetLeaseTime(&test.contract, signed, claim, false, &tab.reference, now) - localOrigin; (leaseAt - expected*time.Second).Abs() > 10*time.Millisecond {
				t.Errorf("%s: lease starts at %v after %v, expected %d s", name, leaseAt, elapsed, expected)
			}
		}
	}
}

func TestStalledSampleHasNoNewLeaseAfterARestart(t *testing.T) {
	contract := &record.Contract{Timing: record.TimingSampled, Period: 2 * time.Second, MaxInterval: 10 * time.Second, Proxied: record.ProxiedTerms{HasSampleVersions: true}}
	// The content is 25 s old by the proxy's lag, or by the tab's storage.
	for _, isStored := range []bool{false, true} {
		var tab testTab
		o := &Observation{SentAt: localOrigin, ReceivedAt: localOrigin, WallClock: providerOrigin, ProxyLag: 15 * time.Second}
		if tab.setReference(localOrigin, 0, 0); isStored {
			o.ProxyLag = 0
			tab.watch.Restore(buildSample(providerOrigin-25_000), localOrigin-25*time.Second, localOrigin)
		}
		tab.observe(contract, buildSample(providerOrigin), o)
		if leaseAt := tab.watch.GetLeaseTime(contract, tab.known, tab.getClaim(), false, &tab.reference, localOrigin) - localOrigin; leaseAt != -15*time.Second {
			t.Errorf("stored %t: lease starts at %v, expected -15s", isStored, leaseAt)
		}
	}
}

func buildSample(observedAt int64) *record.Record {
	return &record.Record{Version: uint64(observedAt), Revision: uint64(observedAt), PublishedAt: observedAt, Signature: []byte{0}}
}
