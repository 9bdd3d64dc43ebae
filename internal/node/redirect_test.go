package node

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func TestRedirectIsCountedAndALastingOneIsPaidOnce(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		status        int
		target        string
		expectedCount uint64
	}{{http.StatusMovedPermanently, "/v2", 4}, {http.StatusTemporaryRedirect, "/price/", 4}, {http.StatusFound, "/versions/1", 6}} {
		var count atomic.Uint64
		url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if count.Add(1); request.URL.Path == "/price" {
				http.Redirect(writer, request, test.target, test.status)
			} else {
				fmt.Fprint(writer, 1)
			}
		}))
		source, err := provider.ParseSource([]byte(`{"key":"k","scope":"private","url":"` + url + `/price"}`))
		if err != nil {
			t.Fatal(err)
		}
		feed, _ := source.NewFeed(nil)
		n := startNode(t, meshtest.StartTracker(t), Options{})
		for range 3 {
			if _, err := n.FetchDirect(t.Context(), Feed{Feed: feed}); err != nil {
				t.Fatal(err)
			}
		}
		if paidCount := n.GetStats().PaidRequestCount; count.Load() != test.expectedCount || paidCount != test.expectedCount {
			t.Errorf("%+v: the provider saw %d requests, and the peer counted %d", test, count.Load(), paidCount)
		}
	}
}

func TestPermanentRedirectAppliesOnlyToItsOwnRequest(t *testing.T) {
	t.Parallel()
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.URL.Path == "/price" && request.URL.RawQuery+request.Header.Get("User")+string(body) == "aaa" {
			http.Redirect(writer, request, "/moved?a", http.StatusPermanentRedirect)
		}
	}))
	var targets redirectTargets
	for _, variant := range []string{"aaa", "baa", "aba", "aab"} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/price?"+variant[:1], strings.NewReader(variant[2:]))
		request.Header.Set("User", variant[1:2])
		response, err := targets.send(http.Client{}, request, func() {})
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if path := response.Request.URL.Path; (path == "/moved") != (variant == "aaa") {
			t.Errorf("the query, user and body %q were sent to %s", variant, path)
		}
	}
}
