package fetchmesh

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

// recordedVersion is the last of the 5 versions that the peers of testdata/killed-* showed. e2e/record-state-directory.ts has recorded them.
const recordedVersion = 505

func parseRecordedFeed(t *testing.T, scope string, getVersion func() int64) *Feed[[]byte] {
	document := strings.Replace(buildStoredSource(scope), "api.test", "127.0.0.1:8100", 1)
	return parseFeed(t, document, FeedOptions[[]byte]{Fetch: replyWith(func() string { return fmt.Sprintf(`{"v":%d}`, getVersion()) })})
}

// copyFiles copies the files of source that match pattern to directory, and returns directory.
func copyFiles(t *testing.T, directory, source, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(source, pattern))
	for index := 0; err == nil && index < len(paths); index++ {
		var data []byte
		if data, err = os.ReadFile(paths[index]); err == nil {
			err = os.WriteFile(filepath.Join(directory, filepath.Base(paths[index])), data, 0o600)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return directory
}

// listInterruptedUpgrades returns what a crash leaves of the directory at fixture after each step of its first start.
func listInterruptedUpgrades(t *testing.T, fixture string) map[string]string {
	directory := copyDirectory(t, fixture)
	mesh := startMesh(t, Options{StateDirectory: directory, MaxRequestsPerMinute: new(0.0), ReceiveOnly: true})
	defer mesh.Close()
	crashes := map[string]string{
		"before the start":                 copyDirectory(t, fixture),
		"between the two databases":        copyFiles(t, copyFiles(t, t.TempDir(), fixture, "held-1.db*"), directory, "state.db*"),
		"before the earlier log's removal": copyFiles(t, copyDirectory(t, fixture), directory, "*.db"),
		"during the earlier log's removal": copyFiles(t, copyFiles(t, t.TempDir(), fixture, "*.log0"), directory, "*.db"),
		"after the start":                  copyDirectory(t, directory),
	}
	// Release 0.1.0 has other feed ids, whose records move at the subscription.
	subscribeFeed(t, mesh, parseRecordedFeed(t, "public", func() int64 { return recordedVersion - 1 }))
	crashes["between two subscriptions"] = copyDirectory(t, directory)
	return crashes
}

func TestSnapshotOfRelease040OpensOverACrashOfThisRelease(t *testing.T) {
	t.Parallel()
	directory, feed := t.TempDir(), parseRecordedFeed(t, "public", func() int64 { return 1 })
	waitForVersion(t, subscribeFeed(t, startMesh(t, Options{StateDirectory: directory}), feed), 1)
	mesh := startMesh(t, Options{StateDirectory: copyFiles(t, copyFiles(t, t.TempDir(), directory, "*.log?"), "testdata/killed-0.4.0", "*")})
	requireLoading(t, subscribeFeed(t, mesh, feed), 0, recordedVersion)
	if _, err := GetByHash(t.Context(), mesh, feed, recordedVersion, fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, `{"v":%d}`, recordedVersion)))); err != nil {
		t.Error(err)
	}
}

func TestInterruptedUpgradeLosesNoHeldVersionAndNoFloor(t *testing.T) {
	t.Parallel()
	runConcurrently(t, map[string]uint64{"0.1.0": 0, "0.2.0": 5, "0.3.0": 5, "0.4.0": 5}, func(t *testing.T, heldCount uint64) {
		runConcurrently(t, listInterruptedUpgrades(t, "testdata/killed-"+filepath.Base(t.Name())), func(t *testing.T, directory string) {
			mesh := startMesh(t, Options{StateDirectory: directory})
			var checks sync.WaitGroup
			for _, scope := range []string{"public", "private"} {
				var requestCount atomic.Int64
				var isCurrent atomic.Bool
				feed := parseRecordedFeed(t, scope, func() int64 {
					if requestCount.Add(1); isCurrent.Load() {
						return recordedVersion + 1
					}
					return recordedVersion - 10
				})
				subscription := subscribeFeed(t, mesh, feed)
				meshtest.WaitUntil(t, "a lower version has been refused", func() bool { return requestCount.Load() >= 2 })
				if state := subscription.State(); state.HasValue && state.Version < recordedVersion {
					t.Errorf("the %s feed shows version %d, expected at least %d", scope, state.Version, recordedVersion)
				}
				isCurrent.Store(true)
				waitForVersion(t, subscription, recordedVersion+1)
				for version := recordedVersion - heldCount + 1; scope == "public" && version <= recordedVersion; version++ {
					checks.Go(func() {
						hash := fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, `{"v":%d}`, version)))
						if _, err := GetByHash(t.Context(), mesh, feed, version, hash); err != nil {
							t.Errorf("held version %d: %v", version, err)
						}
					})
				}
			}
			checks.Wait()
		})
	})
}
