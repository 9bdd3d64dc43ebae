package fetchmesh

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

// `fetchmesh peer` of release 0.1.0 wrote testdata/state-0.1.0/state.db, after it showed version 1079 of each source in sources.json.
func TestStateOfRelease010KeepsItsVersionFloor(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var documents []json.RawMessage
	text, err := os.ReadFile("testdata/state-0.1.0/sources.json")
	if err != nil || json.Unmarshal(text, &documents) != nil || os.CopyFS(directory, os.DirFS("testdata/state-0.1.0")) != nil {
		t.Fatalf("cannot load the fixture: %v", err)
	}
	for range 2 {
		mesh := startMesh(t, Options{StateDirectory: directory})
		var subscriptions []*Subscription[[]byte]
		requestCounts := make([]atomic.Int64, len(documents))
		for index, document := range documents {
			lagging := FeedOptions[[]byte]{Fetch: replyWith(func() string {
				requestCounts[index].Add(1)
				return fmt.Sprintf(`{"version":1042,"price":1,"result":{"number":"0x412","timestamp":"0x6b000000","hash":"%064[1]d","parentHash":"%064[1]d"}}`, 0)
			})}
			subscriptions = append(subscriptions, subscribeFeed(t, mesh, parseFeed(t, string(document), lagging)))
			staging := parseFeed(t, strings.Replace(string(document), "127.0.0.1:8100", "staging.test", 1), FeedOptions[[]byte]{Fetch: replyWith(func() string { return "" })})
			if state := subscribeFeed(t, mesh, staging).State(); state.HasValue {
				t.Errorf("source %d: another endpoint got the stored version %d", index, state.Version)
			}
		}
		for index, subscription := range subscriptions {
			// The Fetch of a private feed may be another user's, so its stored value is only the floor.
			isHidden := strings.Contains(string(documents[index]), `"private"`)
			expectedCount := int64(2)
			if strings.Contains(string(documents[index]), `"block"`) {
				expectedCount = 3 // Two checks of the chain precede the first block.
			}
			meshtest.WaitUntil(t, "the lagging provider has answered", func() bool {
				state := subscription.State()
				if state.HasValue && (isHidden || state.Version != 1079 || state.Origin != OriginStorage || state.Status != StatusStale) {
					t.Fatalf("source %d: got %+v, expected the stored version 1079, stale", index, state)
				}
				return state.HasValue != isHidden && requestCounts[index].Load() >= expectedCount
			})
		}
		mesh.Close()
	}
	// disks-5. No subscriber gets the private value unconfirmed, so the file has to show that it is kept.
	database, err := bbolt.Open(filepath.Join(directory, "state.db"), 0o600, &bbolt.Options{ReadOnly: true})
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	keptCount := 0
	err = database.View(func(transaction *bbolt.Tx) error {
		return transaction.Bucket([]byte("records")).ForEach(func(_, encoded []byte) error {
			stored, err := record.Decode(encoded)
			if err == nil && stored.Version == 1079 && stored.HasContent {
				keptCount++
			}
			return err
		})
	})
	if err != nil || keptCount != len(documents) {
		t.Errorf("got %d records of version 1079 with error %v, expected %d", keptCount, err, len(documents))
	}
}

// The stored version is 1079. Another user's numbering gives the same responses, and is followed after 40 s.
func TestPrivateValueOfRelease010IsTheFloorAgainstAStuckReplica(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "lag-11", "expected no version under 1079", func(t *testing.T) {
		directory := t.TempDir()
		var documents []json.RawMessage
		text, err := os.ReadFile("testdata/state-0.1.0/sources.json")
		if err != nil || json.Unmarshal(text, &documents) != nil || os.CopyFS(directory, os.DirFS("testdata/state-0.1.0")) != nil {
			t.Fatalf("cannot load the fixture: %v", err)
		}
		feed := parseFeed(t, string(documents[1]), FeedOptions[[]byte]{Fetch: replyWith(func() string { return `{"version":1042,"price":1}` })})
		subscription := subscribeFeed(t, startMesh(t, Options{StateDirectory: directory}), feed)
		for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			if state := subscription.State(); state.HasValue && state.Version < 1079 {
				t.Fatalf("got version %d in epoch %d, expected no version under 1079", state.Version, state.Epoch)
			}
		}
	})
}

func TestEpochSurvivesARestart(t *testing.T) {
	t.Parallel()
	directory, startedAt := t.TempDir(), time.Now().UnixMilli()
	var base atomic.Int64
	base.Store(1000)
	feed := parseFeed(t, `{"key":"k","scope":"private","url":"http://api.test","response":{"version":"v","publishedAt":"t"},"timing":{"mode":"declared","periodMs":500}}`,
		FeedOptions[[]byte]{Fetch: replyWith(func() string {
			count := (time.Now().UnixMilli() - startedAt) / 500
			return fmt.Sprintf(`{"v":%d,"t":%d}`, base.Load()+count, startedAt+500*count)
		})})
	mesh := startMesh(t, Options{StateDirectory: directory})
	subscription := subscribeFeed(t, mesh, feed)
	if state := waitForStatus(t, subscription, StatusLive); state.Epoch != 0 {
		t.Errorf("got epoch %d at the start", state.Epoch)
	}
	base.Store(0)
	meshtest.WaitUntil(t, "the restarted numbering is shown", func() bool { return subscription.State().Version < 1000 })
	mesh.Close()
	before := subscription.State()
	subscription = subscribeFeed(t, startMesh(t, Options{StateDirectory: directory}), feed)
	for _, state := range []State[[]byte]{before, subscription.State(), waitForStatus(t, subscription, StatusLive)} {
		if state.Epoch != 1 || state.Version < before.Version || state.Version >= 1000 {
			t.Errorf("got epoch %d and version %d, expected epoch 1 from version %d on", state.Epoch, state.Version, before.Version)
		}
	}
}
