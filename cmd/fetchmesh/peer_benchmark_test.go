//go:build unix

package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

var (
	benchmarkFeedCount = flag.Int("feeds", feed.MaxFeedCount, "number of feeds of BenchmarkManyFeeds")
	benchmarkWarmUp    = flag.Duration("warm-up", 25*time.Second, "time from the start of the last peer until BenchmarkManyFeeds measures")
	benchmarkFirstCPU  = flag.Int("first-cpu", -1, "BenchmarkManyFeeds pins each peer to two CPUs with taskset, counting from this one")
	benchmarkOutput    = flag.String("peer-output", "", "empty directory in which BenchmarkManyFeeds leaves the peers' output; default a temporary one")
)

const (
	benchmarkPeerCount = 5
	benchmarkPeriod    = 5 * time.Second
)

// BenchmarkManyFeeds runs four peer processes and a receive-only one over WebRTC, each with GOMAXPROCS=2 and a state directory. All watch
// the same signed feeds of about 350 bytes every 5 s. An iteration is one period. Each metric but the requests is that of the worst peer.
//
//	e2e/isolate.sh go test ./cmd/fetchmesh -run '^$' -bench ManyFeeds -benchtime 12x
func BenchmarkManyFeeds(b *testing.B) {
	binary, feedCount, directory := buildBenchmarkBinary(b), *benchmarkFeedCount, *benchmarkOutput
	if directory == "" {
		directory = b.TempDir()
	}
	parsed, err := scenario.Parse(fmt.Appendf(nil, "feeds: {groups: [{name: prices, count: %d, interval: {min: %v, max: %[2]v}, payload_bytes: {median: 350, p99: 900, max: 1000}}]}",
		feedCount, benchmarkPeriod), scenario.Overrides{Seed: new(uint64(time.Now().Unix()))})
	if err != nil {
		b.Fatal(err)
	}
	source := workload.New(parsed)
	provider := mockprovider.NewServer(mockprovider.NewModel(source, mockprovider.Options{Epoch: time.Now()}), mockprovider.ServerOptions{})
	feeds := make([]string, feedCount)
	for index := range feeds {
		feeds[index] = fmt.Sprintf(`{"source":"prices","parameters":{"name":"%d"}}`, index)
	}
	sharedKeys := fmt.Sprintf(`"namespace":"load","trackers":[%q],"bindAddress":"127.0.0.1","feeds":[%s],"sources":[{"key":"prices","scope":"public","trust":{"publicKey":"%x"},`+
		`"feed":"{name}","url":"%s/feeds/{name}","response":"envelope","timing":{"mode":"declared","periodMs":%d,"jitterMs":50}}]`,
		meshtest.StartTracker(b), strings.Join(feeds, ","), source.Feeds[0].Descriptor.PublicKey, meshtest.StartServer(b, provider), benchmarkPeriod.Milliseconds())
	var peers [benchmarkPeerCount]*exec.Cmd
	launchedAt := time.Now()
	for index := range peers {
		peers[index] = startBenchmarkPeer(b, binary, filepath.Join(directory, fmt.Sprint("peer", index)), index, sharedKeys)
		time.Sleep(500 * time.Millisecond)
	}
	time.Sleep(*benchmarkWarmUp)
	startedAt, requestCount := time.Now(), provider.GetStats().RequestCount
	for b.Loop() {
		time.Sleep(benchmarkPeriod)
	}
	endedAt, requestCount := time.Now(), provider.GetStats().RequestCount-requestCount
	updateCount := float64(feedCount) * endedAt.Sub(startedAt).Seconds() / benchmarkPeriod.Seconds()
	time.Sleep(benchmarkPeriod) // The last versions can still arrive.
	for _, peer := range peers {
		_ = peer.Process.Signal(syscall.SIGTERM) // Wait reports a peer that has failed.
	}
	lifetime := time.Since(launchedAt)
	versionShare, timeShare, loadTime, cpuTime := 100.0, 100.0, time.Duration(0), time.Duration(0)
	for index, peer := range peers {
		if err := peer.Wait(); err != nil {
			b.Errorf("peer %d: %v", index, err)
		}
		summary := summarizePeerOutput(b, peer.Stdout.(*os.File), feedCount, startedAt, endedAt)
		versionShare = min(versionShare, 100*float64(summary.liveVersionCount)/updateCount)
		timeShare = min(timeShare, 100*summary.liveTime.Seconds()/endedAt.Sub(startedAt).Seconds()/float64(feedCount))
		loadTime, cpuTime = max(loadTime, summary.loadTime), max(cpuTime, peer.ProcessState.UserTime()+peer.ProcessState.SystemTime())
	}
	b.ReportMetric(versionShare, "%versions-live")
	b.ReportMetric(timeShare, "%time-live")
	b.ReportMetric(loadTime.Seconds(), "load-s")
	b.ReportMetric(cpuTime.Seconds()/lifetime.Seconds(), "cores")
	b.ReportMetric(float64(requestCount)/updateCount, "requests/update")
}

