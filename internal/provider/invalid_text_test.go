package provider

import "testing"

// clients-5, clients-9. The shared table cannot hold invalid UTF-8.
func TestInvalidUTF8IsReplacedAsInABrowser(t *testing.T) {
	for layout, expected := range map[string]string{`{"content":"price"}`: "1", `{"content":"name"}`: "\"Nestl\ufffd\""} {
		if result, err := parseTestResponse(t, layout, "{\"name\":\"Nestl\xe9\",\"price\":1}"); err != nil || string(result.Content) != expected {
			t.Errorf("%s: got %q with error %v, expected %q", layout, result.Content, err, expected)
		}
	}
}

// pages-12. The expected text is what TextDecoder returns.
func TestTruncatedUTF8SequenceIsOneReplacementCharacter(t *testing.T) {
	const expected = "\"a\ufffdb\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd€\""
	result, err := parseTestResponse(t, `{"content":"c"}`, "{\"c\":\"a\xe2\x82b\xf0\x9f\x98\xc0\xaf\xed\xa0\x80€\"}")
	if err != nil || string(result.Content) != expected {
		t.Errorf("got %q with error %v, expected %q", result.Content, err, expected)
	}
}
