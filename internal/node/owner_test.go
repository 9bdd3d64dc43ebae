package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/provider"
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
		status             driver.Status
		isPending, isShown bool
	}{{driver.StatusUnconfirmed, false, false}, {driver.StatusLive, true, false}, {driver.StatusLive, false, true}, {driver.StatusExpired, false, true}} {
		state := State{Record: &core.Record{}, Origin: driver.OriginStorage, Status: step.status}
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

// web-4, disks-5. Only a feed that may have credentials leaves the floor after a timeout.
func TestRecordOfAnEarlierReleaseIsHiddenFromEveryPrivateFeed(t *testing.T) {
	for members, expected := range map[string]bool{
		`"url":"http://api.test/alice"`:                           false,
		`"url":"http://api.test","headers":{"Authorization":"b"}`: true,
		`"url":"http://api.test/{k}","secrets":{"k":"bob"}`:       true,
		`"url":"http://bob@api.test"`:                             true,
		`"url":"http://api.test/bob","endpointGroup":"accounts"`:  true,
	} {
		source, err := provider.ParseSource([]byte(`{"key":"k","scope":"private",` + members + `}`))
		requireSuccess(t, err)
		feed, err := source.NewFeed(nil)
		requireSuccess(t, err)
		stored := storedValue{record: []byte("record")}
		if floor := separateForeignValue(selectOwner(1, &Feed{Feed: feed}), &stored); !floor.isRestoredHidden || floor.isFloorPermanent == expected || stored.record == nil {
			t.Errorf("%s: got %+v and the record %q, expected the record hidden, with isFloorPermanent %t", members, floor, stored.record, !expected)
		}
	}
}

func TestHiddenValueOfAnEarlierReleaseHasATimeoutForAFeedWithoutCredentials(t *testing.T) {
	knownbug.ExpectFailure(t, "retest-2", "has no timeout", func(t *testing.T) {
		source, err := provider.ParseSource([]byte(`{"key":"k","scope":"private","url":"http://api.test/account"}`))
		requireSuccess(t, err)
		feed, err := source.NewFeed(nil)
		requireSuccess(t, err)
		if separateForeignValue(selectOwner(1, &Feed{Feed: feed}), &storedValue{record: []byte("record")}).isFloorPermanent {
			t.Error("the floor, which may be another user's, has no timeout")
		}
	})
}

func TestHiddenValueOfAnEarlierReleaseStaysTheFloorWhileAReplicaApproachesIt(t *testing.T) {
	stored := storedValue{record: (&core.Record{Version: 1079, PublishedAt: 900_000}).Encode()}
	for _, test := range []struct {
		previous, latest core.Record
		expected         bool
	}{
		{core.Record{Version: 1022}, core.Record{Version: 1042}, true},
		{core.Record{Version: 1042}, core.Record{Version: 1042}, false},
		{core.Record{Version: 7}, core.Record{Version: 27}, false},
		{core.Record{Version: 1075, PublishedAt: 1000}, core.Record{Version: 1075, PublishedAt: 1000}, false},
		{core.Record{Version: 7, PublishedAt: 800_000}, core.Record{Version: 8, PublishedAt: 820_000}, true},
		{core.Record{Version: 1022, PublishedAt: 1000}, core.Record{Version: 1042, PublishedAt: 21_000}, false},
	} {
		var floor foreignFloor
		if !floor.checkCatchUp(nil, stored) || !floor.checkCatchUp(&test.previous, stored) || floor.checkCatchUp(&test.latest, stored) != test.expected {
			t.Errorf("from %+v to %+v: expected %t after two checks that pass", test.previous, test.latest, test.expected)
		}
	}
}

// A replica that lags for longer than hiddenValueTimeout needs this floor.
func TestValueOfTheOtherScopeIsTheFloor(t *testing.T) {
	knownbug.ExpectFailure(t, "durable-5", "is no floor", func(t *testing.T) {
		stored := storedValue{record: (&core.Record{Version: 7, HasContent: true, Content: []byte("1")}).Encode(), ownerTag: publicOwnerTag}
		if separateForeignValue(&owner{}, &stored); stored.record == nil {
			t.Error("the public record is no floor of the private feed, so a lower version starts an epoch")
		}
	})
}

// durable-5.
func TestLowerVersionWaitsAfterAChangeOfScope(t *testing.T) {
	t.Parallel()
	for _, scopes := range [][2]string{{"public", "private"}, {"private", "public"}} {
		t.Run(scopes[1], func(t *testing.T) {
			t.Parallel()
			var version atomic.Int64
			version.Store(7)
			url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintf(writer, `{"v":%d}`, version.Load()) }))
			n := startNode(t, meshtest.StartTracker(t), Options{})
			subscribeInScope := func(scope string) *Subscription {
				subscription, _ := subscribeDocument(t, n, `{"key":"k","scope":"`+scope+`","trust":"trustPeers","url":"`+url+`","response":{"version":"v"},"timing":{"mode":"sampled","periodMs":200}}`)
				return subscription
			}
			first := subscribeInScope(scopes[0])
			waitUntilLive(t, first, 7)
			first.Close()
			version.Store(6)
			second := subscribeInScope(scopes[1])
			meshtest.WaitUntil(t, "the core has the lagging response", func() (hasRecord bool) {
				n.call(func(core.Time) { hasRecord = n.peer.GetLatestRecord(second.id) != nil })
				return hasRecord
			})
			time.Sleep(5 * time.Second)
			if state := second.GetState(); state.Record != nil || state.Status == driver.StatusLive {
				t.Errorf("got a value in epoch %d with status %v, expected none below version 7", state.Epoch, state.Status)
			}
			version.Store(8)
			if state := waitUntilLive(t, second, 8); state.Epoch != 0 {
				t.Errorf("got epoch %d, expected 0", state.Epoch)
			}
		})
	}
}

