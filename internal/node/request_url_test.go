package node

import (
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// connectors-17.
func TestEscapedParameterStaysEscapedBesideAnyCharacter(t *testing.T) {
	for suffix, expected := range map[string]string{"bid|ask?a=|": "bid%7Cask?a=|", "^\"<>\\`{}": "%5E%22%3C%3E%5C%60%7B%7D", "é[0],;": "%C3%A9[0],;"} {
		request, err := NewHTTPRequest(t.Context(), provider.Request{Method: "GET", URL: "https://api.test/BTC%2F..%2FUSD/" + suffix})
		requireSuccess(t, err)
		if target := request.URL.RequestURI(); target != "/BTC%2F..%2FUSD/"+expected {
			t.Errorf("got %s, expected the parameter unchanged and then %s", target, expected)
		}
	}
}
