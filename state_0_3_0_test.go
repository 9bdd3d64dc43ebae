package fetchmesh

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

// A peer of commit 6a2397b wrote testdata/floors-0.3.0, after it showed version 900 and then, in epoch 1, version 5 of three sources.
func TestStateOfRelease030KeepsItsValuesAndFloors(t *testing.T) {
	t.Parallel()
	const alice = privateScope + `,"headers":{"User":"alice"}`
	type testCase struct {
		key, members  string
		cachedVersion uint64
	}
	runConcurrently(t, map[string]testCase{
		"public":                {"public", publicScope, 5},
		"public turned private": {"public", privateScope, 0},
		"header":                {"header", alice, 0},
		"header with an owner":  {"header", alice + `,"owner":"alice"`, 0},
		"Fetch":                 {"fetch", privateScope, 0},
		"Fetch with an owner":   {"fetch", privateScope + `,"owner":"alice"`, 0},
	}, func(t *testing.T, c testCase) {
		directory, document := copyDirectory(t, "testdata/floors-0.3.0"), buildTimedSource(c.key, "http://127.0.0.1:8100", c.members)
		var version, requestCount atomic.Int64
		version.Store(4)
		subscription := subscribeFeed(t, startMesh(t, Options{StateDirectory: directory}), parseFeed(t, document, FeedOptions[[]byte]{Fetch: replyWith(func() string {
			requestCount.Add(1)
			return fmt.Sprintf(`{"v":%d,"t":%d}`, version.Load(), 1700000000996+version.Load())
		})}))
		meshtest.WaitUntil(t, "a lower version has been refused", func() bool {
			requireLoading(t, subscription, 0, c.cachedVersion)
			return requestCount.Load() >= 2 || t.Failed()
		})
		version.Store(6)
		if state := waitForVersion(t, subscription, 6); state.Epoch <= 1 {
			t.Errorf("got epoch %d, expected one above the stored epoch 1", state.Epoch)
		}
	})
}
