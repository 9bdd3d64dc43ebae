package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestClusterRefusesBadInputBeforeItStarts(t *testing.T) {
	directory := t.TempDir()
	scenarioPath, scenarioText := filepath.Join(directory, "holders.yaml"), "tabs: {count: 4}\nevents: [{type: crash_holders}]\n"
	if err := os.WriteFile(scenarioPath, []byte(scenarioText), 0o600); err != nil {
		t.Fatal(err)
	}
	const twoHosts = "--hosts 127.0.0.1,127.0.0.1 "
	start, trace := fmt.Sprint(" --start ", time.Now().Unix()+3600), " --trace "+filepath.Join(directory, "trace.jsonl")
	for _, arguments := range []string{
		"",
		"--tabs 0",
		"--tabs 4 --host-index 1",
		"--tabs 4 --hosts 0.0.0.0",
		"--tabs 4 --start 1",
		twoHosts + "--tabs 4" + trace,
		twoHosts + "--tabs 4" + start,
		twoHosts + "--tabs 1" + start + trace,
		twoHosts + scenarioPath + start + trace,
		scenarioPath + " --trace " + scenarioPath,
	} {
		if status := runCommand(t.Context(), strings.Fields("cluster "+arguments)); status != exitBadInput {
			t.Errorf("cluster %s: got exit status %d, expected %d", arguments, status, exitBadInput)
		}
	}
	if text, err := os.ReadFile(scenarioPath); err != nil || string(text) != scenarioText {
		t.Errorf("the scenario now has %q, error %v", text, err)
	}
}
