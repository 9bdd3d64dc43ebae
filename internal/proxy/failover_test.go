package proxy

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/proof"
)

func TestPeerFailsOverBetweenInstances(t *testing.T) {
	for name, test := range map[string]struct {
		// send replaces the first instance. Without it that one has the node that provider returns.
		send     func(*http.Request) (*http.Response, error)
		provider func() http.HandlerFunc
		// hosts are those of two requests, of which the first has an error if isFirstLost.
		hosts       string
		isFirstLost bool
		extraCount  int
	}{
		"refused connection": {send: func(*http.Request) (*http.Response, error) { return nil, errors.New("refused") }, hosts: "a b b"},
		"load balancer's error": {hosts: "a b b", send: func(*http.Request) (*http.Response, error) {
			return &http.Response{StatusCode: http.StatusBadGateway, Body: io.NopCloser(strings.NewReader(""))}, nil
		}},
		"no answer": {hosts: "a b b", extraCount: 1, send: func(request *http.Request) (*http.Response, error) {
			<-request.Context().Done()
			return nil, request.Context().Err()
		}},
		"healthy":      {hosts: "a a", provider: func() http.HandlerFunc { return (&testNode{100, time.Now()}).serveCall }},
		"stalled node": {hosts: "a b", provider: func() http.HandlerFunc { return (&testNode{90, time.Now().Add(-time.Minute)}).serveCall }},
		"failing node": {hosts: "a b", isFirstLost: true, provider: func() http.HandlerFunc {
			return func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				document := strings.Replace(buildCallSource("0x", ""), `"http://proxy.test"`, `["http://a","http://b"]`, 1)
				senders := map[string]func(*http.Request) (*http.Response, error){"a": test.send, "b": startTestProxy(t, (&testNode{100, time.Now()}).serveCall, document).fetch}
				if test.send == nil {
					senders["a"] = startTestProxy(t, test.provider(), document).fetch
				}
				var hosts []string
				extraCount := 0
				feed := node.Feed{Feed: declareFeed(t, document, nil), Proofs: proof.NewVerifier(nil), Failover: node.NewProxyFailover()}
				feed.AdmitExtraRequest = func(bool) bool { extraCount++; return true }
				feed.Fetch = func(request *http.Request) (*http.Response, error) {
					hosts = append(hosts, request.URL.Host)
					return senders[request.URL.Host](request)
				}
				_, firstErr := feed.Request(t.Context(), driver.FetchRequest{}, nil)
				result, err := feed.Request(t.Context(), driver.FetchRequest{}, nil)
				if (firstErr != nil) != test.isFirstLost || err != nil || result.Version != 100 || !slices.Equal(hosts, strings.Fields(test.hosts)) || extraCount != test.extraCount {
					t.Errorf("errors are %v and %v, version %d, hosts %q, extra requests %d", firstErr, err, result.Version, hosts, extraCount)
				}
			})
		})
	}
}