// backups-1.
func TestOneLowerResponseAfterAChangeOfScopeStartsNoEpoch(t *testing.T) {
	t.Parallel()
	var isChanged atomic.Bool
	var requestCount atomic.Int64
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		switch {
		case !isChanged.Load():
			fmt.Fprint(writer, `{"v":7}`)
		case requestCount.Add(1) == 1:
			fmt.Fprint(writer, `{"v":6}`)
		default:
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	n := startNode(t, meshtest.StartTracker(t), Options{})
	subscribeInScope := func(scope string) *Subscription {
		subscription, _ := subscribeDocument(t, n, `{"key":"k","scope":"`+scope+`","trust":"trustPeers","url":"`+url+`","response":{"version":"v"},"timing":{"mode":"sampled","periodMs":200}}`)
		return subscription
	}
	first := subscribeInScope("private")
	waitUntilLive(t, first, 7)
	first.Close()
	isChanged.Store(true)
	second := subscribeInScope("public")
	meshtest.WaitUntil(t, "a request has followed the lower version", func() bool { return requestCount.Load() > 1 })
	time.Sleep(hiddenValueTimeout + 2*time.Second)
	if state := second.GetState(); state.Record != nil {
		t.Errorf("got version %d in epoch %d, expected no value", state.Record.Version, state.Epoch)
	}
}

// retest-2. A constant as_of can be a stuck replica's, and a current one cannot.
func TestCurrentAsOfEndsTheFloorOfAnEarlierReleaseForAFeedWithoutCredentials(t *testing.T) {
	t.Parallel()
	var isRestarted atomic.Bool
	publishedAt := time.Now().Add(-time.Hour).UnixMilli()
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		version, asOf := int64(1010), time.Now().UnixMilli()
		if isRestarted.Load() {
			if version = 7; request.URL.Path == "/stuck" {
				asOf = publishedAt
			}
		}
		fmt.Fprintf(writer, `{"v":%d,"t":%d,"a":%d,"c":%[1]d}`, version, publishedAt+(version-7)*1000, asOf)
	}))
	n := startNode(t, meshtest.StartTracker(t), Options{StateDirectory: t.TempDir()})
	subscribePath := func(path string) *Subscription {
		subscription, _ := subscribeDocument(t, n, `{"key":"`+path+`","scope":"private","url":"`+url+`/`+path+
			`","response":{"version":"v","publishedAt":"t","asOf":"a","content":"c"},"timing":{"mode":"sampled","periodMs":1000}}`)
		return subscription
	}
	for _, path := range []string{"stuck", "current"} {
		first := subscribePath(path)
		waitUntilLive(t, first, 1010)
		first.Close()
		requireSuccess(t, n.store.(diskStore).database.Update(func(transaction *bbolt.Tx) error {
			return errors.Join(deleteEntry(transaction, ownersBucket, first.id), putChecksum(transaction, first.id))
		}))
	}
	isRestarted.Store(true)
	stuck, current := subscribePath("stuck"), subscribePath("current")
	time.Sleep(2 * hiddenValueTimeout)
	if state := waitUntilLive(t, current, 0); state.Epoch != 1 || state.Record.Version != 7 {
		t.Errorf("got epoch %d and version %d, expected 1 and 7", state.Epoch, state.Record.Version)
	}
	time.Sleep(time.Second)
	if state := stuck.GetState(); state.Record != nil {
		t.Errorf("got version %d behind a stuck replica, expected no value", state.Record.Version)
	}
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

