package lease

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestDelayedReplyWithoutTimesHeartbeatsOrMaxIntervalIsNotLive(t *testing.T) {
	// Version 3 arrives 8 s after it was generated, and version 4 has existed since 3 s.
	const supersededAt = localOrigin + 3*time.Second
	contract, tab := &record.Contract{Timing: record.TimingLongPoll}, testTab{}
	for index, reply := range []heldReply{{0, 50, 100, 0, 1}, {100, 1000, 1050, 0, 2}, {1100, 2000, 10_000, 0, 3}} {
		tab.observe(contract, &record.Record{Version: reply.version, Hash: sha256.Sum256([]byte{byte(index)})}, &Observation{
			SentAt: localOrigin + toDuration(reply.sentAt), ReceivedAt: localOrigin + toDuration(reply.receivedAt), WallClock: providerOrigin + reply.receivedAt, IsHeld: index > 0,
		})
	}
	if excess := tab.evidence.LeaseAt - supersededAt; excess > 0 {
		t.Errorf("the lease ends %v too late", excess)
	}
}
