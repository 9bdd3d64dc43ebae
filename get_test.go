package fetchmesh

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func TestEachContentOfAReorgIsSavedAndRetrievedByItsHash(t *testing.T) {
	t.Parallel()
	var body atomic.Value
	var savedHashes sync.Map
	feed := parseFeed(t, buildSampledSource("http://api.test", `,"hasReorgs":true,"response":{"version":"v"}`),
		FeedOptions[[]byte]{Fetch: replyWith(func() string { return body.Load().(string) })})
	options := Options{Trackers: []string{meshtest.StartTracker(t)}, OnEvent: func(event Event) {
		if event.Type == "saved" {
			savedHashes.Store(event.Hash, true)
		}
	}}
	var watcher *Mesh
	for range 3 {
		options.StateDirectory = t.TempDir()
		watcher = startMesh(t, options)
	}
	bodies, hashes := []string{`{"v":7,"fork":"a"}`, `{"v":7,"fork":"b"}`}, []string{}
	body.Store(bodies[0])
	subscription := subscribeFeed(t, watcher, feed)
	for _, expected := range bodies {
		body.Store(expected)
		meshtest.WaitUntil(t, expected+" is shown and saved", func() bool {
			state := subscription.State()
			_, isSaved := savedHashes.Load(state.Hash)
			return string(state.Content) == expected && isSaved
		})
		hashes = append(hashes, subscription.State().Hash)
	}

	caller := startMesh(t, Options{Trackers: options.Trackers, ReceiveOnly: true})
	for index, hash := range []string{hashes[0], strings.ToUpper(hashes[1])} {
		if value, err := GetByHash(t.Context(), caller, feed, 7, hash); err != nil || string(value.Content) != bodies[index] || value.Hash != hashes[index] {
			t.Errorf("GetByHash returned %s with error %v, expected %s", value.Content, err, bodies[index])
		}
	}
	_, err := Get(t.Context(), caller, feed, 7)
	unconfirmed, isUnconfirmed := errors.AsType[*UnconfirmedVersionError[[]byte]](err)
	if !isUnconfirmed {
		t.Fatalf("Get returned the error %v, expected an UnconfirmedVersionError", err)
	}
	var found []string
	for _, value := range unconfirmed.Values {
		found = append(found, string(value.Data))
	}
	if slices.Sort(found); !slices.Equal(found, bodies) || !strings.Contains(err.Error(), hashes[0]) {
		t.Errorf("the error %q has %q, expected %q", err, found, bodies)
	}
	for _, hash := range []string{"", hashes[0][2:], "0x" + hashes[0]} {
		if _, err := GetByHash(t.Context(), caller, feed, 7, hash); !strings.Contains(fmt.Sprint(err), "expected 64 hex digits") {
			t.Errorf("hash %q gave the error %v, expected it to be refused", hash, err)
		}
	}
}

// A peer of commit 6a2397b wrote testdata/held-0.3.0, after it had held versions 1 to 5.
func TestVersionsThatRelease030HeldAreRetrievedByAnotherPeer(t *testing.T) {
	t.Parallel()
	directory, trackers := t.TempDir(), []string{meshtest.StartTracker(t)}
	if err := os.CopyFS(directory, os.DirFS("testdata/held-0.3.0")); err != nil {
		t.Fatal(err)
	}
	startMesh(t, Options{Trackers: trackers, StateDirectory: directory})
	caller := startMesh(t, Options{Trackers: trackers, ReceiveOnly: true})
	feed := parseFeed(t, buildSampledSource("http://api.test", `,"response":{"version":"v"}`), FeedOptions[[]byte]{})
	for version := uint64(1); version <= 5; version++ {
		content := fmt.Appendf(nil, `{"v":%d}`, version)
		if value, err := GetByHash(t.Context(), caller, feed, version, fmt.Sprintf("%x", sha256.Sum256(content))); err != nil || !bytes.Equal(value.Content, content) {
			t.Errorf("GetByHash of version %d returned %s with error %v", version, value.Content, err)
		}
	}
	requireListedContent(t, caller, feed, 1, []byte(`{"v":1}`))
}

// requireListedContent fails unless a Get by caller, which does not watch feed, ends in an error with only expected.
func requireListedContent(t *testing.T, caller *Mesh, feed *Feed[[]byte], version uint64, expected []byte) {
	t.Helper()
	_, err := Get(t.Context(), caller, feed, version)
	if unconfirmed, isUnconfirmed := errors.AsType[*UnconfirmedVersionError[[]byte]](err); !isUnconfirmed || len(unconfirmed.Values) != 1 || !bytes.Equal(unconfirmed.Values[0].Data, expected) {
		t.Errorf("Get of version %d returned the error %v, expected one that lists only %s", version, err, expected)
	}
}
