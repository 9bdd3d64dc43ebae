package lease

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestFirstFinalizedBlockWithALongestIntervalIsLive(t *testing.T) {
	knownbug.ExpectFailure(t, "calls-1", "has no lease", func(t *testing.T) {
		const wallClock = 1_800_000_000_000
		contract, tab := &record.Contract{Timing: record.TimingSampled, Period: 2 * time.Second, MaxInterval: 500 * time.Second}, testTab{}
		o := Observation{SentAt: localOrigin, ReceivedAt: localOrigin + 100*time.Millisecond, Date: wallClock, WallClock: wallClock, IsDelayed: true}
		if tab.observe(contract, &record.Record{Version: 1, PublishedAt: wallClock - 780_000}, &o); tab.evidence.LeaseAt+FreshnessBound <= o.ReceivedAt {
			t.Error("the first response has no lease")
		}
	})
}
