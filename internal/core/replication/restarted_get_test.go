package replication_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// No holder has the version, so every attempt fails. The caller is cut off from 2.5 to 6 s into the call.
func TestGetThatRestartsAfterACutResumesItsSearch(t *testing.T) {
	t.Parallel()
	const floodAttemptCount = 3
	n, descriptor := coretest.NewNetwork(t, 12), coretest.NewDescriptor("eth")
	n.Loss = 0
	caller := n.AddVisitor()
	caller.Call(func(now core.Time) { _, _ = caller.Peer.Get(now, descriptor, 1) })
	getAttemptCount := func() uint8 { return caller.Peer.Replication.Gets[0].AttemptCount }
	startedAt := n.Now
	n.Run(2500 * time.Millisecond)
	n.IsCut = func(from, to *coretest.Tab) bool { return from == caller || to == caller }
	n.RunUntil("the attempts are reset", func() bool { return getAttemptCount() == 0 })
	n.Run(max(startedAt+6*time.Second-n.Now, 0))
	n.IsCut = nil
	n.RunUntil("the attempts restart", func() bool { return getAttemptCount() > 0 })
	if n.Run(replication.GetRetryInterval / 2); getAttemptCount() < floodAttemptCount {
		t.Errorf("the call has made %d attempts at %v, expected at least %d", getAttemptCount(), n.Now-startedAt, floodAttemptCount)
	}
}
