package check

import (
	"encoding/binary"
	"errors"
	"iter"
	"sync/atomic"
	"time"
)

// maxTransferIndex bounds the slice indexes of a decoded Partial.
const maxTransferIndex = 1 << 20

// updateTaken is the value of version.isUpdate once TakeUpdates has returned the version.
const updateTaken = 2

// Partial is the observations of a Shard in a form that another process can add to its report.
type Partial struct {
	// Totals is a sparse encoding of the sums and histograms.
	Totals          []byte
	ViolationCounts [violationKindCount]int64
	Samples         [violationKindCount][]Sample
}

// VersionKey names one published version.
type VersionKey struct {
	Feed    int
	Version uint64
}

// TakePartial returns what s has accumulated since the previous call, and resets s.
func (s *Shard) TakePartial() Partial {
	encoder := &totalsCodec{}
	s.totals.transfer(encoder)
	partial := Partial{Totals: encoder.bytes}
	for kind, log := range s.violations {
		partial.ViolationCounts[kind], partial.Samples[kind] = log.count, log.samples
	}
	*s = Shard{observer: s.observer}
	return partial
}

// PreviewClose returns what CloseTab of all tabs would add to s. It changes neither s nor
// the tabs. A driver that may be killed sends it ahead, to be added only if it is.
func (s *Shard) PreviewClose(tabs iter.Seq[*Tab], at time.Duration) Partial {
	preview := Shard{observer: s.observer}
	var watches []watch
	for tab := range tabs {
		clone := *tab
		watches = append(watches[:0], tab.watches...)
		clone.watches = watches
		preview.CloseTab(&clone, at)
	}
	return preview.TakePartial()
}

// AddPartial adds the result of a Shard whose Observer has the same Options and measurement start.
func (s *Shard) AddPartial(partial *Partial) error {
	for kind := range s.violations {
		s.violations[kind].merge(&violationLog{partial.ViolationCounts[kind], partial.Samples[kind]})
	}
	decoder := &totalsCodec{bytes: partial.Totals, isDecoding: true}
	if s.totals.transfer(decoder); decoder.isMalformed || len(decoder.bytes) > 0 {
		return errors.New("the totals of a partial result are malformed")
	}
	return nil
}

// TakeUpdates returns the versions that have come to count in updates since the previous
// call. Shards may be in use, but no version may be published meanwhile.
func (o *Observer) TakeUpdates() (keys []VersionKey) {
	for feed := range o.feeds {
		for index := range o.feeds[feed].versions {
			if v := &o.feeds[feed].versions[index]; atomic.LoadUint32(&v.isUpdate) == 1 {
				atomic.StoreUint32(&v.isUpdate, updateTaken)
				keys = append(keys, VersionKey{feed, v.number})
			}
		}
	}
	return keys
}

// AddUpdates adds the result of another Observer's TakeUpdates.
func (o *Observer) AddUpdates(keys []VersionKey) {
	for _, key := range keys {
		if v := o.getFeed(key.Feed).getVersion(key.Version); v != nil {
			v.isUpdate = 1
		}
	}
}

// totalsCodec either encodes the values that it visits or adds decoded values to them,
// so that one list of fields serves both directions.
type totalsCodec struct {
	bytes                   []byte
	isDecoding, isMalformed bool
}

// transferValue appends value and returns 0, or returns the next decoded value.
func (c *totalsCodec) transferValue(value int64) int64 {
	if !c.isDecoding {
		c.bytes = binary.AppendVarint(c.bytes, value)
		return 0
	}
	value, size := binary.Varint(c.bytes)
	if size <= 0 {
		c.bytes, c.isMalformed = nil, true
		return 0
	}
	c.bytes = c.bytes[size:]
	return value
}

func (c *totalsCodec) transferSums(sums ...*int64) {
	for _, sum := range sums {
		*sum += c.transferValue(*sum)
	}
}

