package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// claimed-share. A minority claims the whole share and saves a replacement, while the majority keeps enough of its own to have confirmed the first content.
func TestGetConfirmsNoReplacedContentJustAfterASplitInWhichBothSidesHadAShare(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		checkGetsAfterAClaim(t, seed)
	}
}

// checkGetsAfterAClaim splits off three routers, which alone reach the tracker and the provider, until they have saved a replacement.
func checkGetsAfterAClaim(t *testing.T, seed uint64) {
	r := &cutRun{savedNetwork: newSavedNetwork(t, seed, 16, false, 300), shape: "split"}
	version, closest := r.waitUntilSaved(), r.ListClosestTabs(r.id)
	majority, minority := closest[:13], closest[13:]
	r.ranked = r.disks
	coretest.CutFromTracker(majority, false)
	for _, tab := range majority {
		tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) { return result, time.Hour }
	}
	r.IsCut = func(from, to *coretest.Tab) bool {
		return slices.Contains(minority, from) != slices.Contains(minority, to)
	}
	r.Run(5 * time.Second)
	r.replaceVersion(version)
	r.Run(2 * time.Second)
	r.IsCut = nil
	for range 40 {
		r.startGet(majority[5], version)
		r.Run(250 * time.Millisecond)
	}
	r.Run(replication.GetTimeout)
}
