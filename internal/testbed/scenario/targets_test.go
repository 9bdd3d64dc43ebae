package scenario

import (
	"strings"
	"testing"
)

func TestParseTargetsNamesTheCauseOfAnError(t *testing.T) {
	for text, expected := range map[string]string{
		"{\"a.yaml\": {\r\n\"links.max\": {\"max\": 64},\r\n}}": "line 3: invalid character '}'",
		`{"a.yaml": {"links.max": {"max": "64"}}}`:              `links.max: got max "64", expected`,
		`{"a.yaml": {"links.max": {"max": null}}}`:              `links.max: got max null, expected`,
		"": "line 1: unexpected end",
	} {
		if _, err := ParseTargets([]byte(text), "a.yaml", true); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: got error %v, expected %q in it", text, err, expected)
		}
	}
}