// transferHistograms uses, for each, the significant digits and the maximum, then
// pairs of a count and a difference of values, then a count of 0.
func (c *totalsCodec) transferHistograms(histograms ...*histogram) {
	for _, h := range histograms {
		if c.isDecoding {
			c.decodeHistogram(h)
			continue
		}
		if h.count > 0 {
			c.transferValue(h.buckets.SignificantFigures())
			c.transferValue(h.max)
			var previous int64
			for _, bar := range h.buckets.Distribution() {
				if bar.Count > 0 {
					c.transferValue(bar.Count)
					c.transferValue(bar.From - previous)
					previous = bar.From
				}
			}
		}
		c.transferValue(0)
	}
}

func (c *totalsCodec) decodeHistogram(h *histogram) {
	digits := c.transferValue(0)
	if digits != coarseDigits && digits != fineDigits {
		c.isMalformed = c.isMalformed || digits != 0
		return
	}
	h.max = max(h.max, c.transferValue(0))
	for value, count := int64(0), c.transferValue(0); count > 0; count = c.transferValue(0) {
		value += c.transferValue(0)
		h.add(value, count, int(digits))
	}
}

// transferSlice uses the difference of indexes before each element, then a difference
// of 0. It omits the elements for which isEmpty, which may be nil, is true.
func transferSlice[T any](c *totalsCodec, slice *[]T, transfer func(*T, *totalsCodec), isEmpty func(*T) bool) {
	previous := -1
	if c.isDecoding {
		for step := c.transferValue(0); step != 0 && !c.isMalformed; step = c.transferValue(0) {
			if c.isMalformed = step < 0 || step > int64(maxTransferIndex-previous); !c.isMalformed {
				previous += int(step)
				transfer(getElement(slice, previous), c)
			}
		}
		return
	}
	for index := range *slice {
		if element := &(*slice)[index]; isEmpty == nil || !isEmpty(element) {
			c.transferValue(int64(index - previous))
			transfer(element, c)
			previous = index
		}
	}
	c.transferValue(0)
}

func (t *displayTotals) transfer(c *totalsCodec) {
	c.transferHistograms(&t.latency)
	for index := range t.deciles {
		c.transferHistograms(&t.deciles[index])
	}
	transferSlice(c, &t.feeds, func(counts *pairCounts, c *totalsCodec) { c.transferSums(&counts.total, &counts.late) },
		func(counts *pairCounts) bool { return counts.total == 0 })
	c.transferSums(&t.skippedCount)
	for status := range t.watchedTime {
		c.transferSums(&t.watchedTime[status])
	}
}

func (t *groupTotals) transfer(c *totalsCodec) {
	t.displayTotals.transfer(c)
	c.transferHistograms(&t.publishToFetched, &t.fetchedToDisplay)
}

func (t *classTotals) transfer(c *totalsCodec) {
	t.displayTotals.transfer(c)
	c.transferHistograms(&t.firstValue, &t.firstLiveValue, &t.subscribe, &t.upload, &t.uploadBurst, &t.queueDelay)
	c.transferSums(&t.unqueuedPacketCount, &t.uploadBitRateSum, &t.uploadedBytes, &t.displayedBytes, &t.tabMilliseconds,
		&t.linkMilliseconds, &t.linkAttemptCount, &t.signalingCount, &t.epochChangeCount)
	transferSlice(c, &t.signalingConnections, func(count *int64, c *totalsCodec) { c.transferSums(count) }, func(count *int64) bool { return *count == 0 })
	t.maxLinkCount = max(t.maxLinkCount, c.transferValue(t.maxLinkCount))
}

func (t *totals) transfer(c *totalsCodec) {
	transferSlice(c, &t.groups, (*groupTotals).transfer, nil)
	transferSlice(c, &t.classes, (*classTotals).transfer, nil)
	transferSlice(c, &t.timeline, (*displayTotals).transfer, func(t *displayTotals) bool {
		return t.latency.count == 0 && t.watchedTime == [statusCount]int64{}
	})
	transferSlice(c, &t.feedLatencies, func(h *histogram, c *totalsCodec) { c.transferHistograms(h) }, nil)
	transferSlice(c, &t.messages, func(t *messageTotals, c *totalsCodec) { c.transferSums(&t.bytes, &t.packetCount) }, nil)
}

// GetViolationName returns the report's key for an index of Partial.ViolationCounts.
func GetViolationName(kind int) string { return violationNames[kind] }
