package ledger

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// Window is the length of the sliding window of the cost promise.
	Window       = 10 * time.Minute
	bucketLength = time.Minute
	bucketCount  = int(Window/bucketLength) + 1
	// boundaryTolerance covers the conversions of one boundary between clocks.
	boundaryTolerance = 3 * time.Second
	// maxBucketCost bounds a bucket, so that sums of decoded ones cannot overflow.
	maxBucketCost = 1 << 24
)

// cost is an amount in hundredths of a request.
type cost int32

const requestCost cost = 100

func (c cost) countRequests() float64 { return float64(c) / float64(requestCost) }

func limitCost[T cost | int64](amount T) cost {
	return cost(min(max(amount, -maxBucketCost), maxBucketCost))
}

type bucket struct{ earnedCredit, spending cost }

func (b bucket) getBalance() cost { return b.earnedCredit - b.spending }

// window holds the credit and spending of the last Window. Only the start
// of its newest bucket is a time, so clock conversions never change an amount.
type window struct {
	newestAt wire.Time
	// buckets[0] is the newest. Those from usedCount on precede the feed's start.
	buckets   [bucketCount]bucket
	usedCount int
	// isStartRemoved means that the feed's first bucket has left the window.
	isStartRemoved bool
	excess         excess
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
		w.usedCount, w.isStartRemoved = min(w.usedCount+count, bucketCount), w.isStartRemoved || w.usedCount+count > bucketCount
	}
}

func (w *window) add(at wire.Time, added bucket) {
	w.advance(at)
	if age := (w.newestAt - at + bucketLength - 1) / bucketLength; age < wire.Time(bucketCount) {
		b := &w.buckets[min(int(age), w.usedCount-1)]
		b.earnedCredit, b.spending = limitCost(b.earnedCredit+added.earnedCredit), limitCost(b.spending+added.spending)
	}
}

// getBalance returns the balance at now. Each bucket before the feed's start counts as initial.
func (w window) getBalance(now wire.Time, initial cost) (balance cost) {
	w.advance(now)
	for index := range w.buckets {
		amount := w.getBucketBalance(index, initial)
		if index == bucketCount-1 && amount > 0 {
			// A surplus leaves the window gradually, and a deficit only with its whole bucket.
			amount -= cost(int64(amount) * int64(max(now-w.newestAt, 0)) / int64(bucketLength))
		}
		balance += amount
	}
	return balance
}

// hasStart reports whether the window at now includes the feed's first requests.
func (w window) hasStart(now wire.Time) bool {
	w.advance(now)
	return !w.isStartRemoved
}

func (w *window) getBucketBalance(index int, initial cost) cost {
	if index >= w.usedCount {
		return initial
	}
	return w.buckets[index].getBalance()
}

// merge raises the spending of the newest n buckets to that of other, for each n, so a request that the
// two have in different buckets counts once. w keeps its own credit, because the least of all peers' credits would
// lack every update that one of them has missed. For a bucket in which it has counted nothing it takes that of other, up to its own balance.
func (w *window) merge(other window, now wire.Time, initial cost) {
	w.advance(now)
	// A bucket of other goes to the one in which it starts. With the nearest, three windows could pass spending around into ever later ones.
	lastStartAt := w.newestAt + bucketLength - boundaryTolerance
	if other.advance(lastStartAt); other.newestAt > lastStartAt {
		// The newest bucket of other begins where that of w ends.
		other.buckets[1].spending += other.buckets[0].spending
		copy(other.buckets[:], other.buckets[1:])
		other.buckets[bucketCount-1], other.usedCount = bucket{}, max(other.usedCount-1, 1)
	}
	if last := other.usedCount - 2; other.usedCount > w.usedCount && !other.isStartRemoved && other.newestAt > w.newestAt+boundaryTolerance {
		// The feed's start would otherwise move back by one bucket in each exchange.
		first := other.buckets[last+1]
		other.buckets[last] = bucket{other.buckets[last].earnedCredit + first.earnedCredit, other.buckets[last].spending + first.spending}
		other.buckets[last+1], other.usedCount = bucket{}, last+1
	}
	w.excess.merge(other.excess)
	var ownSum, otherSum, mergedSum cost
	for index := range max(w.usedCount, other.usedCount) {
		b, ownBalance := &w.buckets[index], w.getBucketBalance(index, initial)
		ownSum, otherSum = ownSum+b.spending, otherSum+other.buckets[index].spending
		isMissed := *b == bucket{}
		b.spending = limitCost(max(ownSum, otherSum) - mergedSum)
		mergedSum += b.spending
		if isMissed || (index == w.usedCount-1 && other.usedCount > w.usedCount) {
			b.earnedCredit = limitCost(min(b.spending+ownBalance, max(b.earnedCredit, other.buckets[index].earnedCredit)))
		}
	}
	w.usedCount, w.isStartRemoved = max(w.usedCount, other.usedCount), w.isStartRemoved || other.isStartRemoved
}

func (w *window) encode(writer *wire.Writer, stamp wire.Time) {
	writer.PutUvarint(uint64(w.usedCount))
	if w.usedCount > 0 {
		writer.PutDuration(stamp - w.newestAt)
		writer.PutFlags(w.isStartRemoved)
		w.excess.encode(writer)
	}
	for _, b := range w.buckets[:w.usedCount] {
		writer.PutVarint(int64(b.earnedCredit))
		writer.PutUvarint(uint64(b.spending))
	}
}

func (w *window) decode(r *wire.Reader, stamp wire.Time) {
	if w.usedCount = r.GetCount(bucketCount); w.usedCount > 0 {
		w.newestAt = getPastTime(r, stamp)
		r.GetFlags(&w.isStartRemoved)
		w.excess.decode(r)
	}
	for index := range w.usedCount {
		w.buckets[index] = bucket{earnedCredit: limitCost(r.GetVarint()), spending: cost(r.GetCount(maxBucketCost))}
	}
}

// getPastTime reads a time that is written as its age at stamp.
func getPastTime(r *wire.Reader, stamp wire.Time) wire.Time { return stamp - max(r.GetDuration(), 0) }
