//go:build unix

package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

// tooling-8.
func TestPeerStopsWhileItsLogIsBlockedToo(t *testing.T) {
	t.Parallel()
	provider := meshtest.StartProvider(t)
	ctx, cancel := context.WithTimeout(t.Context(), meshtest.Timeout)
	defer cancel()
	// A named pipe gives the test a nonblocking descriptor beside the peer's blocking one.
	path := filepath.Join(t.TempDir(), "output")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	pipe, openErr := os.OpenFile(path, os.O_RDWR, 0)
	descriptor, err := syscall.Open(path, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	if err := errors.Join(openErr, err); err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	defer syscall.Close(descriptor)
	process := exec.CommandContext(ctx, os.Args[0])
	process.Env = append(os.Environ(), peerConfigVariable+"="+writePeerConfig(t, meshtest.StartTracker(t), provider.BuildSource(meshtest.DeclaredFeed)))
	process.Stdout, process.Stderr = pipe, pipe
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	meshtest.WaitUntil(t, "the peer's output shows that it handles signals", func() bool {
		byteCount, _ := syscall.Read(descriptor, make([]byte, 1))
		return byteCount > 0
	})
	for !errors.Is(err, syscall.EAGAIN) && ctx.Err() == nil {
		_, err = syscall.Write(descriptor, []byte{0})
	}
	_ = process.Process.Signal(syscall.SIGTERM)
	if err := process.Wait(); process.ProcessState.ExitCode() != exitFailure {
		t.Errorf("got %v, expected exit status %d", err, exitFailure)
	}
}
