//go:build unix

package swarm

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// childVariable holds the childArguments of a test binary that runs as host 1.
const childVariable = "FETCHMESH_TEST_SWARM_HOST"

const baseScenario = `
warmup: 12s
duration: 14s
tabs: {count: 40, feeds_per_tab: {median: 3, p99: 6}}
feeds:
  groups:
    - {name: declared, count: 8, interval: {min: 2s, max: 3s}}
    - {name: long_poll, count: 4, cadence: irregular, timing: long_poll, interval: {min: 2s, max: 4s}}
`

type childArguments struct {
	ScenarioPath string
	Options      Options
}

func TestMain(m *testing.M) {
	if encoded := os.Getenv(childVariable); encoded == "" {
		m.Run()
	} else if err := runChild(encoded); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runChild(encoded string) error {
	var arguments childArguments
	if err := json.Unmarshal([]byte(encoded), &arguments); err != nil {
		return err
	}
	source, err := scenario.Load(arguments.ScenarioPath, scenario.Overrides{})
	if err == nil {
		_, err = Run(context.Background(), source, arguments.Options)
	}
	return err
}

// findFreeAddress returns a loopback address whose port is free for both TCP and UDP.
func findFreeAddress(t *testing.T) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), meshtest.FindPortPair(t, 22_000))
}

// startChild starts host 1 after changeOptions, and returns the arguments of host 0.
func startChild(t *testing.T, text string, changeOptions func(*Options)) (*scenario.Scenario, Options, *exec.Cmd) {
	source, path := writeScenario(t, text)
	arguments := childArguments{path, DefaultOptions()}
	options := &arguments.Options
	options.Hosts, options.Start = []netip.AddrPort{findFreeAddress(t), findFreeAddress(t)}, time.Now().Add(2*time.Second)
	options.WorkerCount, options.IsTracing, options.ResultTimeout = 2, true, 5*time.Second
	first := *options
	options.HostIndex = 1
	changeOptions(options)
	encoded, _ := json.Marshal(arguments)
	child := exec.Command(os.Args[0])
	child.Env, child.Stderr = append(os.Environ(), childVariable+"="+string(encoded)), &bytes.Buffer{}
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = child.Process.Kill(), child.Wait() })
	return source, first, child
}

func runFirstHost(t *testing.T, source *scenario.Scenario, options Options) (*check.Report, *Report) {
	report, err := Run(t.Context(), source, options)
	if err != nil {
		t.Fatal(err)
	}
	hosts := report.Swarm.(*Report)
	t.Log("\n" + hosts.FormatSummary() + report.FormatSummary())
	if v := report.Violations; v.HashMismatch+v.VersionRegression+v.FalseSaved > 0 {
		t.Errorf("got violations %+v", v)
	}
	return report, hosts
}

func TestTwoProcessesShareFetchesAndMergeResults(t *testing.T) {
	t.Parallel()
	source, options, child := startChild(t, baseScenario+`
    - {name: streamed, count: 3, timing: stream, batch_limit: 4, interval: {min: 2s, max: 3s}}
events:
  - {at: 1s, type: crash_holders, feed_fraction: 0.1, survivors: 2}
  - {at: 2s, type: pause, fraction: 0.1, for: 3s}
  - {at: 4s, type: leave, fraction: 0.1, over: 1s}
`, func(*Options) {})
	var trace bytes.Buffer
	options.Trace = &trace
	report, hosts := runFirstHost(t, source, options)
	if err := child.Wait(); err != nil {
		t.Errorf("host 1: %v\n%s", err, child.Stderr)
	}
	for _, host := range hosts.Hosts {
		if host.State != StateFinished || host.MaxTabs != 20 || host.Datagrams.Received == 0 || host.EventCount == 0 || host.TabsPerCore == 0 {
			t.Errorf("got %+v, expected a finished host with 20 tabs and traffic", host)
		}
	}
	if report.PaidRequests == 0 || report.Pairs < 2*report.PaidRequests || report.SavedFraction == 0 || report.RetrievalProbes == 0 {
		t.Error("expected over 2 pairs per request, saved versions and probes")
	}
	if report.Groups["streamed"].FetchesPerUpdate == 0 {
		t.Error("no stream has delivered a version")
	}
	if counts := report.EventCounts; counts["pause"] != 4 || counts["leave"] != 4 || counts["crash_holders"] == 0 {
		t.Errorf("got event counts %v, expected 4 paused tabs, 4 that left and a crashed holder", counts)
	}
	replayed, err := check.CheckTraces(t.Context(), []check.Trace{{Name: "trace", Input: &trace}})
	if err != nil {
		t.Fatal(err)
	}
	if replayed.Cost != report.Cost || replayed.Pairs != report.Pairs || replayed.LatencyMilliseconds != report.LatencyMilliseconds ||
		replayed.StaleTimeFraction != report.StaleTimeFraction {
		t.Errorf("the trace gives another report:\n%s", replayed.FormatSummary())
	}
}

func TestReportCoversAHostThatIsStoppedAndThenKilled(t *testing.T) {
	t.Parallel()
	source, options, child := startChild(t, baseScenario, func(*Options) {})
	for at, signal := range map[time.Duration]syscall.Signal{12 * time.Second: syscall.SIGSTOP, 16 * time.Second: syscall.SIGCONT, 23 * time.Second: syscall.SIGKILL} {
		timer := time.AfterFunc(time.Until(options.Start.Add(at)), func() { _ = child.Process.Signal(signal) })
		defer timer.Stop()
	}
	var trace bytes.Buffer
	options.Trace = &trace
	report, hosts := runFirstHost(t, source, options)
	lost := hosts.Hosts[1]
	if hosts.Hosts[0].State != StateFinished || lost.State != StateLost || len(lost.Pauses) == 0 || lost.LastCheckpointSeconds < 16 {
		t.Errorf("got %+v, expected a host that was lost after a pause", lost)
	}
	if len(hosts.Partitions) > 0 {
		t.Errorf("got partitions %v, expected none", hosts.Partitions)
	}
	for _, name := range []string{"pause", "resume", "close"} {
		if count := bytes.Count(trace.Bytes(), []byte(`"event":"`+name+`"`)); count < 20 {
			t.Errorf("the trace has %d %s events, expected one for each of the host's 20 tabs", count, name)
		}
	}
	if report.Pairs == 0 {
		t.Error("the report has no pairs")
	}
}

func TestHostWithOtherArgumentsIsRefused(t *testing.T) {
	t.Parallel()
	source, options, child := startChild(t, baseScenario, func(options *Options) { options.Config.MaxLinkCount-- })
	ctx, cancel := context.WithCancel(t.Context())
	childErrors := make(chan error)
	go func() {
		err := child.Wait()
		cancel()
		childErrors <- err
	}()
	_, _ = Run(ctx, source, options)
	if err := <-childErrors; err == nil || !bytes.Contains(child.Stderr.(*bytes.Buffer).Bytes(), []byte("differs from that of host 0")) {
		t.Errorf("got %v and %s, expected a refusal", err, child.Stderr)
	}
}