// disks-4.
func TestHiddenValueStaysTheFloorWhileAReplicaOfASlowFeedIsOneVersionBehind(t *testing.T) {
	for _, periodMs := range []int64{0, 60_000, 3_600_000} {
		stored := storedValue{record: (&core.Record{Version: 1010, PublishedAt: 10 * periodMs}).Encode()}
		var floor foreignFloor
		checkCount := 0
		for checkCount < 100 && floor.checkCatchUp(&core.Record{Version: 1009, PublishedAt: 9 * periodMs}, stored) {
			checkCount++
		}
		if expected := int(maxCatchUpTime / hiddenValueTimeout); checkCount != expected {
			t.Errorf("period of %d ms: the floor lasted for %d checks, expected %d", periodMs, checkCount, expected)
		}
	}
}

// disks-7.
func TestValueOfAnotherOwnerKeepsTheMarkOfACopy(t *testing.T) {
	encoded := (&core.Record{Version: 7, HasContent: true, Content: []byte("balance")}).Encode()
	stored := storedValue{record: encoded, ownerTag: computeOwnerTag(&owner{credentials: []byte("old token")}, encoded), isFromCopy: true}
	if separateForeignValue(&owner{credentials: []byte("new token")}, &stored); stored.record != nil || !stored.isFromCopy {
		t.Errorf("got %+v, expected isFromCopy and no record", stored)
	}
}

// disks-10. Without a timeout on the floor, only the confirmation can show the value.
func TestResponseThatIsNotLiveConfirmsAHiddenValue(t *testing.T) {
	t.Parallel()
	body := fmt.Sprintf(`{"v":7,"t":%d}`, time.Now().Add(-time.Hour).UnixMilli())
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, body) }))
	document := `{"key":"k","scope":"private","url":"` + url + `","response":{"version":"v","publishedAt":"t"},"timing":{"mode":"declared","periodMs":500}}`
	n := startNode(t, meshtest.StartTracker(t), Options{StateDirectory: t.TempDir()})
	first, _ := subscribeDocument(t, n, document)
	meshtest.WaitUntil(t, "the response shows", func() bool { return first.GetState().Record != nil })
	first.Close()
	requireSuccess(t, n.store.(diskStore).database.Update(func(transaction *bbolt.Tx) error {
		return errors.Join(deleteEntry(transaction, ownersBucket, first.id), putChecksum(transaction, first.id))
	}))
	second, _ := subscribeDocument(t, n, document)
	meshtest.WaitUntil(t, "the confirmed value shows", func() bool { return second.GetState().Record != nil })
	if state := second.GetState(); state.Record.Version != 7 || state.Epoch != 0 || state.Status == driver.StatusLive {
		t.Errorf("got %+v, expected version 7 in epoch 0, not live", state)
	}
}
