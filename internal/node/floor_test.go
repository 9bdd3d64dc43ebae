package node

import (
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

// startVersionServer returns the document of a private source whose responses have version.
func startVersionServer(t *testing.T, version *atomic.Int64) string {
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintf(writer, `{"v":%d}`, version.Load()) }))
	return `{"key":"k","scope":"private","url":"` + url + `","response":{"version":"v"},"timing":{"mode":"sampled","periodMs":200}}`
}

func TestStoredValueStaysCachedWhileItsSuccessorCannotBeWritten(t *testing.T) {
	t.Parallel()
	var version atomic.Int64
	version.Store(7)
	document, n := startVersionServer(t, &version), startNode(t, meshtest.StartTracker(t), Options{})
	first, _ := subscribeDocument(t, n, document)
	epoch := waitUntilLive(t, first, 7).Epoch
	first.Close()
	version.Store(8)
	disk := &faultyStore{store: n.store}
	disk.isFailing.Store(true)
	n.call(func(core.Time) { n.store = disk })
	second, _ := subscribeDocument(t, n, document)
	meshtest.WaitUntil(t, "the failure is reported", func() bool { return second.GetState().Err != nil })
	if state := second.GetState(); state.Record != nil || state.Status == driver.StatusLive || state.Cached == nil || state.Cached.Version != 7 {
		t.Errorf("got %+v, expected no value and the cached version 7", state)
	}
	disk.isFailing.Store(false)
	if state := waitUntilLive(t, second, 8); state.Cached != nil || state.Epoch != epoch {
		t.Errorf("got %+v, expected no cached value, and the run's epoch %d", state, epoch)
	}
}

// Each run has an empty directory, so only the tracker's clock can order them.
func TestWrongDeviceClockDoesNotLowerTheEpoch(t *testing.T) {
	t.Parallel()
	var version atomic.Int64
	document, tracker := startVersionServer(t, &version), meshtest.StartTracker(t)
	const year = 365 * 24 * time.Hour
	for _, offset := range []time.Duration{year, 0, -year} {
		startedAt := time.Now()
		n := startNode(t, tracker, Options{StateDirectory: t.TempDir(), GetClockOffset: func() time.Duration { return offset }})
		subscription, _ := subscribeDocument(t, n, document)
		// The Date header counts whole seconds.
		if epoch := int64(waitUntilLive(t, subscription, 0).Epoch); epoch < startedAt.UnixMilli()-1000 || epoch > time.Now().UnixMilli()+1000+time.Since(startedAt).Milliseconds() {
			t.Errorf("clock offset %v: got epoch %d, expected the time of the start, %d", offset, epoch, startedAt.UnixMilli())
		}
	}
}

func TestStartEpochRisesAndFitsAJavaScriptNumber(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	for name, c := range map[string]struct {
		previous uint64
		now      time.Time
		expected uint64
	}{
		"empty directory":      {0, now, 1_800_000_000_000},
		"clock set back":       {1_900_000_000_000, now, 1_900_000_000_001},
		"clock before 1970":    {0, time.UnixMilli(-5), 1},
		"clock beyond 2^52":    {0, time.UnixMilli(1 << 60), 1 << 52},
		"damaged stored epoch": {1 << 63, now, 1_800_000_000_000},
	} {
		if epoch := selectStartEpoch(c.previous, c.now); epoch != c.expected {
			t.Errorf("%s: got %d, expected %d", name, epoch, c.expected)
		}
	}
}

// The fixture's URL belongs to no server of this test, so the feeds are not subscribed.
func TestPrivateValueOfRelease030IsCachedOnlyForItsCredentials(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireSuccess(t, os.CopyFS(directory, os.DirFS("../../testdata/floors-0.3.0")))
	n := startNode(t, meshtest.StartTracker(t), Options{StateDirectory: directory})
	for members, expected := range map[string]storedRole{
		`"key":"header","headers":{"User":"alice"}`:             roleCached,
		`"key":"header","headers":{"User":"bob"}`:               roleOtherCredentials,
		`"key":"header","headers":{"User":"bob"},"owner":"bob"`: roleOtherCredentials,
		`"key":"fetch"`: roleFloor,
	} {
		source, err := provider.ParseSource([]byte(`{` + members + `,"scope":"private","url":"http://127.0.0.1:8100","response":{"version":"v","publishedAt":"t"},"timing":{"mode":"sampled","periodMs":200}}`))
		requireSuccess(t, err)
		feed, err := source.NewFeed(nil)
		requireSuccess(t, err)
		floor, err := n.loadFloor(feed.Descriptor.ComputeID("test"), &Feed{Feed: feed})
		requireSuccess(t, err)
		if cached := floor.decodeCachedRecord(); floor.role != expected || floor.epoch != 1 || (cached != nil) != (expected == roleCached) {
			t.Errorf("%s: got role %d, epoch %d and the cached record %+v, expected role %d and epoch 1", members, floor.role, floor.epoch, cached, expected)
		}
	}
}

func TestPrivateRecordWithoutItsContentStaysTheFloor(t *testing.T) {
	source, err := provider.ParseSource([]byte(`{"key":"k","scope":"private","url":"http://api.test","headers":{"User":"alice"}}`))
	requireSuccess(t, err)
	feed, whole := &Feed{Feed: &provider.Feed{Source: source}}, (&core.Record{Version: 7, HasContent: true, Content: []byte("balance")}).Encode()
	if role := classifyStoredValue(feed, storedValue{record: record.CutAnnouncement(whole), ownerTag: computeOwnerTag(feed, whole)}); role == roleOtherCredentials {
		t.Errorf("got role %d, expected that of the same credentials", role)
	}
}

// Alice's version 50 is older than any replica's lag, and the same Fetch function now adds Bob's credentials.
func TestOldFloorOfAnUnknownUserYieldsOnlyToAVersionFarBelowIt(t *testing.T) {
	t.Parallel()
	subscribeBelowOldFloor := func(nextVersion int64) *Subscription {
		var version atomic.Int64
		version.Store(50)
		source, err := provider.ParseSource([]byte(startVersionServer(t, &version)))
		requireSuccess(t, err)
		declared, err := source.NewFeed(nil)
		requireSuccess(t, err)
		n, feed := startNode(t, meshtest.StartTracker(t), Options{}), Feed{Feed: declared, Fetch: http.DefaultClient.Do}
		subscription, err := n.Subscribe(feed)
		requireSuccess(t, err)
		waitUntilLive(t, subscription, 50)
		subscription.Close()
		stored := n.store.(*memoryStore)
		stored.mutex.Lock()
		value := stored.values[subscription.id]
		value.savedAt = value.savedAt.Add(-record.MaxReplicaLag)
		stored.values[subscription.id] = value
		stored.mutex.Unlock()
		version.Store(nextVersion)
		subscription, err = n.Subscribe(feed)
		requireSuccess(t, err)
		return subscription
	}
	near, far := subscribeBelowOldFloor(45), subscribeBelowOldFloor(7)
	waitUntilLive(t, far, 7)
	meshtest.WaitUntil(t, "the version just below the floor has been judged", func() (isJudged bool) {
		near.readLocked(func() { isJudged = near.watch.pending != nil || near.watch.shown.Record != nil })
		return isJudged
	})
	near.readLocked(func() {
		if near.watch.foreignFloor == nil {
			t.Error("version 45 has passed the floor 50")
		}
	})
}
