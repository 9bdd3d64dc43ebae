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
