package fetchmesh

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

const (
	publicScope  = `"scope":"public","trust":"trustPeers"`
	privateScope = `"scope":"private"`
	// longLag exceeds every time for which an earlier release kept a floor of an uncertain owner against a resting replica.
	longLag = 23 * time.Second
)

var scriptedProviderKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// scriptedProvider answers every request with the version and publish time that the test has set, and signs them for the source "k".
type scriptedProvider struct {
	body         atomic.Value
	requestCount atomic.Int64
	url          string
}

func startScriptedProvider(t *testing.T) *scriptedProvider {
	p := &scriptedProvider{}
	p.url = meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		p.requestCount.Add(1)
		fmt.Fprint(writer, p.body.Load())
	}))
	return p
}

func (p *scriptedProvider) setVersion(version uint64, publishedAt time.Time) {
	content := fmt.Sprint(version)
	statement := record.AppendStatement(nil, "k", "", version, sha256.Sum256([]byte(content)), publishedAt.UnixMilli(), 0, 0)
	signature := base64.StdEncoding.EncodeToString(ed25519.Sign(scriptedProviderKey, statement))
	p.body.Store(fmt.Sprintf(`{"v":%d,"t":%d,"c":%s,"s":%q}`, version, publishedAt.UnixMilli(), content, signature))
}

func buildTimedSource(key, url, members string) string {
	return `{"key":"` + key + `",` + members + `,"url":"` + url + `","response":{"version":"v","publishedAt":"t"},"timing":{"mode":"sampled","periodMs":200}}`
}

func waitForVersion[T any](t *testing.T, subscription *Subscription[T], expected uint64) (state State[T]) {
	t.Helper()
	meshtest.WaitUntil(t, fmt.Sprintf("version %d shows", expected), func() bool {
		state = subscription.State()
		return state.HasValue && state.Version == expected
	})
	return state
}

// runUntilVersion runs a peer on directory until it shows the expected version.
func runUntilVersion(t *testing.T, directory string, feed *Feed[[]byte], expected uint64) State[[]byte] {
	t.Helper()
	mesh := startMesh(t, Options{StateDirectory: directory})
	defer mesh.Close()
	return waitForVersion(t, subscribeFeed(t, mesh, feed), expected)
}

// requireLoading fails unless subscription is loading for all of duration, with the expected cached version, which is zero for none.
func requireLoading[T any](t *testing.T, subscription *Subscription[T], duration time.Duration, expected uint64) {
	t.Helper()
	for deadline := time.Now().Add(duration); ; time.Sleep(20 * time.Millisecond) {
		state := subscription.State()
		if cached := cmp.Or(state.Cached, &Value[T]{}); state.Status != StatusLoading || state.HasValue || cached.Version != expected {
			t.Errorf("got %+v with the cached value %+v, expected no value and the cached version %d", state, state.Cached, expected)
			return
		}
		if !time.Now().Before(deadline) {
			return
		}
	}
}

func copyDirectory(t *testing.T, directory string) string {
	t.Helper()
	copied := t.TempDir()
	if err := os.CopyFS(copied, os.DirFS(directory)); err != nil {
		t.Fatal(err)
	}
	return copied
}

// runConcurrently runs the cases as subtests that all wait at the same time, whatever the flag -parallel is.
func runConcurrently[C any](t *testing.T, cases map[string]C, run func(t *testing.T, c C)) {
	var subtests sync.WaitGroup
	for name, c := range cases {
		subtests.Go(func() { t.Run(name, func(t *testing.T) { run(t, c) }) })
	}
	subtests.Wait()
}

// A directory that the lost run has never touched is a snapshot, a directory that was moved back, or an idle volume that is mounted again.
func TestOldDirectoryOfAnOfflinePeerHasOnlyACachedValue(t *testing.T) {
	t.Parallel()
	runConcurrently(t, map[string]bool{"copy": true, "snapshot": false}, func(t *testing.T, isCopy bool) {
		provider, directory := startScriptedProvider(t), t.TempDir()
		feed := parseFeed(t, buildTimedSource("k", provider.url, publicScope), FeedOptions[[]byte]{})
		provider.setVersion(48, time.Now())
		stored := runUntilVersion(t, directory, feed, 48)
		lostDirectory := copyDirectory(t, directory)
		if isCopy {
			directory, lostDirectory = lostDirectory, directory
		}
		provider.setVersion(71, time.Now())
		runUntilVersion(t, lostDirectory, feed, 71)

		refusing := meshtest.StartServer(t, http.NotFoundHandler())
		mesh := startMesh(t, Options{StateDirectory: directory, Trackers: []string{"ws" + strings.TrimPrefix(refusing, "http")}})
		subscription := subscribeFeed(t, mesh, feed)
		requireLoading(t, subscription, 6*time.Second, 48)
		if cached := subscription.State().Cached; cached != nil && (string(cached.Data) != string(stored.Data) || cached.Origin != OriginStorage || cached.Epoch != 0) {
			t.Errorf("got the cached value %+v, expected %s from storage with epoch 0", cached, stored.Data)
		}
		mesh.Close()
		if state := runUntilVersion(t, directory, feed, 71); state.Cached != nil {
			t.Errorf("got the cached value %+v beside a value", state.Cached)
		}
	})
}

