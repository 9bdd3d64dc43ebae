package node

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

// Release 0.2.0 wrote no owner tag, so its record of a private feed is also that of a public one.
func TestPrivateRecordOfAnEarlierReleaseIsHiddenFromASourceThatHasBecomePublic(t *testing.T) {
	knownbug.ExpectFailure(t, "web-4", "shows the private record", func(t *testing.T) {
		source, err := provider.ParseSource([]byte(`{"key":"k","scope":"public","trust":"trustPeers","url":"http://api.test"}`))
		requireSuccess(t, err)
		feed, err := source.NewFeed(nil)
		requireSuccess(t, err)
		stored := storedValue{record: (&core.Record{Version: 5, HasContent: true, Content: []byte("private")}).Encode()}
		if floor := separateForeignValue(selectOwner(1, &Feed{Feed: feed}), &stored); stored.record != nil && !floor.isRestoredHidden {
			t.Error("the public feed shows the private record")
		}
	})
}

func TestDirectoryThatIsMovedBackIsACopyAfterAReboot(t *testing.T) {
	t.Parallel()
	if createMarkerDirectory() == "" {
		t.Skip("the platform has no directory for commit markers")
	}
	knownbug.ExpectFailure(t, "durable-7", "expected isFromCopy true", func(t *testing.T) {
		directory := filepath.Join(t.TempDir(), "state")
		saveInNewRun(t, directory, 1)
		requireSuccess(t, os.Rename(directory, directory+".old"))
		markerPath := saveInNewRun(t, directory, 1)
		// A reboot erases the marker.
		requireSuccess(t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".old", directory), os.Remove(markerPath)))
		requireCopyVerdict(t, directory, true)
	})
}

// loadEpochAfterRestore restores a backup of epoch 0 to the directory named restoredName, after a run in "state" has saved epoch 2.
func loadEpochAfterRestore(t *testing.T, restoredName string) uint64 {
	parent := t.TempDir()
	directory, backup, restored := filepath.Join(parent, "state"), filepath.Join(parent, "backup"), filepath.Join(parent, restoredName)
	saveInNewRun(t, directory, 1)
	requireSuccess(t, os.CopyFS(backup, os.DirFS(directory)))
	s, err := openStore(directory)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(s.save(map[core.FeedID]storedValue{1: {record: []byte("record"), epoch: 2}}), s.close()))
	requireSuccess(t, errors.Join(os.RemoveAll(directory), os.CopyFS(restored, os.DirFS(backup))))
	s, err = openStore(restored)
	requireSuccess(t, err)
	defer s.close()
	value, err := s.load(1, 0)
	requireSuccess(t, err)
	return max(value.epoch, value.minEpoch)
}

func TestBackupThatIsRestoredToAnotherPathKnowsTheLastEpoch(t *testing.T) {
	t.Parallel()
	if createMarkerDirectory() == "" {
		t.Skip("the platform has no directory for commit markers")
	}
	knownbug.ExpectFailure(t, "backups-4", "got epoch 0 at another path", func(t *testing.T) {
		if epoch := loadEpochAfterRestore(t, "state"); epoch != 2 {
			t.Fatalf("got epoch %d at the same path, expected 2", epoch)
		}
		if epoch := loadEpochAfterRestore(t, "restored"); epoch != 2 {
			t.Errorf("got epoch %d at another path, expected 2", epoch)
		}
	})
}

// TestIntactValueShowsWhileItsSuccessorCannotBeWritten requires the opposite, because the directory may have been rolled back.
func TestFeedHasAValueAfterARebootOnAFullDisk(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "admin-4", "the feed has no value", func(t *testing.T) {
		var version atomic.Int64
		version.Store(7)
		url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintf(writer, `{"v":%d}`, version.Load()) }))
		document := `{"key":"k","scope":"private","url":"` + url + `","response":{"version":"v"},"timing":{"mode":"sampled","periodMs":200}}`
		n := startNode(t, meshtest.StartTracker(t), Options{})
		first, _ := subscribeDocument(t, n, document)
		waitUntilLive(t, first, 7)
		first.Close()
		version.Store(8)
		disk := &faultyStore{store: agedStore{n.store, false}}
		disk.isFailing.Store(true)
		n.call(func(core.Time) { n.store = disk })
		second, _ := subscribeDocument(t, n, document)
		meshtest.WaitUntil(t, "the failure is reported", func() bool { return second.GetState().Err != nil })
		if second.GetState().Record == nil {
			t.Error("the feed has no value")
		}
	})
}
