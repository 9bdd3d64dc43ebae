package schedule

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// costWindow is the length of the sliding window of the cost promise.
	costWindow   = 10 * time.Minute
	bucketLength = time.Minute
	bucketCount  = int(costWindow/bucketLength) + 1
	// maxBucketCost bounds a bucket, so that sums of decoded ones cannot overflow.
	maxBucketCost = 1 << 24
)

// cost is an amount in hundredths of a request.
type cost int32

const requestCost cost = 100

// window is a balance, income minus spending, over the last costWindow. Only the
// start of its newest bucket is a time, so clock conversions never change an amount.
type window struct {
	newestAt wire.Time
	// buckets[0] is the newest. Those from usedCount on precede the feed's start.
	buckets   [bucketCount]cost
	usedCount int
}

// advance makes the newest bucket the one that contains now, unless now precedes it.
func (w *window) advance(now wire.Time) {
	if w.usedCount == 0 {
		w.newestAt, w.usedCount = now, 1
	}
	if shift := (now - w.newestAt) / bucketLength; shift > 0 {
		w.newestAt += shift * bucketLength
		count := int(min(shift, wire.Time(bucketCount)))
		copy(w.buckets[count:], w.buckets[:])
		clear(w.buckets[:count])
		w.usedCount = min(w.usedCount+count, bucketCount)
	}
}

func (w *window) add(at wire.Time, amount cost) {
	w.advance(at)
	if age := (w.newestAt - at + bucketLength - 1) / bucketLength; age < wire.Time(bucketCount) {
		index := min(int(age), w.usedCount-1)
		w.buckets[index] = min(max(w.buckets[index]+amount, -maxBucketCost), maxBucketCost)
	}
}

// getBalance returns the balance at now. Each bucket before the feed's start counts as initial.
func (w window) getBalance(now wire.Time, initial cost) (balance cost) {
	w.advance(now)
	for index := range w.buckets {
		amount := w.getBucket(index, initial)
		if index == bucketCount-1 && amount > 0 {
			// Income leaves the window gradually, and spending only with its whole bucket.
			amount -= cost(int64(amount) * int64(max(now-w.newestAt, 0)) / int64(bucketLength))
		}
		balance += amount
	}
	return balance
}

func (w *window) getBucket(index int, initial cost) cost {
	if index >= w.usedCount {
		return initial
	}
	return w.buckets[index]
}

// merge lowers the sum of the newest n buckets to that of other, for each n. A cost
// that the two windows have in different buckets is therefore counted once.
func (w *window) merge(other window, now wire.Time, initial cost) {
	w.advance(now)
	other.advance(w.newestAt + bucketLength/2)
	if other.newestAt > w.newestAt+bucketLength/2 {
		// The newest bucket of other begins where that of w ends.
		other.buckets[1] += other.buckets[0]
		copy(other.buckets[:], other.buckets[1:])
		other.usedCount = max(other.usedCount-1, 1)
	}
	usedCount := max(w.usedCount, other.usedCount)
	var ownSum, otherSum, mergedSum cost
	for index := range usedCount {
		own := w.getBucket(index, initial)
		ownSum, otherSum = ownSum+own, otherSum+other.getBucket(index, own)
		w.buckets[index] = min(max(min(ownSum, otherSum)-mergedSum, -maxBucketCost), maxBucketCost)
		mergedSum += w.buckets[index]
	}
	w.usedCount = usedCount
}

func (w *window) encode(writer *wire.Writer, stamp wire.Time) {
	writer.PutUvarint(uint64(w.usedCount))
	if w.usedCount > 0 {
		writer.PutDuration(stamp - w.newestAt)
	}
	for _, amount := range w.buckets[:w.usedCount] {
		writer.PutVarint(int64(amount))
	}
}

func (w *window) decode(r *wire.Reader, stamp wire.Time) {
	if w.usedCount = r.GetCount(bucketCount); w.usedCount > 0 {
		w.newestAt = getPastTime(r, stamp)
	}
	for index := range w.usedCount {
		w.buckets[index] = cost(min(max(r.GetVarint(), -maxBucketCost), maxBucketCost))
	}
}

// getPastTime reads a time that is written as its age at stamp.
func getPastTime(r *wire.Reader, stamp wire.Time) wire.Time { return stamp - max(r.GetDuration(), 0) }
