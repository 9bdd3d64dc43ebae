//go:build unix

package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fetchmesh/fetchmesh"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

// processMesh runs `fetchmesh peer` processes that watch one feed, each with its own state directory.
type processMesh struct {
	t        *testing.T
	provider *meshtest.Provider
	tracker  string
	peers    []*peerProcess

	mutex sync.Mutex
	// saved has the hash of each saved version.
	saved map[uint64]string
}

type peerProcess struct {
	configPath string
	kill       func() // Sends SIGKILL and waits for the exit.
	isLive     atomic.Bool
}

func startProcessMesh(t *testing.T, peerCount, savedCount int) *processMesh {
	m := &processMesh{t: t, provider: meshtest.StartProvider(t), tracker: meshtest.StartTracker(t), saved: map[uint64]string{}}
	for range peerCount {
		peer := &peerProcess{configPath: writePeerConfig(t, m.tracker, m.provider.BuildSource(meshtest.DeclaredFeed))}
		m.peers = append(m.peers, peer)
		m.start(peer)
	}
	meshtest.WaitUntil(t, "versions are saved", func() bool { return len(m.listSaved()) >= savedCount })
	return m
}

func (m *processMesh) start(peer *peerProcess) {
	process := exec.Command(os.Args[0])
	process.Env = append(os.Environ(), peerConfigVariable+"="+peer.configPath)
	output, _ := process.StdoutPipe()
	if err := process.Start(); err != nil {
		m.t.Fatal(err)
	}
	var reader sync.WaitGroup
	reader.Go(func() {
		lines := json.NewDecoder(output)
		for line := (peerLine{}); lines.Decode(&line) == nil; line = (peerLine{}) {
			switch line.Event {
			case "state":
				peer.isLive.Store(line.Status == fetchmesh.StatusLive)
			case "saved":
				m.mutex.Lock()
				m.saved[*line.Version] = line.Hash
				m.mutex.Unlock()
			}
		}
		peer.isLive.Store(false)
	})
	peer.kill = sync.OnceFunc(func() {
		_ = process.Process.Kill()
		reader.Wait()
		_ = process.Wait()
	})
	m.t.Cleanup(peer.kill)
}

func (m *processMesh) listSaved() []uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Sorted(maps.Keys(m.saved))
}

// startRequester returns a function that gets versions, and checks them, through a peer that holds and watches nothing.
func (m *processMesh) startRequester(calls *sync.WaitGroup) (startGets func(versions []uint64)) {
	mesh, err := fetchmesh.New(fetchmesh.Options{Namespace: "test", Trackers: []string{m.tracker}, BindAddress: meshtest.Loopback, ReceiveOnly: true})
	if err != nil {
		m.t.Fatal(err)
	}
	m.t.Cleanup(func() {
		calls.Wait()
		mesh.Close()
	})
	source, err := fetchmesh.ParseSource([]byte(m.provider.BuildSource(meshtest.DeclaredFeed)))
	if err != nil {
		m.t.Fatal(err)
	}
	feed, err := fetchmesh.NewFeed(source, fetchmesh.FeedOptions[json.RawMessage]{})
	if err != nil {
		m.t.Fatal(err)
	}
	meshtest.WaitUntil(m.t, "the requester has joined", func() bool { return mesh.Stats().IsJoined })
	return func(versions []uint64) {
		for _, version := range versions {
			m.mutex.Lock()
			hash, expected := m.saved[version], m.provider.Model.BuildContent(meshtest.DeclaredFeed, version)
			m.mutex.Unlock()
			calls.Go(func() {
				if value, err := fetchmesh.GetByHash(m.t.Context(), mesh, feed, version, hash); err != nil || !bytes.Equal(value.Data, expected) {
					m.t.Errorf("GetByHash of the saved version %d returned %q, %v", version, value.Data, err)
				}
			})
			calls.Go(func() {
				value, err := fetchmesh.Get(m.t.Context(), mesh, feed, version)
				if unconfirmed, isUnconfirmed := errors.AsType[*fetchmesh.UnconfirmedVersionError[json.RawMessage]](err); isUnconfirmed && len(unconfirmed.Values) == 1 {
					value, err = unconfirmed.Values[0], nil
				}
				if err != nil || !bytes.Equal(value.Data, expected) {
					m.t.Errorf("Get of the saved version %d returned %q, %v", version, value.Data, err)
				}
			})
		}
	}
}

func TestSavedVersionsSurviveSIGKILLOfEachPeerInTurn(t *testing.T) {
	t.Parallel()
	m := startProcessMesh(t, 6, 3)
	var calls sync.WaitGroup
	startGets := m.startRequester(&calls)
	for _, peer := range m.peers {
		peer.kill()
		startGets(m.listSaved())
		m.start(peer)
		meshtest.WaitUntil(t, "the restarted peer is live", peer.isLive.Load)
	}
	startGets(m.listSaved())
	calls.Wait()
}

func TestSavedVersionsSurviveSIGKILLOfAllHolders(t *testing.T) {
	t.Parallel()
	m := startProcessMesh(t, 3, 3)
	for _, peer := range m.peers {
		peer.kill()
	}
	// Without the provider, only the one state directory has the versions.
	m.provider.StartOutage()
	m.start(m.peers[1])
	var calls sync.WaitGroup
	m.startRequester(&calls)(m.listSaved())
	calls.Wait()
}
