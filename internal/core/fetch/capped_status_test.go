package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestLonePeerWhoseRestartsHaveUsedUpItsRequestsSaysWhyItHasNoValue(t *testing.T) {
	t.Parallel()
	n, disks := coretest.NewSeededNetwork(t, 1, 0), coretest.NewDisks(1)
	s := coretest.NewStoppableSource(n, countedContracts["declared"], 4*time.Second)
	s.StoppedAt = n.Now
	id, cappedCount := s.Descriptor.ComputeID("test"), 0
	options := coretest.BuildSubscribeOptions(s.Descriptor)
	for run := range 10 {
		requestCount := len(n.RequestTimes)
		crashAndRestart(n, disks, 0, s.Descriptor)
		disks[0].Tab.Subscribe(s.Descriptor, options)
		n.Run(15 * time.Second)
		value := disks[0].Tab.Values[id]
		if value.Record != nil {
			options.Restored = value.Record.Encoded
		}
		isCapped := value.Status == driver.StatusRequestCapped
		if hasRequested := len(n.RequestTimes) > requestCount; isCapped == hasRequested {
			t.Errorf("run %d: capped %v and requested %v, expected exactly one", run, isCapped, hasRequested)
		}
		if isCapped {
			cappedCount++
		}
	}
	if cappedCount == 0 {
		t.Error("no run was capped, expected the cost limit to stop one")
	}
}
