package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

func formatTimeline(values ...any) string {
	var intervals []string
	for _, value := range values {
		intervals = append(intervals, fmt.Sprintf(`{"a": {"b": %v}}`, value))
	}
	return `{"timeline": [` + strings.Join(intervals, ", ") + `]}`
}

func TestTargetsExitStatus(t *testing.T) {
	directory := t.TempDir()
	writeInput(t, directory, "targets.json", `{
		"run.yaml": {"held": {"equals": true}, "a.b": {"min": 1, "max": 9}, "speed": {"a.b": {"max": 2}}},
		"range.yaml": {"timeline[1:3].a.b": {"min": 2, "max": 3}, "timeline[3:].a.b": {"equals": 7}},
		"typo.yaml": {"held": {"most": 1}}
	}`)
	for _, test := range []struct {
		scenario, report, flag string
		expectedStatus         int
	}{
		{"run.yaml", `{"held": true, "a": {"b": 2}}`, "", 0},
		{"run.yaml", "\ufeff" + `{"held": true, "a": {"b": 2}}`, "", 0},
		{"run.yaml", `{"held": true, "a": {"b": 3}}`, "", exitFailure},
		{"run.yaml", `{"held": true, "a": {"b": 3}}`, "--skip-speed", 0},
		{"run.yaml", `{"held": true, "a": {"b": 0}}`, "--skip-speed", exitFailure},
		{"run.yaml", `{"held": false, "a": {"b": 2}}`, "", exitFailure},
		{"run.yaml", `{"held": true, "a": 2}`, "", exitFailure},
		{"run.yaml", `{`, "", exitBadInput},
		{"range.yaml", formatTimeline(9, 2, 3, 7, 7), "", 0},
		{"range.yaml", formatTimeline(9, 4, 3, 7, 7), "", exitFailure},
		{"range.yaml", formatTimeline(9, 2, 1, 7, 7), "", exitFailure},
		{"range.yaml", formatTimeline(9, 2, 3, 7, 8, 7), "", exitFailure},
		{"range.yaml", formatTimeline(9, 2, "null", 7), "", exitFailure},
		{"range.yaml", formatTimeline(9, 2, 3), "", exitFailure},
		{"range.yaml", `{}`, "", exitFailure},
		{"other.yaml", `{}`, "", exitBadInput},
		{"typo.yaml", `{}`, "", exitBadInput},
	} {
		arguments := []string{"targets", filepath.Join(directory, test.scenario), writeInput(t, directory, "report.json", test.report)}
		if test.flag != "" {
			arguments = append(arguments, test.flag)
		}
		if status := runCommand(t.Context(), arguments); status != test.expectedStatus {
			t.Errorf("%+v: got exit status %d", test, status)
		}
	}
}
