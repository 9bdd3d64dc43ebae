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
	// After searchCount advertisements, a side of Min has been missed with a probability of 0.2%.
	searchCount = 48
	// Shares that add up to under minTotal rise in proportion.
	minTotal = 0.92
	// SmallShare is the share under which a side has a single request per version.
	SmallShare = 2 * Min
	// smallSidesTime is how long State.SmallSidesUntil lasts. Sides that merge wait about as long before their share rises.
	smallSidesTime = 12 * time.Second
)

// total adds up the partial shares that the tracker shows. Each side estimates its own from a few links, and the errors can have the same sign.
type total struct {
	startedAt wire.Time
	// small has the other components that have lately shown a share under SmallShare, and largeSeenAt when any showed more.
	small       []seenShare
	largeSeenAt wire.Time
	// others has the last advertisement of each other component since startedAt.
	others []Advertisement
	// sums are those of the last intervals, latest first.
	sums [totalCount]float64
	// searched has the highest share of each other component among the searchedCount advertisements since searchedAt.
	searched      []Advertisement
	searchedCount int
	searchedAt    wire.Time
}

type seenShare struct {
	Advertisement
	at wire.Time
}

// observeSides takes in another component's advertisement, and renews State.SmallSidesUntil once half of it has passed.
// The small sides must add up to over a half, because a component with more keeps paying without the tracker.
// size is as for Advertise.
func (a *Account) observeSides(now wire.Time, other Advertisement, size float64) {
	t, sum := &a.total, a.state.GetShare()
	if other.Share == 0 && now < a.state.SmallSidesUntil && 2*other.Size >= size {
		// A side whose estimate has fallen under Min since the sum was reached is still apart, so the rest is still no majority.
		other.Share = Min
	}
	t.small = slices.DeleteFunc(t.small, func(s seenShare) bool {
		return s.Component == other.Component || s.Component == a.state.Component || now-s.at > totalInterval
	})
	switch {
	case other.Share >= SmallShare || sum >= SmallShare:
		t.largeSeenAt = now
	case other.Share > 0 && float64(len(t.small))*Min < 2:
		t.small = append(t.small, seenShare{other, now})
	}
	for _, s := range t.small {
		sum += s.Share
	}
	if sum > 0.5 && (t.largeSeenAt == 0 || now-t.largeSeenAt > smallSidesTime) && a.state.SmallSidesUntil < now+smallSidesTime/2 {
		a.state.SmallSidesUntil = now + smallSidesTime
	}
}

// add leaves out a whole share, which is no estimate: considerYielding settles that conflict.
func (t *total) add(other Advertisement) {
	t.others = slices.DeleteFunc(t.others, func(d Advertisement) bool { return d.Component == other.Component })
	if other.Share > 0 && other.Share < 1 && float64(len(t.others))*Min < 2 {
		t.others = append(t.others, other)
	}
}

// addSearched takes in any advertisement, also one of this component.
func (t *total) addSearched(other Advertisement) {
	t.searchedCount++
	if index := slices.IndexFunc(t.searched, func(d Advertisement) bool { return d.Component == other.Component }); index >= 0 {
		t.searched[index].Share = max(t.searched[index].Share, other.Share)
	} else if other.Share > 0 && float64(len(t.searched))*Min < 2 {
		t.searched = append(t.searched, other)
	}
}

// raiseToTotal divides the unused part of the budget among the sides, as a claim gives it to a component that is alone.
// Estimates err low, and no claim cancels the losses during a split. If all sides are small, their anchors already use all of it.
func (a *Account) raiseToTotal(now wire.Time) (hasChanged bool) {
	t, sum := &a.total, a.state.GetShare()
	if t.searchedCount < searchCount || now-t.searchedAt < claimTime {
		return false
	}
	for _, other := range t.searched {
		if other.Component != a.state.Component {
			sum += other.Share
		}
	}
	isSearched := a.state.hasContender() && a.state.DrawnAt < t.searchedAt && !a.hasLossAfter(t.searchedAt) && a.state.SmallSidesUntil < t.searchedAt
	if t.searched, t.searchedCount, t.searchedAt = nil, 0, now; !isSearched || a.state.GetShare() == 0 || sum == a.state.GetShare() || sum >= minTotal {
		return false
	}
	a.addDeficits(Transfer{Deficit: math.Log(sum * totalMargin)})
	return true
}

// ReconcileTotal is called once a second. It divides the share by the sum of all shares if that stays over 1 or well under it, and reports whether it did.
func (a *Account) ReconcileTotal(now wire.Time) (hasChanged bool) {
	t, sum := &a.total, a.state.GetShare()
	if sum == 1 {
		a.state.WholeAt, t.searched, t.searchedCount, t.searchedAt = now, nil, 0, now
	}
	if a.raiseToTotal(now) {
		return true
	}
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
