package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSimWritesHTML(t *testing.T) {
	directory := t.TempDir()
	input, page := filepath.Join(directory, "small.yaml"), filepath.Join(directory, "report.html")
	if err := os.WriteFile(input, []byte("{name: small, warmup: 20s, duration: 30s, tabs: {count: 1}, feeds: {groups: [{count: 3}]}}"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, flags := range [][]string{{"--html", input}, {"--html", page, "--report", page}, {"--html", directory}} {
		if status := runCommand(t.Context(), append([]string{"sim", input}, flags...)); status != exitBadInput {
			t.Errorf("%v: exit status is %d, expected %d", flags, status, exitBadInput)
		}
	}
	if status := runCommand(t.Context(), []string{"sim", input, "--html", page}); status != 0 {
		t.Fatalf("exit status is %d, expected 0", status)
	}
	const expected = "<h1>fetchmesh sim: small, 1 tabs, seed 1</h1>"
	if content, err := os.ReadFile(page); err != nil || !strings.Contains(string(content), expected) {
		t.Errorf("%s has %.200q with error %v, expected it to contain %q", page, content, err, expected)
	}
}
