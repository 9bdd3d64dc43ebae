package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestLinkedMemberReplacesAReadyOneWithinAShortStep(t *testing.T) {
	t.Parallel()
	n, descriptor, _, members := startPopularFeed(t, 1)
	n.Run(descriptor.Contract.Period*3/4 - 3*coretest.Latency)
	members[0].IsStopped = true
	before := len(n.RequestTimes)
	delay := election.ComputeDirectStep(2*coretest.Latency) + 80*time.Millisecond
	n.Run(3*coretest.Latency + delay)
	if count := len(n.RequestTimes) - before; count != 1 {
		t.Errorf("%d requests were made until %v after the publication, expected 1", count, delay)
	}
}
