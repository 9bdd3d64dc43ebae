package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// writeInput writes text to the file name in directory, and returns its path.
func writeInput(t testing.TB, directory, name, text string) string {
	t.Helper()
	path := filepath.Join(directory, name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestSimAndCheckExitStatuses(t *testing.T) {
	directory := t.TempDir()
	const text = "{warmup: 20s, duration: 30s, tabs: {count: 1}, feeds: {groups: [{count: 3}]}}"
	valid, trace, report := writeInput(t, directory, "valid.yaml", text), filepath.Join(directory, "trace.jsonl"), filepath.Join(directory, "report.json")
	breakdown := filepath.Join(directory, "breakdown.json")
	violation := writeInput(t, directory, "violation.jsonl", `{"time_us":1,"event":"saved","feed":0,"version":1,"holders":[1]}`)
	for _, test := range []struct {
		arguments []string
		expected  int
	}{
		{[]string{"sim", valid, "--trace", trace, "--report", report, "--breakdown", breakdown}, 0},
		{[]string{"check", trace}, 0},
		{[]string{"check", violation}, exitFailure},
		{[]string{"check", valid}, exitBadInput},
		{[]string{"sim", writeInput(t, directory, "unknown.yaml", "tab: 1")}, exitBadInput},
		{[]string{"sim", valid, "--delivery", "lottery"}, exitBadInput},
		{[]string{"sim", valid, "--max-links", "1"}, exitBadInput},
		{[]string{"sim", valid, "--workers", "0"}, exitBadInput},
		{[]string{"sim", valid, "--trace", valid}, exitBadInput},
		{[]string{"sim", valid, "--breakdown", valid}, exitBadInput},
		{[]string{"sim", valid, "--breakdown", report, "--report", report}, exitBadInput},
		{[]string{"sim", valid, "--breakdown", trace, "--trace", trace}, exitBadInput},
		{[]string{"sim", valid, "--report", filepath.Join(directory, "missing", "report.json")}, exitBadInput},
	} {
		if status := runCommand(t.Context(), test.arguments); status != test.expected {
			t.Errorf("%v: exit status is %d, expected %d", test.arguments, status, test.expected)
		}
	}
	for path, expected := range map[string]string{report: `"promises_held": true`, breakdown: `"causes_of_slowest"`, valid: text} {
		if content, err := os.ReadFile(path); err != nil || !strings.Contains(string(content), expected) {
			t.Errorf("%s has %.80q with error %v, expected it to contain %q", path, content, err, expected)
		}
	}
}
