package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A peer without a round takes the next one, and its ledger, unchecked.
func TestReceivedTimesCannotMakeAPeerForgetThatItHasARound(t *testing.T) {
	const stamp = driver.ClockBase + time.Hour
	var w wire.Writer
	new(fetch.Observation).Encode(&w, stamp)
	new(fetch.Round).Encode(&w, stamp)
	r := wire.Reader{Bytes: w.Bytes}
	o := fetch.DecodeObservation(&r, stamp)
	var e fetch.ElectionState
	if e.Decode(&r, stamp, 0); r.HasFailed || !e.HasRound() || o.ServedAt == 0 {
		t.Errorf("got answeredAt %v and servedAt %v, expected that neither is zero; has failed: %t", e.AnsweredAt, o.ServedAt, r.HasFailed)
	}
}
