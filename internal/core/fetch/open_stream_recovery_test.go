package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// The provider refuses new requests, while a connection that was open before goes on delivering.
func TestOpenStreamIsNoRecoveryOfItsProvider(t *testing.T) {
	t.Parallel()
	m := startStreamMesh(t, 0, 8, coretest.StreamSource{Period: 500 * time.Millisecond, Stream: record.StreamFixed})
	polled, streamed := coretest.NewDescriptor("eth"), m.Describe(m.names[0])
	polled.Provider = streamed.Provider
	m.SubscribeAll(polled)
	m.Run(20 * time.Second)
	failureCount := 0
	m.Respond = func(*core.Descriptor) driver.FetchResult {
		failureCount++
		return driver.FetchResult{Outcome: driver.OutcomeFailed}
	}
	if m.Run(5 * time.Second); failureCount > 2 {
		t.Errorf("%d requests failed in 5s, expected at most 2", failureCount)
	}
	m.Run(3 * time.Second)
	m.Respond = m.BuildResponse
	m.Run(12 * time.Second)
	m.RequireLive(m.Tabs, polled)
}
