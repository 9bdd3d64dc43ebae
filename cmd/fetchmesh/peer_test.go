//go:build unix

package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

const peerConfigVariable = "FETCHMESH_TEST_PEER_CONFIG"

// The test binary becomes `fetchmesh peer` when it is started by startPeerProcess.
func init() {
	if path := os.Getenv(peerConfigVariable); path != "" {
		commands = append(commands[:0], newPeerCommand)
		os.Args = []string{"fetchmesh", "peer", path}
		main()
	}
}

func writePeerConfig(t *testing.T, tracker, source string) string {
	path := filepath.Join(t.TempDir(), "mesh.json")
	text := fmt.Sprintf(`{"namespace":"test","trackers":[%q],"bindAddress":"127.0.0.1","stateDirectory":"state","sources":[%s]}`, tracker, source)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// startPeerProcess returns the process and a function that reads lines up to the first state line that satisfies a condition.
func startPeerProcess(t *testing.T, configPath string) (*exec.Cmd, func(func(peerLine) bool) peerLine) {
	process := exec.Command(os.Args[0])
	process.Env = append(os.Environ(), peerConfigVariable+"="+configPath)
	output, _ := process.StdoutPipe()
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	timeout := time.AfterFunc(meshtest.Timeout, func() { _ = process.Process.Kill() })
	t.Cleanup(func() {
		timeout.Reset(0)
		_, _ = io.Copy(io.Discard, output)
		_ = process.Wait()
	})
	lines := json.NewDecoder(output)
	return process, func(condition func(peerLine) bool) peerLine {
		t.Helper()
		for {
			var line peerLine
			if err := lines.Decode(&line); err != nil {
				t.Fatalf("read a line: %v", err)
			}
			if line.Event == "state" && condition(line) {
				return line
			}
		}
	}
}

func TestPeerProcessAfterStopAndCrash(t *testing.T) {
	t.Parallel()
	provider := meshtest.StartProvider(t)
	path := writePeerConfig(t, meshtest.StartTracker(t), provider.BuildSource(meshtest.DeclaredFeed))
	process, readLine := startPeerProcess(t, path)
	isLive := func(line peerLine) bool { return line.Status == fetchmesh.StatusLive }
	first := readLine(isLive)
	if string(first.Data) != string(provider.Model.BuildContent(meshtest.DeclaredFeed, *first.Version)) || first.LiveUntil <= first.Time {
		t.Errorf("got %+v", first)
	}

	_ = process.Process.Signal(syscall.SIGSTOP)
	// Five versions of 2 s later, every version that the peer can have is over 5 s out of date.
	resumeVersion := provider.GetStats().Feeds[0].Version + 5
	meshtest.WaitUntil(t, "the peer's value is outdated", func() bool { return provider.GetStats().Feeds[0].Version >= resumeVersion })
	resumedAt := time.Now().UnixMilli()
	_ = process.Process.Signal(syscall.SIGCONT)
	last := readLine(func(line peerLine) bool { return isLive(line) && line.Time >= resumedAt })
	if *last.Version < resumeVersion {
		t.Errorf("got version %d live after SIGCONT, expected at least %d", *last.Version, resumeVersion)
	}

	_ = process.Process.Kill()
	_ = process.Wait()
	process, readLine = startPeerProcess(t, path)
	restored := readLine(func(peerLine) bool { return true })
	if restored.Status != fetchmesh.StatusLoading || restored.Version != nil || restored.Cached == nil || *restored.Cached.Version < *last.Version {
		t.Errorf("got %+v first after SIGKILL at version %d", restored, *last.Version)
	}
	if current := readLine(isLive); current.Cached != nil || *current.Epoch <= *last.Epoch || *current.Version < *last.Version {
		t.Errorf("got %+v after version %d of epoch %d", current, *last.Version, *last.Epoch)
	}
	if status := runCommand(t.Context(), []string{"peer", path}); status != exitBadInput {
		t.Errorf("got exit status %d for a state directory in use", status)
	}
	_ = process.Process.Signal(syscall.SIGTERM)
	if err := process.Wait(); err != nil {
		t.Errorf("got %v after SIGTERM", err)
	}
}

func TestDoctorAndTrackerExitStatus(t *testing.T) {
	provider, tracker := meshtest.StartProvider(t), meshtest.StartTracker(t)
	source := provider.BuildSource(meshtest.DeclaredFeed)
	valid, notATracker := writePeerConfig(t, tracker, source), writePeerConfig(t, "ws"+provider.URL[4:], source)
	for _, test := range []struct {
		arguments []string
		expected  int
	}{
		{[]string{"doctor", valid, "--duration=0s"}, 0},
		{[]string{"doctor", notATracker, "--duration=0s", "--json"}, exitFailure},
		{[]string{"doctor", notATracker, "--config-only"}, 0},
		{[]string{"doctor", valid, "--origin=app.example"}, exitBadInput},
		{[]string{"doctor", valid + ".missing"}, exitBadInput},
		{[]string{"doctor"}, exitBadInput},
		{[]string{"tracker", "--max-connections=0"}, exitBadInput},
		{[]string{"tracker", "--listen=127.0.0.1:0", "--stun-listen=127.0.0.1:0", "--stun-host=tracker.example:3478"}, exitBadInput},
		{[]string{"tracker", "--tls-cert=chain.pem"}, exitBadInput},
		{[]string{"tracker", "--log-format=xml"}, exitBadInput},
		{[]string{"unknown"}, exitBadInput},
	} {
		if status := runCommand(t.Context(), test.arguments); status != test.expected {
			t.Errorf("%v: got exit status %d, expected %d", test.arguments, status, test.expected)
		}
	}
	if count := provider.GetStats().RequestCount; count != 2 {
		t.Errorf("got %d paid requests, expected one for each run without --config-only", count)
	}
}