// startBenchmarkPeer starts the peer with index, whose files begin with pathPrefix. Its Stdout is a file.
func startBenchmarkPeer(b *testing.B, binary, pathPrefix string, index int, sharedKeys string) *exec.Cmd {
	config := fmt.Appendf(nil, `{"stateDirectory":%q,"receiveOnly":%t,%s}`, pathPrefix+"-state", index == benchmarkPeerCount-1, sharedKeys)
	output, err := os.Create(pathPrefix + ".jsonl")
	if err = errors.Join(err, os.WriteFile(pathPrefix+".json", config, 0o600)); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { output.Close() })
	arguments := []string{binary, "peer", pathPrefix + ".json"}
	if cpu := *benchmarkFirstCPU + 2*index; *benchmarkFirstCPU >= 0 {
		arguments = append([]string{"taskset", "--cpu-list", fmt.Sprint(cpu, ",", cpu+1)}, arguments...)
	}
	process := exec.CommandContext(b.Context(), arguments[0], arguments[1:]...)
	process.Env, process.Stdout = append(os.Environ(), "GOMAXPROCS=2"), output
	if err := process.Start(); err != nil {
		b.Fatal(err)
	}
	return process
}

// peerSummary describes the state lines of one peer.
type peerSummary struct {
	// liveVersionCount counts the versions that were published in the measured interval and shown live.
	liveVersionCount int
	// liveTime is the sum over all feeds of their live time in that interval.
	liveTime time.Duration
	// loadTime is the time from the first line until 99% of the feeds were live at once, or until the last line.
	loadTime time.Duration
}

func summarizePeerOutput(b *testing.B, output *os.File, feedCount int, startedAt, endedAt time.Time) (summary peerSummary) {
	if _, err := output.Seek(0, io.SeekStart); err != nil {
		b.Fatal(err)
	}
	start, end := startedAt.UnixMilli(), endedAt.UnixMilli()
	liveFeeds, countedVersions, isLoaded := map[string]bool{}, map[string]uint64{}, false
	var firstTime, lastTime int64
	for lines := json.NewDecoder(output); lines.More(); {
		var line peerLine
		if err := lines.Decode(&line); err != nil {
			b.Fatal(err)
		}
		if firstTime == 0 {
			firstTime = line.Time
		}
		summary.liveTime += time.Duration(max(min(line.Time, end)-max(lastTime, start), 0)*int64(len(liveFeeds))) * time.Millisecond
		if lastTime = line.Time; !isLoaded {
			summary.loadTime, isLoaded = time.Duration(lastTime-firstTime)*time.Millisecond, 100*len(liveFeeds) >= 99*feedCount
		}
		if line.Event != "state" {
			continue
		} else if line.Status != fetchmesh.StatusLive {
			delete(liveFeeds, line.Feed)
			continue
		}
		if liveFeeds[line.Feed] = true; line.PublishedAt >= start && line.PublishedAt < end && countedVersions[line.Feed] < *line.Version {
			countedVersions[line.Feed] = *line.Version
			summary.liveVersionCount++
		}
	}
	return summary
}
