package node

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
)

// BenchmarkSaveValue measures the synced write that precedes each display, on a peer with 12 feeds and records of 500 bytes.
func BenchmarkSaveValue(b *testing.B) {
	opened, err := openStore(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	defer opened.close()
	var durations []time.Duration
	for b.Loop() {
		start, feed := time.Now(), core.FeedID(1+len(durations)%12)
		if err := opened.save(storeWrite{values: map[core.FeedID]storedValue{feed: {record: make([]byte, 500), ownerTag: make([]byte, 16)}}}); err != nil {
			b.Fatal(err)
		}
		durations = append(durations, time.Since(start))
	}
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, "p99-ms")
}
