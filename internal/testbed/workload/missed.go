package workload

import (
	"math"
	"math/bits"
	"time"
)

// feistelRoundCount is enough rounds for neighboring indexes to get unrelated images.
const feistelRoundCount = 6

// IsPeriodMissed reports whether the period of feed that starts at dueAt has no version. That is
// true for exactly the group's MissedFraction, rounded, of the periods that start in the measured time.
func (w *Workload) IsPeriodMissed(feed *Feed, dueAt time.Duration) bool {
	if feed.Group.MissedFraction == 0 || dueAt < w.MeasureStart || dueAt >= w.MeasureEnd {
		return false
	}
	index := uint64((dueAt - w.MeasureStart) / feed.Period)
	count := index + 1 + uint64((w.MeasureEnd-1-dueAt)/feed.Period)
	key := w.ComputeHash("missed by feed", uint64(feed.Index), 0)
	if feed.Group.IsAligned {
		key = w.ComputeHash("missed by group", uint64(feed.GroupIndex), 0)
	}
	return float64(permuteIndex(key, index, count)) < math.Round(feed.Group.MissedFraction*float64(count))
}

// permuteIndex returns the image of index in the permutation of [0, count) that key selects.
// It is a Feistel network with cycle walking, so it needs no memory for a run of any length.
func permuteIndex(key, index, count uint64) uint64 {
	halfBitCount := (bits.Len64(count) + 1) / 2
	mask := uint64(1)<<halfBitCount - 1
	for {
		left, right := index>>halfBitCount, index&mask
		for round := range uint64(feistelRoundCount) {
			left, right = right, left^mixBits(mixBits(key+round)^right)&mask
		}
		if index = left<<halfBitCount | right; index < count {
			return index
		}
	}
}
