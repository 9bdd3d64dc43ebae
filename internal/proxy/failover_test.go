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

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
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
		"healthy":                  {hosts: "a a", provider: func() http.HandlerFunc { return (&testNode{100, time.Now()}).serveCall }},
		"stalled node":             {hosts: "a b", provider: func() http.HandlerFunc { return (&testNode{90, time.Now().Add(-time.Minute)}).serveCall }},
		"node that fails the item": {hosts: "a b", isFirstLost: true, provider: func() http.HandlerFunc { return (&testNode{100, time.Now().Add(time.Hour)}).serveCall }},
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

// observedHost gives the test each request of a tab before the network answers it.
type observedHost struct {
	*coretest.Tab
	onFetch func(driver.FetchRequest)
}

func (h observedHost) Fetch(request driver.FetchRequest) {
	h.onFetch(request)
	h.Tab.Fetch(request)
}

// No tab remembers an instance here, as if each request were another member's.
func TestRetryReachesTheSecondInstanceWhicheverMemberSendsIt(t *testing.T) {
	for _, fault := range []string{"stall", "failure"} {
		for _, isBatched := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				healthy := &providerHistory{timingForm: timingForms["declared"]}
				faulty := &providerHistory{timingForm: healthy.timingForm, fault: fault}
				serveFaulty := func(writer http.ResponseWriter, request *http.Request) {
					if fault == "failure" && time.Since(time.UnixMilli(coretest.Epoch)) > faultStart {
						writer.WriteHeader(http.StatusServiceUnavailable)
					}
					faulty.ServeHTTP(writer, request)
				}
				document := `{"proxy":{` + strings.Replace(proxyMembers, `"http://proxy.test"`, `["http://a","http://b"]`, 1) + `,"allowedParameters":{"coin":["eth"]}},` +
					buildDifferentialSource(healthy.timingForm, "version publishedAt", isBatched) + `}`
				instances := map[string]*testProxy{"a": startTestProxy(t, serveFaulty, document), "b": startTestProxy(t, healthy.ServeHTTP, document)}
				n, feed := coretest.NewNetwork(t, 6), declarePrice(t, document, "eth")
				var pending []driver.FetchRequest
				n.RespondToBatch = func([]driver.FetchItem) driver.FetchResult {
					time.Sleep(time.Until(time.UnixMilli(coretest.Epoch).Add(n.Now)))
					requester := node.Feed{Feed: feed, Proofs: proof.NewVerifier(nil), Failover: node.NewProxyFailover()}
					requester.Fetch = func(request *http.Request) (*http.Response, error) { return instances[request.URL.Host].fetch(request) }
					result, _ := requester.Request(t.Context(), pending[0], nil) // The result has the outcome.
					pending = pending[1:]
					return result
				}
				n.Respond = func(*core.Descriptor) driver.FetchResult { return n.RespondToBatch(nil) }
				for _, tab := range n.Tabs {
					tab.Peer.Env.Host = observedHost{tab, func(request driver.FetchRequest) { pending = append(pending, request) }}
					tab.Subscribe(feed.Descriptor, feed.BuildSubscribeOptions(nil))
				}
				n.Run(faultStart - n.Now)
				earlierCount := instances["b"].countRequests()
				n.Run(healthy.getPublishTime(healthy.getVersion(faultStart)+1) + driver.FreshnessBound - n.Now)
				value := n.Tabs[5].Values[feed.Descriptor.ComputeID("test")]
				if value.Status != driver.StatusLive || int(value.Record.Version) != healthy.getVersion(n.Now) || earlierCount > instances["a"].countRequests()/2 {
					t.Errorf("%s, batched %t: a tab shows %+v, expected version %d; the second instance had %d requests before the fault", fault, isBatched, value, healthy.getVersion(n.Now), earlierCount)
				}
			})
		}
	}
}
