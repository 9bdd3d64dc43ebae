package share

import (
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// totalInterval exceeds the time between two announces of a component that lacks the whole share.
	totalInterval = 3 * time.Second
	// totalCount sums in a row must be over 1. One can count a component under two ids, or precede the averaging of a loss.
	totalCount = 3
	// totalMargin is taken in addition to the excess, so that routers that correct their levels in turn get under 1.
	totalMargin = 1.04
)

// total adds up the partial shares that the tracker shows. Each side estimates its own from a few links, and the errors can have the same sign.
type total struct {
	startedAt wire.Time
	// others has the last advertisement of each other component since startedAt.
	others []Advertisement
	// sums are those of the last intervals, latest first.
	sums [totalCount]float64
}

// add leaves out a whole share, which is no estimate: considerYielding settles that conflict.
func (t *total) add(other Advertisement) {
	t.others = slices.DeleteFunc(t.others, func(d Advertisement) bool { return d.Component == other.Component })
	if other.Share > 0 && other.Share < 1 && float64(len(t.others))*Min < 2 {
		t.others = append(t.others, other)
	}
}

// ReconcileTotal is called once a second. It divides the share by the sum of all shares if that stays over 1, and reports whether it did.
func (a *Account) ReconcileTotal(now wire.Time) (hasChanged bool) {
	t, sum := &a.total, a.state.GetShare()
	if now-t.startedAt < totalInterval {
		return false
	}
	if sum > 0 && sum < 1 {
		for _, other := range t.others {
			if other.Component != a.state.Component {
				// The encoding has rounded it down.
				sum += other.Share + shareUnit/2
			}
		}
	}
	copy(t.sums[1:], t.sums[:])
	t.sums[0], t.others, t.startedAt = sum, nil, now
	// The tolerance is the rounding of two other shares on the wire.
	if lowest := slices.Min(t.sums[:]); lowest > 1+shareUnit {
		a.addDeficits(Transfer{Deficit: math.Log(lowest * totalMargin)})
		return true
	}
	return false
}
