package main

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

// operator-7.
func TestInterruptedDoctorFails(t *testing.T) {
	provider := meshtest.StartProvider(t)
	path := writePeerConfig(t, meshtest.StartTracker(t), provider.BuildSource(meshtest.DeclaredFeed))
	ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
	defer cancel()
	if status := runCommand(ctx, []string{"doctor", path}); status != exitFailure {
		t.Errorf("got exit status %d, expected %d", status, exitFailure)
	}
}

// operations-10.
func TestDoctorRefusesAnInvalidCapAndMisplacedSigners(t *testing.T) {
	signers := `[{"keys":["` + strings.Repeat("ab", 32) + `"],"threshold":1}]`
	for members, expected := range map[string]int{
		`"maxRequestsPerMinute":-1`: exitBadInput, `"signers":{"pyth-pro-ed25519":` + signers + `}`: exitFailure, `"signers":{"pyth":` + signers + `}`: 0,
		`"signers":{"relayed":` + signers + `}`: 0,
	} {
		path := filepath.Join(t.TempDir(), "mesh.json")
		text := `{"namespace":"test","trackers":"ws://tracker.test",` + members + `,"feeds":[{"source":"pyth","parameters":{"id":"1"}}],` +
			`"sources":[{"kind":"oracle","scheme":"pyth-pro-ed25519","key":"pyth","scope":"public","url":"http://api.test"}]}`
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if status := runCommand(t.Context(), []string{"doctor", path, "--config-only"}); status != expected {
			t.Errorf("%s: got exit status %d, expected %d", members, status, expected)
		}
	}
}
