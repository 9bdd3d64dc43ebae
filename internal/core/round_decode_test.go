package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A peer without a round takes the next one, and its ledger, unchecked.
func TestReceivedTimesCannotMakeAPeerForgetThatItHasARound(t *testing.T) {
	const stamp = driver.ClockBase + time.Hour
	var w wire.Writer
	new(observation).encode(&w, stamp)
	new(round).encode(&w, stamp)
	r := wire.Reader{Bytes: w.Bytes}
	o := decodeObservation(&r, stamp)
	var e electionState
	if e.decode(&r, stamp, 0); r.HasFailed || !e.hasRound() || o.servedAt == 0 {
		t.Errorf("got answeredAt %v and servedAt %v, expected that neither is zero; has failed: %t", e.answeredAt, o.servedAt, r.HasFailed)
	}
}