func TestRestoredDirectoryDoesNotLowerTheEpoch(t *testing.T) {
	t.Parallel()
	type testCase struct {
		members string
		// isWithdrawnWhileStopped moves the withdrawal from the lost run to after it.
		isWithdrawnWhileStopped, isEmptied, areHeldVersionsLost bool
	}
	runConcurrently(t, map[string]testCase{
		"public":                         {members: publicScope},
		"private":                        {members: privateScope},
		"signed":                         {members: fmt.Sprintf(`"scope":"public","trust":{"publicKey":"%x"}`, scriptedProviderKey.Public())},
		"reorgs":                         {members: publicScope + `,"hasReorgs":true`},
		"withdrawn while stopped":        {members: publicScope, isWithdrawnWhileStopped: true},
		"all holders lost their storage": {members: publicScope, areHeldVersionsLost: true},
		"empty directory":                {members: publicScope, isEmptied: true},
	}, func(t *testing.T, c testCase) {
		provider, directory := startScriptedProvider(t), t.TempDir()
		feed := parseFeed(t, strings.Replace(buildTimedSource("k", provider.url, c.members), `"version":"v"`, `"version":"v","content":"c","signature":"s"`, 1), FeedOptions[[]byte]{})
		provider.setVersion(1010, time.Now())
		runUntilVersion(t, directory, feed, 1010)
		backup := copyDirectory(t, directory)
		if c.isEmptied {
			backup = t.TempDir()
		} else if c.areHeldVersionsLost {
			heldPaths, _ := filepath.Glob(filepath.Join(backup, "held-*.db"))
			if len(heldPaths) != 1 || os.Remove(heldPaths[0]) != nil {
				t.Fatalf("cannot remove the held versions in %v", heldPaths)
			}
		}
		provider.setVersion(1020, time.Now())
		mesh := startMesh(t, Options{StateDirectory: directory})
		subscription := subscribeFeed(t, mesh, feed)
		last := waitForVersion(t, subscription, 1020)
		if !c.isWithdrawnWhileStopped {
			firstEpoch := last.Epoch
			provider.setVersion(1012, time.Now())
			if last = waitForVersion(t, subscription, 1012); last.Epoch != firstEpoch+1 {
				t.Errorf("got epoch %d after one withdrawal, expected %d", last.Epoch, firstEpoch+1)
			}
		}
		mesh.Close()
		provider.setVersion(1015, time.Now())
		if restored := runUntilVersion(t, backup, feed, 1015); restored.Epoch <= last.Epoch || restored.Epoch >= 1<<53 {
			t.Errorf("got epoch %d after the restore, expected one above %d and below 2^53", restored.Epoch, last.Epoch)
		}
	})
}

// A replica that lags has the responses of a feed that is delayed or rests, so its version can be below that of the lost run.
func TestRestoredDirectoryBehindALaggingReplicaIsStaleInALaterEpoch(t *testing.T) {
	t.Parallel()
	type testCase struct {
		hasRecord      bool
		replicaVersion uint64
	}
	runConcurrently(t, map[string]testCase{"stuck at the backup": {true, 1010}, "past the backup": {true, 1015}, "backup without the feed": {false, 1015}}, func(t *testing.T, c testCase) {
		provider, directory, startedAt := startScriptedProvider(t), t.TempDir(), time.Now()
		setVersion := func(version uint64) {
			provider.setVersion(version, startedAt.Add(-time.Duration(1020-version)*time.Minute))
		}
		document := strings.Replace(buildTimedSource("k", provider.url, publicScope), `"sampled","periodMs":200`, `"declared","periodMs":60000`, 1)
		feed := parseFeed(t, document, FeedOptions[[]byte]{})
		if c.hasRecord {
			setVersion(1010)
			runUntilVersion(t, directory, feed, 1010)
		}
		setVersion(1020)
		lost := runUntilVersion(t, copyDirectory(t, directory), feed, 1020)
		setVersion(c.replicaVersion)
		if state := runUntilVersion(t, directory, feed, c.replicaVersion); state.Status != StatusStale || state.Epoch <= lost.Epoch {
			t.Errorf("got %+v, expected a stale value in an epoch above %d", state, lost.Epoch)
		}
	})
}

