package node

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

// cachedSources has the headers of a response, and whether they allow a copy that is over 5 s old.
var cachedSources = []struct {
	cacheControl, age string
	mayBeOld          bool
}{
	{"s-maxage=20", "", true},
	{"s-maxage=1, stale-while-revalidate=59", "", true},
	{"max-age=0, stale-if-error=60", "", true},
	{"s-maxage=20", "10", true},
	{"s-maxage=20", "0", false},
	{"max-age=1", "", false},
}

func startCachedSource(t *testing.T, cacheControl, age string) (document string) {
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if writer.Header().Set("Cache-Control", cacheControl); age != "" {
			writer.Header().Set("Age", age)
		}
		fmt.Fprint(writer, `{"tick":1}`)
	}))
	return `{"key":"prices","scope":"public","trust":"trustPeers","url":"` + url + `","timing":{"mode":"sampled","periodMs":2000},"response":{"version":"tick"}}`
}

func TestFetchDirectRefusesAResponseThatMayBeAnOldCopy(t *testing.T) {
	t.Parallel()
	n := startNode(t, meshtest.StartTracker(t), Options{})
	for _, test := range cachedSources {
		subscription, feed := subscribeDocument(t, n, startCachedSource(t, test.cacheControl, test.age))
		subscription.Close()
		_, err := n.FetchDirect(t.Context(), Feed{Feed: feed})
		if test.mayBeOld != (err != nil) || err != nil && !strings.Contains(err.Error(), "cached copy") {
			t.Errorf("%+v: got the error %v", test, err)
		}
	}
}
