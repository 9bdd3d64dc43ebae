package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func TestValueOfAnotherProcessWithFetchIsTheFloorAndHiddenUntilConfirmed(t *testing.T) {
	encoded := []byte("record")
	stored := storedValue{record: encoded, ownerTag: computeOwnerTag(&owner{fetchID: []byte("earlier process")}, encoded)}
	floor := separateForeignValue(&owner{fetchID: []byte(processID)}, &stored)
	if stored.record == nil {
		t.Fatal("the core does not get the stored record")
	}
	for index, step := range []struct {
		status             core.Status
		isPending, isShown bool
	}{{core.StatusUnconfirmed, false, false}, {core.StatusLive, true, false}, {core.StatusLive, false, true}, {core.StatusExpired, false, true}} {
		state := State{Record: &core.Record{}, Origin: core.OriginStorage, Status: step.status}
		if floor.hideRestored(&state, step.isPending); (state.Record != nil) != step.isShown {
			t.Errorf("step %d, %+v: got record %v", index, step, state.Record)
		}
	}
}

func TestHiddenValueThatTheProviderContradictsIsLeftInANewEpoch(t *testing.T) {
	t.Parallel()
	var version atomic.Int64
	version.Store(7)
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintf(writer, `{"v":%d}`, version.Load()) }))
	document := `{"key":"k","scope":"private","url":"` + url + `","response":{"version":"v"},"timing":{"mode":"sampled","periodMs":200}}`
	n := startNode(t, meshtest.StartTracker(t), Options{})
	first, feed := subscribeDocument(t, n, document)
	waitUntilLive(t, first, 7)
	first.Close()
	version.Store(6)
	stored, _ := n.store.load(first.id, 0)
	stored.ownerTag = computeOwnerTag(&owner{credentials: feed.Source.AppendCredentials(nil), fetchID: []byte("earlier process")}, stored.record)
	if err := n.store.save(map[core.FeedID]storedValue{first.id: stored}); err != nil {
		t.Fatal(err)
	}
	second, _ := subscribeDocument(t, n, document)
	n.limitHiddenValue(second.id, second.watch, stored, 0)
	if state := waitUntilLive(t, second, 0); state.Epoch != 1 || state.Record.Version != 6 {
		t.Errorf("got epoch %d and version %d, expected 1 and 6", state.Epoch, state.Record.Version)
	}
}

func TestRecordOfAnEarlierReleaseIsHiddenFromAFeedWithCredentials(t *testing.T) {
	knownbug.ExpectFailure(t, "web-4", "the record of an unknown owner is shown", func(t *testing.T) {
		stored := storedValue{record: []byte("record")}
		if floor := separateForeignValue(&owner{credentials: []byte("bob")}, &stored); !floor.isRestoredHidden && stored.record != nil {
			t.Error("the record of an unknown owner is shown")
		}
	})
}

// tooling-12.
func TestRecordThatARollbackHasWrittenStaysTheFloor(t *testing.T) {
	s, err := openStore(t.TempDir())
	requireSuccess(t, err)
	defer s.close()
	alice := &owner{credentials: []byte("alice")}
	requireSuccess(t, s.save(map[core.FeedID]storedValue{1: {record: []byte("first"), ownerTag: computeOwnerTag(alice, []byte("first"))}}))
	requireSuccess(t, s.(diskStore).database.Update(func(transaction *bbolt.Tx) error {
		return errors.Join(putEntry(transaction, recordsBucket, 1, []byte("later")), putEntry(transaction, savedBucket, 1, binary.BigEndian.AppendUint64(nil, 1)))
	}))
	stored, err := s.load(1, 0)
	requireSuccess(t, err)
	if floor := separateForeignValue(alice, &stored); !floor.isRestoredHidden || string(stored.record) != "later" {
		t.Errorf("got %+v and the record %q, expected the later record, hidden", floor, stored.record)
	}
}

// durable-8.
func TestPrivateRecordWithoutItsContentStaysTheFloor(t *testing.T) {
	alice, whole := &owner{credentials: []byte("alice")}, (&core.Record{Version: 7, HasContent: true, Content: []byte("balance")}).Encode()
	stored := storedValue{record: record.CutAnnouncement(whole), ownerTag: computeOwnerTag(alice, whole)}
	if floor := separateForeignValue(alice, &stored); !floor.isRestoredHidden || stored.record == nil {
		t.Errorf("got %+v and the record %q, expected the announcement, hidden", floor, stored.record)
	}
}
