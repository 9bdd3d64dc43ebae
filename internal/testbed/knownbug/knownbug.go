// Package knownbug marks tests of open bugs as expected to fail. docs/known-issues.md describes
// those bugs, and journal/fixes has the cause of each under its id.
package knownbug

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// RunVariable is the environment variable that makes ExpectFailure run its test
// directly, so that the failure is reported as usual.
const RunVariable = "FETCHMESH_RUN_KNOWN_BUGS"

// ExpectFailure runs test in a child process, and passes only if it fails or
// panics with output that matches the regular expression failurePattern. The
// pattern keeps a broken setup from counting as the bug. ExpectFailure must be
// the only assertion of t, because the child runs all of t again.
func ExpectFailure(t *testing.T, bugID, failurePattern string, test func(t *testing.T)) {
	t.Helper()
	if os.Getenv(RunVariable) != "" {
		test(t)
		return
	}
	if testing.Short() {
		t.Skip("-short runs no expected failure")
	}
	output, hasFailed, err := runInChild(t)
	switch {
	case err != nil:
		t.Fatalf("running the test of %s: %v", bugID, err)
	case !hasFailed:
		t.Fatalf("the test of %s passes: remove its ExpectFailure and its entry in docs/known-issues.md", bugID)
	case !regexp.MustCompile(failurePattern).Match(output):
		t.Fatalf("the test of %s fails without matching %q:\n%s", bugID, failurePattern, output)
	}
	t.Logf("expected failure of %s", bugID)
}

func runInChild(t *testing.T) (output []byte, hasFailed bool, err error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, false, err
	}
	levels := strings.Split(t.Name(), "/")
	for index, level := range levels {
		levels[index] = "^" + regexp.QuoteMeta(level) + "$"
	}
	command := exec.CommandContext(t.Context(), executable, "-test.run="+strings.Join(levels, "/"))
	command.Env = append(os.Environ(), RunVariable+"=1")
	output, err = command.CombinedOutput()
	if exitError := new(exec.ExitError); errors.As(err, &exitError) {
		return output, true, nil
	}
	return output, false, err
}
