package streammodel_test

import (
	"fmt"
	"maps"
	"testing"
)

// runReplays runs s, whose only feed has the given versions, with a new connection at 50 s.
func runReplays(t *testing.T, s *sequence, versions []version, replayGapsMs []int64) (*model, []*watcher) {
	s.Feeds[0].Versions, s.ReplayCount, s.replayGapsMs, s.Events = versions, 19, replayGapsMs, []event{{AtMs: 50_000, Kind: "close"}}
	return startModel(t, s, 1, 3)
}

func TestPacedReplayEndsTheLeaseOfItsFirstVersion(t *testing.T) {
	for _, timing := range []object{{"mode": "none"}, {"mode": "sampled", "periodMs": 10_000}} {
		for _, gapsMs := range [][]int64{{200}, {80, 320}, {0, 0, 900}} {
			t.Run(fmt.Sprint(timing["mode"], gapsMs), func(t *testing.T) {
				t.Parallel()
				s := buildSequence(1, 2000, object{"version": "version", "publishedAt": "publishedAt"})
				s.Source["timing"] = timing
				var versions []version
				for atMs := int64(-600_000); atMs < 0; atMs += 30_000 {
					versions = append(versions, version{atMs, atMs, unbounded, atMs})
				}
				m, watchers := runReplays(t, s, versions, gapsMs)
				outdatedMs := int64(0)
				for atMs := int64(50); atMs < 15_000; atMs += 50 {
					if m.runChecks(watchers, atMs); watchers[0].isLive() && watchers[0].shownSequence < len(versions) {
						outdatedMs += 50
					}
				}
				if maxGapMs := gapsMs[len(gapsMs)-1]; outdatedMs > maxGapMs || !watchers[0].isLive() {
					t.Errorf("replaced versions were live for %d ms, expected at most the %d ms until a successor, and then the last version", outdatedMs, maxGapMs)
				}
				m.runChecks(watchers, 60_000)
				if !watchers[0].isLive() {
					t.Error("the feed is stale 10 s after a new connection has started its replay")
				}
			})
		}
	}
}

func TestReplayOfAReorgGivesTheOrphanNoNewLease(t *testing.T) {
	for name, response := range map[string]object{"reorg": {"version": "version"}, "clock step": {"publishedAt": "publishedAt"}} {
		for _, replacementMs := range []int64{20_500, 21_500} {
			for _, gapMs := range []int64{0, 200} {
				t.Run(fmt.Sprint(name, ",", replacementMs, ",", gapMs), func(t *testing.T) {
					t.Parallel()
					s := buildSequence(1, 2000, maps.Clone(response))
					s.Source["timing"], s.versionNumbers = object{"mode": "none"}, []int{100, 101, 100}
					versions := []version{{-60_000, -60_000, 25_000, -60_000}, {20_000, 20_000, replacementMs + freshnessBoundMs, 20_000}, {replacementMs, replacementMs, unbounded, 19_700}}
					m, watchers := runReplays(t, s, versions, []int64{gapMs})
					m.runChecks(watchers, durationMs)
				})
			}
		}
	}
}
