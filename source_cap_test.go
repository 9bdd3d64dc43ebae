package fetchmesh

import (
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestSourceCapOfZeroIsTheSameInGoAndInADocument(t *testing.T) {
	knownbug.ExpectFailure(t, "C11", "the Go source has no cap", func(t *testing.T) {
		const url = "http://127.0.0.1/price"
		parsed, err := ParseSource([]byte(`{"key":"prices","feed":"eth","scope":"private","url":"` + url + `","maxRequestsPerMinute":0}`))
		if err != nil {
			t.Fatal(err)
		}
		declared, err := NewHTTPSource(HTTPSource{Key: "prices", Feed: "eth", Scope: "private", URL: url, MaxRequestsPerMinute: 0})
		if err != nil {
			t.Fatal(err)
		}
		// The parsed form has zero for no cap.
		if declared.parsed.MaxRequestsPerMinute == 0 && parsed.parsed.MaxRequestsPerMinute != 0 {
			t.Error("with MaxRequestsPerMinute 0 the Go source has no cap, and the document forbids every request")
		} else if declared.parsed.MaxRequestsPerMinute != parsed.parsed.MaxRequestsPerMinute {
			t.Errorf("the cap is %v in Go and %v in the document, expected equal values", declared.parsed.MaxRequestsPerMinute, parsed.parsed.MaxRequestsPerMinute)
		}
	})
}
