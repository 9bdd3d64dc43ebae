package main

import (
	"path/filepath"
	"testing"
)

func TestTargetsExitStatus(t *testing.T) {
	directory := t.TempDir()
	writeInput(t, directory, "targets.json", `{
		"run.yaml": {"held": {"equals": true}, "a.b": {"min": 1, "max": 9}, "speed": {"a.b": {"max": 2}}},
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