func TestStoredVersionVetoesAStuckReplicaAfterARestart(t *testing.T) {
	t.Parallel()
	type testCase struct {
		before, after string
		hasFetch      bool
		cachedVersion uint64
	}
	const alice, aliceWithNewToken = privateScope + `,"owner":"alice","headers":{"Token":"1"}`, privateScope + `,"owner":"alice","headers":{"Token":"2"}`
	runConcurrently(t, map[string]testCase{
		"public":                {publicScope, publicScope, false, 7},
		"private":               {privateScope, privateScope, false, 7},
		"private with Fetch":    {privateScope, privateScope, true, 0},
		"owner with Fetch":      {alice, alice, true, 7},
		"owner with new token":  {alice, aliceWithNewToken, false, 7},
		"owner that is added":   {privateScope + `,"headers":{"Token":"1"}`, alice, true, 0},
		"public turned private": {publicScope, privateScope, false, 0},
		"private turned public": {privateScope, publicScope, false, 0},
	}, func(t *testing.T, c testCase) {
		provider, directory := startScriptedProvider(t), t.TempDir()
		declareFeed := func(members string) *Feed[[]byte] {
			var options FeedOptions[[]byte]
			if c.hasFetch {
				options.Fetch = new(http.Client).Do
			}
			return parseFeed(t, strings.Replace(buildTimedSource("k", provider.url, members), `,"publishedAt":"t"`, "", 1), options)
		}
		provider.setVersion(7, time.Now())
		runUntilVersion(t, directory, declareFeed(c.before), 7)
		provider.setVersion(6, time.Now())
		requestCount := provider.requestCount.Load()
		subscription := subscribeFeed(t, startMesh(t, Options{StateDirectory: directory}), declareFeed(c.after))
		if requireLoading(t, subscription, longLag, c.cachedVersion); provider.requestCount.Load() < requestCount+2 {
			t.Error("the replica has not answered twice")
		}
		provider.setVersion(8, time.Now())
		waitForVersion(t, subscription, 8)
	})
}

func TestEachOwnerHasItsOwnStoredValue(t *testing.T) {
	t.Parallel()
	provider, directory, publishedAt := startScriptedProvider(t), t.TempDir(), time.Now()
	declareFeed := func(members string) *Feed[[]byte] {
		return parseFeed(t, buildTimedSource("k", provider.url, members), FeedOptions[[]byte]{})
	}
	const alice, bob = privateScope + `,"owner":"alice"`, privateScope + `,"owner":"bob"`
	// Alice inherits the floor of the source without an owner. Bob's resting numbering is below it.
	for _, step := range []struct {
		members string
		version uint64
	}{{privateScope, 40}, {alice, 50}, {bob, 3}} {
		provider.setVersion(step.version, publishedAt.Add(time.Duration(step.version)*time.Millisecond))
		runUntilVersion(t, directory, declareFeed(step.members), step.version)
	}
	mesh := startMesh(t, Options{StateDirectory: directory, MaxRequestsPerMinute: new(0.0)})
	for members, expected := range map[string]uint64{alice: 50, bob: 3, privateScope + `,"owner":"carol"`: 0, privateScope: 0, publicScope: 0} {
		subscription := subscribeFeed(t, mesh, declareFeed(members))
		requireLoading(t, subscription, 0, expected)
		subscription.Close()
	}
	subscribeFeed(t, mesh, declareFeed(alice))
	if _, err := Subscribe(mesh, declareFeed(bob)); err == nil || !strings.Contains(err.Error(), "another owner") {
		t.Errorf("a concurrent subscription of another owner returned %v, expected an error that names the owner", err)
	}
}

func TestOwnerIsANonEmptyKeyOfAPrivateSource(t *testing.T) {
	for members, expected := range map[string]string{publicScope + `,"owner":"alice"`: "owner is set in a public source", privateScope + `,"owner":""`: "owner is empty"} {
		if _, err := ParseSource([]byte(buildTimedSource("k", "http://api.test", members))); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: got error %v, expected %q", members, err, expected)
		}
	}
}

func TestStoredValueIsOnlyCachedWhileTheCurrentOneIsInvalid(t *testing.T) {
	t.Parallel()
	var price atomic.Int64
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"version":%d,"content":%[1]d}`, price.Load())
	}))
	document, trackers := `{`+sampledSource+`,`+publicScope+`,"url":"`+url+`"}`, []string{meshtest.StartTracker(t)}
	fetcher := subscribeFeed(t, startMesh(t, Options{Trackers: trackers}), parseFeed(t, document, FeedOptions[int]{}))
	waitForStatus(t, fetcher, StatusLive)
	options, feed := Options{Trackers: trackers, ReceiveOnly: true, StateDirectory: t.TempDir()}, parseFeed(t, document, FeedOptions[int]{Validate: rejectPositive})
	mesh := startMesh(t, options)
	waitForStatus(t, subscribeFeed(t, mesh, feed), StatusLive)
	mesh.Close()
	price.Store(1)
	waitForVersion(t, fetcher, 1)
	if state := waitForStatus(t, subscribeFeed(t, startMesh(t, options), feed), StatusError); state.HasValue || state.Cached == nil || state.Cached.Data != 0 {
		t.Errorf("got %+v, expected no value, and the last valid one as Cached", state)
	}
}
