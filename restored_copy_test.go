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
