package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func startNode(t testing.TB, tracker string, options Options) *Node {
	t.Helper()
	options.Peer.Config, options.Peer.Namespace = driver.DefaultConfig(), "test"
	options.Trackers, options.Network.BindAddress = []string{tracker}, meshtest.Loopback
	n, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close() })
	return n
}

func subscribeDocument(t *testing.T, n *Node, document string) (*Subscription, *provider.Feed) {
	t.Helper()
	source, err := provider.ParseSource([]byte(document))
	if err != nil {
		t.Fatal(err)
	}
	feed, err := source.NewFeed(nil)
	if err != nil {
		t.Fatal(err)
	}
	subscription, err := n.Subscribe(Feed{Feed: feed})
	if err != nil {
		t.Fatal(err)
	}
	return subscription, feed
}

func waitUntilLive(t *testing.T, subscription *Subscription, minimumVersion uint64) (state State) {
	t.Helper()
	meshtest.WaitUntil(t, fmt.Sprintf("version %d is live", minimumVersion), func() bool {
		state = subscription.GetState()
		return state.Status == driver.StatusLive && state.Record.Version >= minimumVersion
	})
	return state
}

func TestPeerTrafficHasNoPrivateSourceAndNoCredential(t *testing.T) {
	t.Parallel()
	tracker := meshtest.StartTracker(t)
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Key") != "HEADER-CREDENTIAL" || request.URL.Query().Get("key") != "QUERY-CREDENTIAL" {
			writer.WriteHeader(http.StatusUnauthorized)
		}
		fmt.Fprintf(writer, `{"version":%d,"content":"%s-content","echo":"BODY-CREDENTIAL"}`, time.Now().Unix(), request.URL.Path[1:])
	}))
	var mutex sync.Mutex
	var traffic []byte
	options := Options{ObserveSent: func(data []byte) {
		mutex.Lock()
		defer mutex.Unlock()
		traffic = append(traffic, data...)
	}}
	var subscriptions []*Subscription
	ids := map[string]string{}
	for range 4 {
		n := startNode(t, tracker, options)
		for _, scope := range []string{"public", "private"} {
			subscription, feed := subscribeDocument(t, n, strings.ReplaceAll(`{"key":"SCOPE-key","feed":"SCOPE-name","provider":"SCOPE-provider","scope":"SCOPE",
				"trust":"trustPeers","url":"`+url+`/SCOPE?key=QUERY-CREDENTIAL","headers":{"X-Key":"HEADER-CREDENTIAL"},"body":{"key":"BODY-CREDENTIAL"},
				"response":{"version":"version","content":"content"},"timing":{"mode":"declared","periodMs":1000}}`, "SCOPE", scope))
			subscriptions = append(subscriptions, subscription)
			ids[scope] = string(binary.BigEndian.AppendUint64(nil, uint64(subscription.id)))
			if scope == "private" {
				if _, err := n.Get(t.Context(), feed, 1); err == nil {
					t.Error("Get of a private feed succeeded")
				}
			}
		}
	}
	for range 2 {
		version := uint64(time.Now().Unix()) + 3
		for _, subscription := range subscriptions {
			waitUntilLive(t, subscription, version)
		}
	}
	for _, subscription := range subscriptions {
		subscription.node.Close()
	}
	// The public feed shows that the capture would find these values.
	for _, expected := range []string{"public-key", "public-name", "public-content", ids["public"]} {
		if !bytes.Contains(traffic, []byte(expected)) {
			t.Errorf("%d bytes of traffic lack %q", len(traffic), expected)
		}
	}
	for _, secret := range []string{"private", "CREDENTIAL", strings.TrimPrefix(url, "http://"), ids["private"]} {
		if bytes.Contains(traffic, []byte(secret)) {
			t.Errorf("traffic contains %q", secret)
		}
	}
}

// faultyStore blocks or fails writes on request.
type faultyStore struct {
	store
	gate      sync.Mutex
	isFailing atomic.Bool
}

func (s *faultyStore) save(write storeWrite) error {
	s.gate.Lock()
	defer s.gate.Unlock()
	if s.isFailing.Load() {
		return errors.New("no space left")
	}
	return s.store.save(write)
}

