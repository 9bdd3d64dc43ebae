package streammodel_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// runReplays runs s, whose only feed has the given versions, with a new connection at 50 s.
func runReplays(t *testing.T, s *sequence, versions []version, replayGapsMs []int64) (*model, []*watcher) {
	s.Feeds[0].Versions, s.ReplayCount, s.replayGapsMs, s.Events = versions, 19, replayGapsMs, []event{{AtMs: 50_000, Kind: "close"}}
	m, watchers := startModel(t, s, 1, 3)
	// The limits have no time for a retransmission.
	m.Loss = 0
	return m, watchers
}

func TestPacedReplayEndsTheLeaseOfItsFirstVersion(t *testing.T) {
	for _, timing := range []object{{"mode": "none"}, {"mode": "sampled", "periodMs": 10_000}} {
		for _, gapsMs := range [][]int64{{200}, {80, 320}, {0, 0, 900}} {
			t.Run(fmt.Sprint(timing["mode"], gapsMs), func(t *testing.T) {
				t.Parallel()
				s := buildSequence(1, 2000, object{"version": "version", "publishedAt": "publishedAt"})
				s.Source["timing"] = timing
				versions := listQuietVersions()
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

// listQuietVersions returns 20 versions from before the first subscription, 30 s apart.
func listQuietVersions() (versions []version) {
	for atMs := int64(-600_000); atMs < 0; atMs += 30_000 {
		versions = append(versions, version{atMs, atMs, unbounded, atMs})
	}
	return versions
}

// runUndatedReplays fails if a watcher goes back during the replay of a new connection, or is not live after it.
func runUndatedReplays(t *testing.T, response object) {
	s := buildSequence(1, 2000, response)
	s.Source["timing"] = object{"mode": "none"}
	for number := range 20 {
		s.versionNumbers = append(s.versionNumbers, number+1)
	}
	m, watchers := runReplays(t, s, listQuietVersions(), []int64{500})
	// The replay outlasts a lease, so other members may replace the connection before one completes it.
	if m.runChecks(watchers, durationMs); watchers[0].liveCount == 0 {
		t.Error("the feed has not returned after the replay of a new connection")
	}
}

func TestSlowReplayWithoutTimesIsNoRestartedNumbering(t *testing.T) {
	runUndatedReplays(t, object{"version": "version"})
}

// See journal/fixes/retest-1-retest-2-streams-without-times.md.
func TestPacedReplayWithoutVersionsOrTimesShowsNoEarlierContent(t *testing.T) {
	knownbug.ExpectFailure(t, "unordered-replay", "goes back from", func(t *testing.T) { runUndatedReplays(t, object{}) })
}

func TestBusyFeedWithoutTimesIsNotTakenForAReplay(t *testing.T) {
	s := buildSequence(1, 2000, object{"version": "version"})
	s.Source["timing"], s.Feeds[0].Versions = object{"mode": "none"}, nil
	for atMs := int64(0); atMs < 4000; atMs += 10 {
		s.Feeds[0].Versions = append(s.Feeds[0].Versions, version{atMs, atMs, unbounded, atMs})
	}
	m, watchers := startModel(t, s, 1, 1)
	if m.runChecks(watchers, 3000); !watchers[0].isLive() {
		t.Error("the feed has no live value 3 s after its subscription")
	}
}

// requireLiveAfterReplay fails unless the feed is live 15 s after its subscription.
func requireLiveAfterReplay(t *testing.T, versions []version, replayGapsMs []int64) {
	s := buildSequence(1, 2000, object{"version": "version", "publishedAt": "publishedAt"})
	s.Source["timing"] = object{"mode": "none"}
	m, watchers := runReplays(t, s, versions, replayGapsMs)
	if m.runChecks(watchers, 15_000); !watchers[0].isLive() || watchers[0].shownSequence != len(versions) {
		t.Error("the last version of the replay is not live")
	}
}

func TestTwoClosePublicationsInAPacedReplayAreNoLag(t *testing.T) {
	versions := listQuietVersions()
	versions[10].StampedAtMs = versions[9].StampedAtMs + 300
	requireLiveAfterReplay(t, versions, []int64{200})
}

// See journal/fixes/retest-3-uneven-replays.md.
func TestReplayInPagesIsNoLag(t *testing.T) {
	knownbug.ExpectFailure(t, "paged-replay", "is not live", func(t *testing.T) { requireLiveAfterReplay(t, listQuietVersions(), []int64{0, 0, 0, 0, 1500}) })
}

func TestReplayInPagesIsRequestedAgainOnlyOnce(t *testing.T) {
	s := buildSequence(1, 2000, object{"version": "version", "publishedAt": "publishedAt"})
	s.Source["timing"] = object{"mode": "none"}
	versions := listQuietVersions()
	m, watchers := runReplays(t, s, versions, []int64{0, 0, 0, 0, 1500})
	// The first subscription, its repetition, and the one after the provider's close each pay for a connection, a subscription and the versions.
	if m.runChecks(watchers, durationMs); m.paidCount > 3*(len(versions)+2) {
		t.Errorf("paidCount is %d, expected at most three replays of %d versions", m.paidCount, len(versions))
	}
}
