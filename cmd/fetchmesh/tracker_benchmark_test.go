//go:build unix

package main

import (
	"bufio"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/tracker"
	"github.com/fetchmesh/fetchmesh/internal/tracker/wire"
)

const (
	residentCount = 1200
	// concurrentJoinCount keeps every tracker busy, and a join's wait for it under the time after which a newcomer adds another.
	concurrentJoinCount = 200
)

// BenchmarkJoins measures the joins a second of trackers on one core each, with TLS. A join is a connection, three offers and the first answer.
// With every=true each newcomer connects to all trackers, as a router does.
func BenchmarkJoins(b *testing.B) {
	for _, trackerCount := range []int{1, 2, 4} {
		for _, usesEveryTracker := range []bool{false, true} {
			b.Run(fmt.Sprintf("trackers=%d/every=%t", trackerCount, usesEveryTracker), func(b *testing.B) { measureJoins(b, trackerCount, usesEveryTracker) })
		}
	}
}

// startTLSTrackers returns the options of a client of trackerCount new processes.
func startTLSTrackers(b *testing.B, trackerCount int) tracker.ClientOptions {
	directory := b.TempDir()
	options := tracker.ClientOptions{Logger: slog.New(slog.DiscardHandler), HTTPClient: writeCertificate(b, directory, time.Now().Add(time.Hour))}
	for range trackerCount {
		command := exec.CommandContext(b.Context(), os.Args[0], "-test.run", "^TestTrackerProcess$")
		command.Env = append(os.Environ(), "GOMAXPROCS=1", fmt.Sprintf("%s=--max-connections-per-address 0 --tls-cert %s --tls-key %s", trackerProcessVariable, filepath.Join(directory, "chain"), filepath.Join(directory, "key")))
		output, err := command.StdoutPipe()
		if err != nil || command.Start() != nil {
			b.Fatalf("start a tracker: %v", err)
		}
		b.Cleanup(func() { _ = command.Wait() })
		url, _ := bufio.NewReader(output).ReadString('\n') // Without a URL every join fails.
		options.URLs = append(options.URLs, strings.TrimSpace(url))
	}
	return options
}

// joinSwarm announces offerCount offers, and answers every offer. It reports whether an event of kind expected has come in time.
func joinSwarm(options tracker.ClientOptions, offerCount int, isRouter bool, expected wire.Kind) (*tracker.Client, bool) {
	var client atomic.Pointer[tracker.Client]
	arrived, offers := make(chan struct{}), make([]driver.Signal, offerCount)
	reportArrival := sync.OnceFunc(func() { close(arrived) })
	options.Codec = wire.NewCodec("benchmark", core.PeerID(rand.Uint64()|1))
	options.HandleMessage = func(message wire.Message) {
		switch message.Kind {
		case wire.KindOffer:
			client.Load().Answer(message.Signal)
		case expected:
			reportArrival()
		}
	}
	for index := range offers {
		offers[index] = driver.Signal{OfferID: uint64(index), Payload: make([]byte, 200)}
	}
	client.Store(tracker.Connect(options))
	client.Load().Announce(offers, isRouter)
	select {
	case <-arrived:
		return client.Load(), true
	case <-time.After(3 * time.Second):
		return client.Load(), false
	}
}

func measureJoins(b *testing.B, trackerCount int, usesEveryTracker bool) {
	options := startTLSTrackers(b, trackerCount)
	for range residentCount {
		resident, isJoined := joinSwarm(options, 0, true, wire.KindCount)
		b.Cleanup(resident.Close)
		if !isJoined {
			b.Fatal("a resident got no count")
		}
	}
	var joins sync.WaitGroup
	var failureCount atomic.Int64
	slots := make(chan struct{}, concurrentJoinCount)
	for b.Loop() {
		slots <- struct{}{}
		joins.Go(func() {
			newcomer, isAnswered := joinSwarm(options, 3, usesEveryTracker, wire.KindAnswer)
			if newcomer.Close(); !isAnswered {
				failureCount.Add(1)
			}
			<-slots
		})
	}
	joins.Wait()
	b.ReportMetric(float64(int64(b.N)-failureCount.Load())/b.Elapsed().Seconds(), "joins/s")
	b.ReportMetric(float64(failureCount.Load()), "failures")
}
