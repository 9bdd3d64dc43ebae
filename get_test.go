package fetchmesh

import (
	"errors"
	"fmt"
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
