package fetchmesh

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func TestRestoredCopyShowsNoValueUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(backup, directory string) error{
		"renamed directory": func(backup, directory string) error {
			if err := os.RemoveAll(directory); err != nil {
				return err
			}
			return os.Rename(backup, directory)
		},
		"overwritten file": func(backup, directory string) error {
			// The file keeps its inode, so only its change time shows the copy.
			time.Sleep(5100 * time.Millisecond)
			content, err := os.ReadFile(filepath.Join(backup, "state.db"))
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(directory, "state.db"), content, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory, backup := filepath.Join(t.TempDir(), "state"), filepath.Join(t.TempDir(), "backup")
			var version atomic.Uint64
			feed := parseFeed(t, buildStoredSource("public"), FeedOptions[[]byte]{Fetch: replyWith(func() string { return fmt.Sprintf(`{"v":%d}`, version.Load()) })})
			showVersion := func(expected uint64) {
				version.Store(expected)
				mesh := startMesh(t, Options{StateDirectory: directory})
				subscription := subscribeFeed(t, mesh, feed)
				meshtest.WaitUntil(t, "the provider's version shows", func() bool { return subscription.State().Version == expected })
				mesh.Close()
			}
			refusing := meshtest.StartServer(t, http.NotFoundHandler())
			offline := Options{StateDirectory: directory, Trackers: []string{"ws" + strings.TrimPrefix(refusing, "http")}}
			showVersion(48)
			if err := os.CopyFS(backup, os.DirFS(directory)); err != nil {
				t.Fatal(err)
			}
			showVersion(71)
			if err := restore(backup, directory); err != nil {
				t.Fatal(err)
			}
			// The first run writes to the copy, which must not make it an original for the second.
			for range 2 {
				mesh := startMesh(t, offline)
				subscription := subscribeFeed(t, mesh, feed)
				if time.Sleep(2 * time.Second); subscription.State().HasValue {
					t.Fatalf("the offline peer shows version %d after 71", subscription.State().Version)
				}
				mesh.Close()
			}
			showVersion(72)
			subscription := subscribeFeed(t, startMesh(t, offline), feed)
			meshtest.WaitUntil(t, "the value that was saved after the restore shows offline", func() bool { return subscription.State().Version == 72 })
		})
	}
}

// upgrade-2.
func TestRestoredCopyIsNoFallbackForAnInvalidValue(t *testing.T) {
	t.Parallel()
	var price atomic.Int64
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"version":%d,"content":%[1]d}`, price.Load())
	}))
	document, trackers := `{`+sampledSource+`,"scope":"public","trust":"trustPeers","url":"`+url+`"}`, []string{meshtest.StartTracker(t)}
	fetcher := subscribeFeed(t, startMesh(t, Options{Trackers: trackers}), parseFeed(t, document, FeedOptions[int]{}))
	waitForStatus(t, fetcher, StatusLive)
	directory, backup, feed := t.TempDir(), t.TempDir(), parseFeed(t, document, FeedOptions[int]{Validate: rejectPositive})
	mesh := startMesh(t, Options{Trackers: trackers, ReceiveOnly: true, StateDirectory: directory})
	waitForStatus(t, subscribeFeed(t, mesh, feed), StatusLive)
	mesh.Close()
	if err := os.CopyFS(backup, os.DirFS(directory)); err != nil {
		t.Fatal(err)
	}
	price.Store(1)
	meshtest.WaitUntil(t, "the mesh has the invalid value", func() bool { return fetcher.State().Data == 1 })
	subscription := subscribeFeed(t, startMesh(t, Options{Trackers: trackers, ReceiveOnly: true, StateDirectory: backup}), feed)
	waitForStatus(t, subscription, StatusError)
	if state := subscription.State(); state.HasValue {
		t.Errorf("got %+v, expected no value from the copy", state)
	}
}
