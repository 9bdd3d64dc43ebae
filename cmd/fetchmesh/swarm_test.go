package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestSwarmRefusesBadInputBeforeItStarts(t *testing.T) {
	scenarioPath := filepath.Join(t.TempDir(), "small.yaml")
	if err := os.WriteFile(scenarioPath, []byte("tabs: {count: 4}\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	twoHosts := fmt.Sprint("--hosts 127.0.0.1,127.0.0.1 --start ", time.Now().Unix()+3600)
	for _, arguments := range []string{
		"--host-index 1", "--dedicated-servers", "--start 1", "--workers 0", "--datagram-bytes 1000", "--datagram-bytes 70000",
		"--batch-interval 0s", "--max-arrival-rate NaN", "--result-timeout 0s", "--hosts 127.0.0.1,127.0.0.1", "--trackers http://127.0.0.1:1",
		twoHosts + " --tabs 1", twoHosts + " --port 65535", "--report " + scenarioPath,
	} {
		if status := runCommand(t.Context(), append([]string{"swarm", scenarioPath}, strings.Fields(arguments)...)); status != exitBadInput {
			t.Errorf("swarm %s: got exit status %d, expected %d", arguments, status, exitBadInput)
		}
	}
}
