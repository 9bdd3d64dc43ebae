package fetchmesh

import (
	"fmt"
	"testing"
)

// C11.
func TestSourceCapOfZeroIsTheSameInGoAndInADocument(t *testing.T) {
	const url = "http://127.0.0.1/price"
	for member, limit := range map[string]*float64{"": nil, `,"maxRequestsPerMinute":0`: new(0.0), `,"maxRequestsPerMinute":2.5`: new(2.5)} {
		parsed, err := ParseSource(fmt.Appendf(nil, `{"key":"prices","feed":"eth","scope":"private","url":%q%s}`, url, member))
		if err != nil {
			t.Fatal(err)
		}
		declared, err := NewHTTPSource(HTTPSource{Key: "prices", Feed: "eth", Scope: "private", URL: url, MaxRequestsPerMinute: limit})
		if err != nil {
			t.Fatal(err)
		}
		// The parsed form has zero for no cap.
		if actual := declared.parsed.MaxRequestsPerMinute; actual != parsed.parsed.MaxRequestsPerMinute || (actual == 0) != (limit == nil) {
			t.Errorf("with %q the cap is %v in Go and %v in the document, expected equal values", member, actual, parsed.parsed.MaxRequestsPerMinute)
		}
	}
}
