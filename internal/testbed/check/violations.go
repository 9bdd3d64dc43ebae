package check

import (
	"cmp"
	"fmt"
	"slices"
)

// maxSampleCount is the number of samples kept of each kind of violation.
const maxSampleCount = 10

type violationKind int

const (
	hashMismatch violationKind = iota
	versionRegression
	unmarkedStale
	savedUnretrievable
	falseSaved
	violationKindCount
)

var violationNames = [violationKindCount]string{
	"hash_mismatch", "version_regression", "unmarked_stale", "saved_unretrievable", "false_saved",
}

// Sample describes one violation.
type Sample struct {
	TimeMicroseconds int64  `json:"time_us"`
	Tab              int    `json:"tab"`
	Feed             int    `json:"feed"`
	Version          uint64 `json:"version"`
	Detail           string `json:"detail"`
	// Requests is set for a version that was fetched too often.
	Requests []RequestSample `json:"requests,omitempty"`
}

// RequestSample describes one paid request, at its arrival.
type RequestSample struct {
	TimeMicroseconds int64 `json:"time_us"`
	Tab              int   `json:"tab"`
	Status           int   `json:"status"`
}

func compareSamples(a, b Sample) int {
	return cmp.Or(cmp.Compare(a.TimeMicroseconds, b.TimeMicroseconds), a.Tab-b.Tab, a.Feed-b.Feed, cmp.Compare(a.Version, b.Version))
}

// violationLog counts one kind of violation and keeps its earliest samples.
type violationLog struct {
	count   int64
	samples []Sample
}

// add counts a violation. It formats the sample's Detail only if the sample is kept.
func (l *violationLog) add(sample Sample, format string, arguments ...any) {
	l.count++
	if len(l.samples) < maxSampleCount || compareSamples(sample, l.samples[maxSampleCount-1]) < 0 {
		sample.Detail = fmt.Sprintf(format, arguments...)
		l.keepEarliest(sample)
	}
}

func (l *violationLog) merge(other *violationLog) {
	l.count += other.count
	l.keepEarliest(other.samples...)
}

func (l *violationLog) keepEarliest(samples ...Sample) {
	l.samples = append(l.samples, samples...)
	slices.SortStableFunc(l.samples, compareSamples)
	l.samples = l.samples[:min(len(l.samples), maxSampleCount)]
}
