package check

import hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

// maxHistogramValue is the largest value with its own bucket: 4.6 hours in milliseconds.
const maxHistogramValue = 1<<24 - 1

// Significant digits of a histogram.
const (
	coarseDigits = 2
	fineDigits   = 3
)

// histogram is an HDR histogram that allocates on first use and has an exact maximum.
type histogram struct {
	buckets    *hdrhistogram.Histogram
	count, max int64
}

func (h *histogram) add(value, count int64, digits int) {
	if h.buckets == nil {
		h.buckets = hdrhistogram.New(1, maxHistogramValue, digits)
	}
	value = max(value, 0)
	h.count, h.max = h.count+count, max(h.max, value)
	_ = h.buckets.RecordValues(min(value, maxHistogramValue), count) // The value is in range.
}

// addMicroseconds adds a duration, rounded up to milliseconds.
func (h *histogram) addMicroseconds(duration int64, digits int) {
	h.add((duration+999)/1000, 1, digits)
}

func (h *histogram) merge(other *histogram) {
	if other.count == 0 {
		return
	}
	if h.buckets == nil {
		h.buckets = hdrhistogram.New(1, maxHistogramValue, int(other.buckets.SignificantFigures()))
	}
	h.buckets.Merge(other.buckets)
	h.count, h.max = h.count+other.count, max(h.max, other.max)
}

// getPercentile returns the upper bound of the percentile's bucket, or 0 if h is empty.
func (h *histogram) getPercentile(percentile float64) float64 {
	if h.count == 0 {
		return 0
	}
	return float64(min(h.buckets.ValueAtPercentile(percentile), h.max))
}

func (h *histogram) summarize() Percentiles {
	return Percentiles{P50: h.getPercentile(50), P99: h.getPercentile(99), P999: h.getPercentile(99.9), Max: float64(h.max)}
}

// getElement returns a pointer to (*slice)[index], and first grows the slice if needed.
func getElement[T any](slice *[]T, index int) *T {
	if index >= len(*slice) {
		*slice = append(*slice, make([]T, index+1-len(*slice))...)
	}
	return &(*slice)[index]
}

// mergeSlices merges each element of other into the element of *slice with the same index.
func mergeSlices[T any](slice *[]T, other []T, merge func(into, from *T)) {
	for index := range other {
		merge(getElement(slice, index), &other[index])
	}
}

// divide returns numerator/denominator, or fallback if denominator is 0.
func divide(numerator, denominator int64, fallback float64) float64 {
	if denominator == 0 {
		return fallback
	}
	return float64(numerator) / float64(denominator)
}
