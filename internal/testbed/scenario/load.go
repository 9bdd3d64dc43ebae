package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"time"

	"go.yaml.in/yaml/v3"
)

// maxFileBytes is the size limit of a scenario file.
const maxFileBytes = 1 << 20

// Overrides holds the command line's replacements for keys. A nil field replaces nothing.
type Overrides struct {
	TabCount *int
	Duration *time.Duration
	Seed     *uint64
}

// Load reads the scenario at path, or the default scenario if path is empty.
// Every error is bad input, and names the key and line where there is one.
func Load(path string, overrides Overrides) (*Scenario, error) {
	if path == "" {
		return Parse(nil, overrides)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	text, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	scenario, err := Parse(text, overrides)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return scenario, nil
}

// Parse is Load for the content of a file.
func Parse(text []byte, overrides Overrides) (*Scenario, error) {
	root, err := parseDocument(text)
	if err != nil {
		return nil, err
	}
	scenario := NewDefault()
	if root.node != nil {
		if err := scenario.decode(root); err != nil {
			return nil, err
		}
	}
	if err := overrides.apply(scenario); err != nil {
		return nil, err
	}
	if err := scenario.validate(root); err != nil {
		return nil, err
	}
	return scenario, nil
}

// parseDocument returns the root of the only document in text, with a nil node if there is none.
func parseDocument(text []byte) (value, error) {
	if len(text) > maxFileBytes {
		return value{}, fmt.Errorf("scenario has over %d bytes", maxFileBytes)
	}
	root := value{line: 1}
	for stream := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		if err := stream.Decode(&document); errors.Is(err, io.EOF) {
			return root, nil
		} else if err != nil {
			return root, explainSyntaxError(err, text)
		}
		content := newValue(document.Content[0], "", document.Content[0].Line)
		if content.isNull() {
			continue
		}
		if root.node != nil {
			return root, content.newError("got a second YAML document, expected one")
		}
		root = content
	}
}

// pastedSyntax matches what editors and web pages add to YAML, and the parser's errors do not name.
var pastedSyntax = regexp.MustCompile("(?m)^ *(\t)|^[^#\n]*?(\u00a0)|^(```)")

// explainSyntaxError adds the first match of pastedSyntax in text to err.
func explainSyntaxError(err error, text []byte) error {
	match := pastedSyntax.FindSubmatchIndex(text)
	for index, cause := range []string{"a tab in its indentation", "a no-break space", "a Markdown code fence"} {
		if match != nil && match[2*index+2] >= 0 {
			return fmt.Errorf("%w (line %d has %s)", err, 1+bytes.Count(text[:match[0]], []byte("\n")), cause)
		}
	}
	return err
}

func (o Overrides) apply(scenario *Scenario) error {
	if o.TabCount != nil {
		if *o.TabCount < 1 || *o.TabCount > MaxTabCount {
			return fmt.Errorf("--tabs: got %d, expected 1 to %d", *o.TabCount, MaxTabCount)
		}
		scenario.Tabs.Count = *o.TabCount
	}
	if o.Duration != nil {
		if *o.Duration < minDuration || *o.Duration > MaxDuration {
			return fmt.Errorf("--duration: got %v, expected %v to %v", *o.Duration, minDuration, MaxDuration)
		}
		scenario.Duration = *o.Duration
	}
	if o.Seed != nil {
		scenario.Seed = *o.Seed
	}
	return nil
}
