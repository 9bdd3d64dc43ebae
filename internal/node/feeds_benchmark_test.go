//go:build linux

package node

import (
	"flag"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

var (
	benchmarkFeedCount = flag.Int("feeds", feed.MaxFeedCount, "number of feeds of BenchmarkManyFeeds")
	benchmarkWarmup    = flag.Duration("warmup", 30*time.Second, "time before BenchmarkManyFeeds measures")
)

// countLiveVersions adds each version that s shows as live to count, until s is closed.
func countLiveVersions(b *testing.B, s *Subscription, count *atomic.Int64) {
	var last uint64
	for state, err := s.Next(b.Context()); err == nil; state, err = s.Next(b.Context()) {
		if state.Status == driver.StatusLive && state.Record.Version != last {
			last = state.Record.Version
			count.Add(1)
		}
	}
}

func readUsage(b *testing.B) (cpuTime time.Duration, writtenBytes int64) {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), int64(usage.Oublock) * 512
}

// BenchmarkManyFeeds runs four peers and a receive-only one over WebRTC, each with a state directory. All watch the same signed
// feeds of about 350 bytes every 5 s. An iteration is one period. CPU time and writes are per peer and update, and include the mock provider's.
//
//	e2e/isolate.sh go test ./internal/node -run '^$' -bench ManyFeeds -benchtime 6x
func BenchmarkManyFeeds(b *testing.B) {
	const peerCount, period = 5, 5 * time.Second
	parsed, err := scenario.Parse(fmt.Appendf(nil, "feeds: {groups: [{count: %d, interval: {min: %v, max: %[2]v}, payload_bytes: {median: 350, p99: 900, max: 1000}}]}", *benchmarkFeedCount, period), scenario.Overrides{})
	if err != nil {
		b.Fatal(err)
	}
	source := workload.New(parsed)
	providerURL := meshtest.StartServer(b, mockprovider.NewServer(mockprovider.NewModel(source, mockprovider.Options{Epoch: time.Now()}), mockprovider.ServerOptions{}))
	tracker, liveCounts := meshtest.StartTracker(b), make([]atomic.Int64, peerCount)
	for index := range liveCounts {
		n := startNode(b, tracker, Options{StateDirectory: b.TempDir(), Peer: driver.Options{IsReceiveOnly: index == peerCount-1}})
		for feedIndex := range source.Feeds {
			declared, err := mockprovider.DeclareFeed(&source.Feeds[feedIndex], providerURL, "")
			if err != nil {
				b.Fatal(err)
			}
			subscription, err := n.Subscribe(Feed{Feed: declared})
			if err != nil {
				b.Fatal(err)
			}
			go countLiveVersions(b, subscription, &liveCounts[index])
		}
	}
	time.Sleep(*benchmarkWarmup)
	for index := range liveCounts {
		liveCounts[index].Store(0)
	}
	startCPUTime, startBytes := readUsage(b)
	for b.Loop() {
		time.Sleep(period)
	}
	cpuTime, writtenBytes := readUsage(b)
	updateCount := float64(len(source.Feeds)) * b.Elapsed().Seconds() / period.Seconds()
	for index := range liveCounts {
		b.ReportMetric(100*float64(liveCounts[index].Load())/updateCount, fmt.Sprintf("%%live-peer%d", index))
	}
	b.ReportMetric((cpuTime-startCPUTime).Seconds()/b.Elapsed().Seconds()/peerCount, "cores/peer")
	b.ReportMetric(float64(writtenBytes-startBytes)/updateCount/peerCount, "disk-B/update")
}
