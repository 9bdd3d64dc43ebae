package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// The larger side has 24 or 25 of 34 tabs, and lacks the holder. It stops at the first seed that fails. See journal/streams.md.
func TestStreamStaysLiveOnTheLargerSideOfRepeatedSplits(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "stream-on-larger-side", "was stale for", func(t *testing.T) {
		const maxStaleTime = 10 * time.Second
		source := coretest.StreamSource{Period: 6 * time.Second, Stream: record.StreamFixed, IsUnsigned: true}
		for seed := uint64(0); seed < 12 && !t.Failed(); seed++ {
			m := startStreamMesh(t, seed, 34, source)
			m.Run(45 * time.Second)
			watcher, id := m.Tabs[0], m.Describe(m.names[0]).ComputeID("test")
			for _, duration := range []time.Duration{16 * time.Second, 40 * time.Second} {
				var holder *coretest.Tab
				if len(m.Connections) > 0 {
					holder = m.Connections[0].Tab
				}
				m.Partition(func(tab *coretest.Tab) int {
					return driver.CompareBools(tab != watcher && (tab == holder || tab.Index >= 25), false)
				})
				if staleTime := duration - m.MeasureLiveTime(watcher, id, duration); staleTime > maxStaleTime {
					t.Errorf("seed %d: the larger side was stale for %v of %v, expected at most %v", seed, staleTime, duration, maxStaleTime)
				}
				m.IsCut = nil
				m.Run(10 * time.Second)
			}
		}
	})
}
