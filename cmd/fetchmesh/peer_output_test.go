package main

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

// operator-3.
func TestPeerStopsWhileItsOutputIsBlocked(t *testing.T) {
	t.Parallel()
	provider := meshtest.StartProvider(t)
	config, err := loadPeerConfig(writePeerConfig(t, meshtest.StartTracker(t), provider.BuildSource(meshtest.DeclaredFeed)))
	if err != nil {
		t.Fatal(err)
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- runConfiguredPeer(ctx, config, json.NewEncoder(writer), time.Second, nil) }()
	if err := json.NewDecoder(reader).Decode(new(peerLine)); err != nil {
		t.Fatal(err)
	}
	cancel()
	select {
	case err := <-result:
		if err == nil || !strings.Contains(err.Error(), "write output") {
			t.Errorf("got %v, expected an error about the output", err)
		}
	case <-time.After(meshtest.Timeout):
		t.Fatal("the peer has not stopped")
	}
}

func TestPeerFailsWhenItsOutputIsClosed(t *testing.T) {
	t.Parallel()
	provider := meshtest.StartProvider(t)
	ctx, cancel := context.WithTimeout(t.Context(), meshtest.Timeout)
	defer cancel()
	process := exec.CommandContext(ctx, os.Args[0])
	process.Env = append(os.Environ(), peerConfigVariable+"="+writePeerConfig(t, meshtest.StartTracker(t), provider.BuildSource(meshtest.DeclaredFeed)))
	output, _ := process.StdoutPipe()
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	output.Close()
	if err := process.Wait(); process.ProcessState.ExitCode() != exitFailure {
		t.Errorf("got %v, expected exit status %d", err, exitFailure)
	}
}
