package knownbug

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	goTestPattern = regexp.MustCompile(`knownbug\.ExpectFailure\(t, "([^"]+)"`)
	// The id starts the title of a vitest test. One whose title has none takes the name of its file.
	vitestPattern = regexp.MustCompile("(?s)test\\.fails(?:\\.for\\(.*?\\)|)\\(['`](?:([\\w-]+): )?")
	// The ids are the code spans in the last column of a table with four.
	lastCellPattern = regexp.MustCompile(`(?m)^(?:\|[^|\n]*){3}\|([^|\n]*)\|\r?$`)
	codeSpanPattern = regexp.MustCompile("`([^`]+)`")
)

// findExpectedFailures returns the path of a test file for each bug id in repository.
func findExpectedFailures(repository fs.FS) (map[string]string, error) {
	paths := map[string]string{}
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		pattern := goTestPattern
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (entry.Name() == "node_modules" || strings.HasPrefix(entry.Name(), ".")):
			return fs.SkipDir
		case strings.HasSuffix(name, ".test.ts") || strings.HasSuffix(name, ".test.tsx"):
			pattern = vitestPattern
		case !strings.HasSuffix(name, "_test.go"):
			return nil
		}
		text, err := fs.ReadFile(repository, name)
		for _, match := range pattern.FindAllSubmatch(text, -1) {
			if id := string(match[1]); id != "" {
				paths[id] = name
			} else {
				paths[path.Base(name)] = name
			}
		}
		return err
	})
	return paths, err
}

func TestKnownIssuesListExactlyTheExpectedFailures(t *testing.T) {
	const pageName = "docs/known-issues.md"
	repository := os.DirFS("../../..")
	paths, err := findExpectedFailures(repository)
	if err != nil {
		t.Fatal(err)
	}
	page, err := fs.ReadFile(repository, pageName)
	if err != nil {
		t.Fatal(err)
	}
	isListed := map[string]bool{}
	for _, cell := range lastCellPattern.FindAllSubmatch(page, -1) {
		for _, span := range codeSpanPattern.FindAllSubmatch(cell[1], -1) {
			id := string(span[1])
			if isListed[id] = true; paths[id] == "" {
				t.Errorf("%s names the test %q, but no expected failure has that id", pageName, id)
			}
		}
	}
	for id, name := range paths {
		if !isListed[id] {
			t.Errorf("%s has the expected failure %q, but no row of %s names it", name, id, pageName)
		}
	}
}
