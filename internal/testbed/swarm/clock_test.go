package swarm

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

func TestClockIgnoresAQueueAndFollowsAStep(t *testing.T) {
	var c clock
	var now time.Duration
	for _, phase := range []struct{ offset, requestDelay time.Duration }{
		{time.Second, time.Millisecond}, {time.Second, 10 * time.Second}, {3 * time.Second, 100 * time.Millisecond},
	} {
		for range 240 {
			now += clockSampleInterval
			c.addSample(now-phase.requestDelay-time.Millisecond, now, now-time.Millisecond+phase.offset)
		}
		if offset := time.Duration(c.offset.Load()); (offset - phase.offset).Abs() > 50*time.Millisecond {
			t.Errorf("with requests delayed by %v the offset is %v, expected %v", phase.requestDelay, offset, phase.offset)
		}
	}
}

func TestReportedOutageEndsAfterTheClockStepsBack(t *testing.T) {
	h := &host{}
	h.clock.setEpoch(time.Now())
	exchange := &transport{host: h, remotes: make([]remoteHost, 2)}
	before, after := checkpoint{Time: 2 * outageThreshold}, checkpoint{}
	exchange.collectStatistics(&before)
	exchange.countDatagram(1, 1)
	exchange.collectStatistics(&after)
	if len(before.Outages) != 1 || len(after.Outages) != 1 || after.Outages[0].Until == workload.Never {
		t.Errorf("got outages %v and then %v, expected one that starts and then ends", before.Outages, after.Outages)
	}
}

func TestClockUsesTheFastestExchange(t *testing.T) {
	var c clock
	c.setEpoch(time.Now())
	for _, roundTrip := range []time.Duration{time.Hour, time.Minute, 2 * time.Hour} {
		// The remote clock is 3 hours ahead, and the reply takes the whole round trip.
		sentAt := c.getLocalTime() - roundTrip
		c.addSample(sentAt, c.getLocalTime(), sentAt+3*time.Hour)
	}
	if offset := (c.getTime() - c.getLocalTime()).Round(30 * time.Second); offset != 3*time.Hour-30*time.Second || !c.isSynchronized.Load() {
		t.Errorf("got offset %v, expected 3h less half of the fastest round trip", offset)
	}
}
