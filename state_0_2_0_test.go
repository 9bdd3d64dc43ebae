package fetchmesh

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func buildStoredSource(scope string) string {
	return `{"key":"` + scope + `","scope":"` + scope + `","trust":"trustPeers","url":"http://api.test","response":{"version":"v"},"timing":{"mode":"sampled","periodMs":500}}`
}

// A peer of commit 002b095 wrote testdata/state-0.2.0, after it showed versions 1 to 5 of the public and of the private source.
func TestStateOfRelease020OpensWhole(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS("testdata/state-0.2.0")); err != nil {
		t.Fatal(err)
	}
	mesh := startMesh(t, Options{StateDirectory: directory, MaxRequestsPerMinute: new(0.0)})
	feeds, subscriptions := map[string]*Feed[[]byte]{}, map[string]*Subscription[[]byte]{}
	for _, scope := range []string{"private", "public"} {
		// The cap forbids every request.
		feeds[scope] = parseFeed(t, buildStoredSource(scope), FeedOptions[[]byte]{Fetch: replyWith(func() string { return "" })})
		subscriptions[scope] = subscribeFeed(t, mesh, feeds[scope])
	}
	var calls sync.WaitGroup
	for version := uint64(1); version <= 5; version++ {
		calls.Go(func() {
			content := fmt.Sprintf(`{"v":%d}`, version)
			hash := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
			if value, err := GetByHash(t.Context(), mesh, feeds["public"], version, hash); err != nil || string(value.Data) != content {
				t.Errorf("held version %d: got %s with error %v", version, value.Data, err)
			}
		})
	}
	calls.Wait()
	// The records name neither a scope nor an owner. The next test shows that they are the floors.
	for _, subscription := range subscriptions {
		requireLoading(t, subscription, 0, 0)
	}
}

func TestValueOfRelease020IsOnlyAFloor(t *testing.T) {
	t.Parallel()
	private := buildStoredSource("private")
	runConcurrently(t, map[string]string{
		"public":                buildStoredSource("public"),
		"private":               private,
		"private with an owner": strings.Replace(private, privateScope, privateScope+`,"owner":"alice"`, 1),
		"private turned public": strings.Replace(private, privateScope, `"scope":"public"`, 1),
	}, func(t *testing.T, document string) {
		for _, body := range []string{`{"v":5}`, `{"v":6,"user":"bob"}`} {
			var isCurrent atomic.Bool
			var requestCount atomic.Int64
			feed := parseFeed(t, document, FeedOptions[[]byte]{Fetch: replyWith(func() string {
				if requestCount.Add(1); isCurrent.Load() {
					return body
				}
				return `{"v":4}`
			})})
			subscription := subscribeFeed(t, startMesh(t, Options{StateDirectory: copyDirectory(t, "testdata/state-0.2.0")}), feed)
			meshtest.WaitUntil(t, "a lower version has been refused", func() bool {
				requireLoading(t, subscription, 0, 0)
				return requestCount.Load() >= 2 || t.Failed()
			})
			isCurrent.Store(true)
			if state := waitForStatus(t, subscription, StatusLive); string(state.Data) != body {
				t.Errorf("got %s, expected %s", state.Data, body)
			}
		}
	})
}

func TestPrivateValueOfRelease020IsHiddenFromASourceThatHasBecomePublic(t *testing.T) {
	t.Parallel()
	document := strings.Replace(buildStoredSource("private"), privateScope, `"scope":"public"`, 1)
	feed := parseFeed(t, document, FeedOptions[[]byte]{Fetch: replyWith(func() string { return "" })})
	requireLoading(t, subscribeFeed(t, startMesh(t, Options{StateDirectory: copyDirectory(t, "testdata/state-0.2.0")}), feed), longLag, 0)
}

// Release 0.2.0 stored no checksums, and a provider's record has no signature of a fetcher.
func TestFlippedVersionInAStateOfRelease020IsNeverShown(t *testing.T) {
	t.Parallel()
	runConcurrently(t, map[string]bool{"signed by a fetcher": true, "not signed by a fetcher": false}, func(t *testing.T, hasSigner bool) {
		directory := copyDirectory(t, "testdata/state-0.2.0")
		database, err := bbolt.Open(filepath.Join(directory, "state.db"), 0o600, nil)
		if err != nil {
			t.Fatal(err)
		}
		err = database.Update(func(transaction *bbolt.Tx) error {
			bucket, flipped := transaction.Bucket([]byte("records")), map[string][]byte{}
			err := bucket.ForEach(func(key, encoded []byte) error {
				stored, err := record.Decode(encoded)
				if err != nil {
					return err
				}
				if stored.Version ^= 2; !hasSigner {
					stored.Signer = nil
				}
				flipped[string(key)] = stored.Encode()
				return nil
			})
			for key, encoded := range flipped {
				err = errors.Join(err, bucket.Put([]byte(key), encoded))
			}
			return err
		})
		if err = errors.Join(err, database.Close()); err != nil {
			t.Fatal(err)
		}
		var body atomic.Value
		body.Store(`{"v":5}`)
		feed := parseFeed(t, buildStoredSource("public"), FeedOptions[[]byte]{Fetch: replyWith(func() string { return body.Load().(string) })})
		subscription := subscribeFeed(t, startMesh(t, Options{StateDirectory: directory}), feed)
		requireLoading(t, subscription, longLag, 0)
		body.Store(`{"v":8}`)
		waitForVersion(t, subscription, 8)
	})
}
