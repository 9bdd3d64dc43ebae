package node

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

// disks-11, upgrade-4. No other peer has counted the epochs.
func TestCopyContinuesFromTheEpochOfTheLastRun(t *testing.T) {
	t.Parallel()
	if createMarkerDirectory() == "" {
		t.Skip("the platform has no directory for commit markers")
	}
	for _, scope := range []string{"private", "public"} {
		t.Run(scope, func(t *testing.T) {
			t.Parallel()
			var body atomic.Value
			url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, body.Load()) }))
			document := `{"key":"k","scope":"` + scope + `","trust":"trustPeers","url":"` + url + `","response":{"version":"v","publishedAt":"t"},"timing":{"mode":"sampled","periodMs":200}}`
			directory, backup := filepath.Join(t.TempDir(), "state"), filepath.Join(t.TempDir(), "backup")
			// Each run shows the versions in order, and ends in expectedEpoch. A lower version has a later publish time, and so starts an epoch.
			runPeer := func(expectedEpoch uint64, versions ...uint64) {
				t.Helper()
				n := startNode(t, meshtest.StartTracker(t), Options{StateDirectory: directory})
				var subscription *Subscription
				var state State
				for _, version := range versions {
					if body.Store(fmt.Sprintf(`{"v":%d,"t":%d}`, version, time.Now().UnixMilli())); subscription == nil {
						subscription, _ = subscribeDocument(t, n, document)
					}
					meshtest.WaitUntil(t, fmt.Sprint("version ", version, " shows"), func() bool {
						state = subscription.GetState()
						return state.Record != nil && state.Record.Version == version
					})
				}
				if requireSuccess(t, n.Close()); state.Epoch != expectedEpoch {
					t.Fatalf("got epoch %d after the versions %v, expected %d", state.Epoch, versions, expectedEpoch)
				}
			}
			restoreBackup := func() {
				requireSuccess(t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(backup))))
			}
			runPeer(0, 1010)
			requireSuccess(t, os.CopyFS(backup, os.DirFS(directory)))
			runPeer(1, 1015, 1012)
			restoreBackup()
			runPeer(2, 1020, 1003)
			// The copy reveals one epoch by itself, which the last run has already counted.
			restoreBackup()
			runPeer(2, 1005)
			requireSuccess(t, os.RemoveAll(directory))
			runPeer(0, 1021)
		})
	}
}

func TestEpochFileIsRemovedOnlyWithItsMarker(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "state")
	markerPath := saveInNewRun(t, directory, 1)
	s, err := openStore(directory)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(s.save(map[core.FeedID]storedValue{1: {epoch: 1}, 2: {epoch: 1}, 3: {epoch: 1}}), s.close()))
	expiredAt := time.Now().Add(-orphanRetention)
	requireSuccess(t, os.Chtimes(markerPath+epochFileSuffix, time.Time{}, expiredAt))
	saveInNewRun(t, t.TempDir(), 1)
	_, err = os.Stat(markerPath + epochFileSuffix)
	requireSuccess(t, errors.Join(err, os.RemoveAll(directory), os.Chtimes(markerPath, time.Time{}, expiredAt)))
	saveInNewRun(t, t.TempDir(), 1)
	if _, err := os.Stat(markerPath + epochFileSuffix); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got error %v for the epoch file, expected it to be absent", err)
	}
}