func TestDiskFaultsWithholdValuesWithoutStoppingTheProtocol(t *testing.T) {
	t.Parallel()
	mock, n := meshtest.StartProvider(t), startNode(t, meshtest.StartTracker(t), Options{StateDirectory: t.TempDir()})
	disk := &faultyStore{store: n.store}
	n.call(func(core.Time) { n.store = disk })
	subscription, _ := subscribeDocument(t, n, mock.BuildSource(meshtest.DeclaredFeed))
	waitUntilLive(t, subscription, 1)

	disk.gate.Lock()
	unblock := sync.OnceFunc(disk.gate.Unlock)
	defer unblock()
	stored, _ := disk.load(subscription.id, 0)
	record, err := record.Decode(stored.record)
	if err != nil {
		t.Fatal(err)
	}
	displayCount := n.GetStats().DisplayCount
	// The next version is published a period after this one, late by up to the jitter.
	staleAt := time.UnixMilli(record.PublishedAt).Add(2*time.Second + 50*time.Millisecond + driver.FreshnessBound)
	meshtest.WaitUntil(t, "the feed is stale and the core has two newer versions", func() bool {
		readAt, state := time.Now(), subscription.GetState()
		if state.Record.Version > record.Version || state.Status == driver.StatusLive && readAt.After(staleAt) {
			t.Fatalf("got version %d with status %v while the disk has version %d", state.Record.Version, state.Status, record.Version)
		}
		return state.Status == driver.StatusExpired && n.GetStats().DisplayCount >= displayCount+2
	})

	disk.isFailing.Store(true)
	unblock()
	meshtest.WaitUntil(t, "the failure is reported", func() bool { return subscription.GetState().Err != nil })
	if state := subscription.GetState(); state.Record.Version != record.Version || state.Status == driver.StatusLive {
		t.Errorf("got %+v", state)
	}
	disk.isFailing.Store(false)
	if state := waitUntilLive(t, subscription, record.Version+2); state.Err != nil {
		t.Errorf("got error %v after recovery", state.Err)
	}
}

func TestSleepMakesFeedsStaleAtTheNextRead(t *testing.T) {
	t.Parallel()
	var offset atomic.Int64
	mock := meshtest.StartProvider(t)
	n := startNode(t, meshtest.StartTracker(t), Options{GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) }})
	subscription, _ := subscribeDocument(t, n, mock.BuildSource(meshtest.DeclaredFeed))
	before := waitUntilLive(t, subscription, 1)
	for _, duration := range []time.Duration{time.Hour, 300 * time.Millisecond} {
		offset.Add(int64(duration))
		if state := subscription.GetState(); state.Status == driver.StatusLive && state.Record == before.Record {
			t.Errorf("got %+v after a sleep of %v", state, duration)
		}
		before = waitUntilLive(t, subscription, before.Record.Version+1)
	}
}

func TestStateDirectoryRefusesWhatItCannotRead(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, databaseName)
	// An interrupted creation leaves only a temporary file.
	if err := os.WriteFile(path+".new123", []byte("partial"), 0o600); err != nil {
		t.Fatal(err)
	}
	database, err := openDatabase(openTestDirectory(t, directory))
	if err != nil {
		t.Fatal(err)
	}
	err = database.Update(func(transaction *bbolt.Tx) error { return transaction.Bucket(metaBucket).Put(formatKey, []byte("2")) })
	if err = errors.Join(err, database.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := openStore(directory); err == nil || !strings.Contains(err.Error(), `format "2"`) {
		t.Errorf("got error %v for a later format", err)
	}
	foreign := bytes.Repeat([]byte("not a database "), 4096)
	if err := os.WriteFile(path, foreign, 0o600); err != nil {
		t.Fatal(err)
	}
	_, err = openStore(directory)
	if kept, _ := os.ReadFile(path); err == nil || !bytes.Equal(kept, foreign) {
		t.Errorf("got error %v, expected an error and an unchanged file", err)
	}
}

func TestRequestsFindAnOpenConnectionAfterPreconnect(t *testing.T) {
	for _, isHTTP2 := range []bool{false, true} {
		var connectionCount, requestCount atomic.Int64
		// Each response stays open, as a long poll does.
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		}))
		server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
			if state == http.StateNew {
				connectionCount.Add(1)
			}
		}
		server.EnableHTTP2 = isHTTP2
		server.StartTLS()
		transport := newWarmTransport()
		transport.pool.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
		transport.preconnect(server.URL + "/a")
		transport.preconnect(server.URL + "/b")
		for index := range int64(4) {
			transport.dials.Wait()
			expected := index + 1
			if isHTTP2 {
				expected = 1
			}
			if connectionCount.Load() != expected || requestCount.Load() != index {
				t.Errorf("with HTTP/2 %t got %d connections and %d requests, expected %d and %d", isHTTP2, connectionCount.Load(), requestCount.Load(), expected, index)
			}
			response, err := transport.client.Get(server.URL)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
		}
		transport.close()
		t.Cleanup(server.Close)
	}
}

func TestRedirectToAnotherOriginIsNotFollowed(t *testing.T) {
	other := meshtest.StartServer(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the other origin got a request") }))
	if _, err := newWarmTransport().client.Get(meshtest.StartServer(t, http.RedirectHandler(other, http.StatusFound))); err == nil || !strings.Contains(err.Error(), "another origin") {
		t.Errorf("got error %v", err)
	}
}

func TestRunsOnOneStateDirectoryAreOneDevice(t *testing.T) {
	directory := t.TempDir()
	var devices []uint32
	for _, name := range []string{directory, directory, t.TempDir()} {
		opened, err := openStore(name)
		if err != nil {
			t.Fatal(err)
		}
		devices = append(devices, opened.getDevice())
		if err := opened.close(); err != nil {
			t.Fatal(err)
		}
	}
	if devices[0] == 0 || devices[0] != devices[1] || devices[0] == devices[2] {
		t.Errorf("got the devices %v, expected two equal ones and another", devices)
	}
}
