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
			expectedCount := int64(2)
			if strings.Contains(string(documents[index]), `"block"`) {
				expectedCount = 3 // Two checks of the chain precede the first block.
			}
			meshtest.WaitUntil(t, "the lagging provider has answered", func() bool {
				requireLoading(t, subscription, 0, 0)
				return requestCounts[index].Load() >= expectedCount || t.Failed()
			})
		}
		mesh.Close()
	}
	// No subscriber gets a value that names no scope, so the file has to show that it is kept.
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

// The stored version is 1079. Release 0.3.0 took the responses for another user's numbering after 40 s.
func TestPrivateValueOfRelease010IsTheFloorAgainstAStuckReplica(t *testing.T) {
	t.Parallel()
	var documents []json.RawMessage
	text, err := os.ReadFile("testdata/state-0.1.0/sources.json")
	if err != nil || json.Unmarshal(text, &documents) != nil {
		t.Fatalf("cannot load the fixture: %v", err)
	}
	feed := parseFeed(t, string(documents[1]), FeedOptions[[]byte]{Fetch: replyWith(func() string { return `{"version":1042,"price":1}` })})
	requireLoading(t, subscribeFeed(t, startMesh(t, Options{StateDirectory: copyDirectory(t, "testdata/state-0.1.0")}), feed), 2*longLag, 0)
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
	first := waitForStatus(t, subscription, StatusLive)
	base.Store(0)
	meshtest.WaitUntil(t, "the restarted numbering is shown", func() bool { return subscription.State().Version < 1000 })
	mesh.Close()
	before := subscription.State()
	if before.Epoch != first.Epoch+1 {
		t.Errorf("got epoch %d after the restart of the numbering, expected %d", before.Epoch, first.Epoch+1)
	}
	state := waitForStatus(t, subscribeFeed(t, startMesh(t, Options{StateDirectory: directory}), feed), StatusLive)
	if state.Epoch <= before.Epoch || state.Version < before.Version || state.Version >= 1000 {
		t.Errorf("got epoch %d and version %d, expected an epoch above %d from version %d on", state.Epoch, state.Version, before.Epoch, before.Version)
	}
}
