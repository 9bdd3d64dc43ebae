package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// Every 4 s one of 14 peers restarts or is cut off for 6 to 20 s, and every 12 s the holder does. See journal/fixes/open-61-slow-takeovers.md.
func TestStreamIsTakenOverInASmallMeshWithFrequentFaults(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "open-61", "had no connection for", func(t *testing.T) {
		const maxGap = 10 * time.Second
		for seed := uint64(0); seed < 12 && !t.Failed(); seed++ {
			m := startStreamMesh(t, seed, 14, coretest.StreamSource{Period: 6 * time.Second, Stream: record.StreamFixed, IsUnsigned: true})
			isCutOff, connectedAt := map[*coretest.Tab]bool{}, m.Now
			m.IsCut = func(from, to *coretest.Tab) bool { return isCutOff[from] || isCutOff[to] }
			for second := range 240 {
				index := slices.IndexFunc(m.Connections, func(c *coretest.Connection) bool { return !isCutOff[c.Tab] })
				if index >= 0 {
					connectedAt = m.Now
				} else if m.Now-connectedAt > maxGap {
					t.Fatalf("seed %d: the mesh had no connection for %v", seed, maxGap)
				}
				if m.Run(time.Second); second%4 != 0 {
					continue
				}
				candidates := slices.DeleteFunc(m.ListRunning(), func(tab *coretest.Tab) bool { return isCutOff[tab] })
				victim := candidates[m.Random.IntN(len(candidates))]
				if second%12 == 0 && len(m.Connections) > 0 && !isCutOff[m.Connections[0].Tab] {
					victim = m.Connections[0].Tab
				}
				if m.Random.IntN(2) == 0 {
					victim.IsStopped = true
					m.Watch([]*coretest.Tab{m.AddStreamTab(driver.Options{})}, m.names...)
				} else {
					isCutOff[victim] = true
					m.After(time.Duration(6+m.Random.IntN(15))*time.Second, func() { delete(isCutOff, victim) })
				}
			}
		}
	})
}

// The provider closes every connection for 3 minutes. See journal/fixes/regrouped-stream-after-an-outage.md.
func TestStreamedFeedsShareOneConnectionAfterAnOutage(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "regrouped-stream", "three feeds use 2 connections", func(t *testing.T) {
		for seed := range uint64(200) {
			m := startStreamMesh(t, seed, 12, coretest.StreamSource{Period: 2 * time.Minute, Stream: record.StreamFixed})
			for range 180 {
				for m.Run(time.Second); len(m.Connections) > 0; {
					m.CloseConnection(m.Connections[0])
				}
			}
			m.Run(5 * time.Minute)
			if len(m.Connections) > 1 {
				// A hand-over has two connections for under a second.
				if m.Run(10 * time.Second); len(m.Connections) > 1 {
					t.Fatalf("seed %d: three feeds use %d connections", seed, len(m.Connections))
				}
			}
		}
	})
}
