package proxy

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

func declarePrice(t testing.TB, document, coin string) *provider.Feed {
	return declareFeed(t, document, map[string]string{"coin": coin})
}

func TestSignatureCoversEveryField(t *testing.T) {
	document := buildPricesSource(sampledMembers)
	feed := declarePrice(t, document, "eth")
	valid := startTestProxy(t, servePrice, document).requireResult(feed)
	for name, change := range map[string]func(*driver.FetchResult){
		"version": func(r *driver.FetchResult) { r.Version++ }, "content": func(r *driver.FetchResult) { r.Content = []byte(`{"price":2}`) },
		"publishedAt": func(r *driver.FetchResult) { r.PublishedAt++ }, "asOf": func(r *driver.FetchResult) { r.AsOf++ }, "nextAt": func(r *driver.FetchResult) { r.NextAt++ },
	} {
		changed := valid
		if change(&changed); !errors.Is(feed.VerifySignature(changed, proof.NewVerifier(nil)), proof.ErrNotSigned) {
			t.Errorf("a result with another %s verifies", name)
		}
	}
	for _, other := range []*provider.Feed{declarePrice(t, document, "btc"), declarePrice(t, strings.Replace(document, `"prices"`, `"volumes"`, 1), "eth")} {
		if !errors.Is(other.VerifySignature(valid, proof.NewVerifier(nil)), proof.ErrNotSigned) {
			t.Errorf("the result verifies for source %q and feed %q", other.Source.Key, other.Descriptor.Name)
		}
	}
}

func TestCallerCannotChooseTheRequest(t *testing.T) {
	const token, other = "0x00000000000000000000000000000000000000aa", "0x00000000000000000000000000000000000000bb"
	chain := `{"kind":"ethereum","query":"block","chainId":1,"scope":"public","proxy":{` + proxyMembers + `},"url":"http://node.test",` +
		`"maxRequestsPerMinute":600,"batch":{"allowedContracts":["` + token + `"]}}`
	p := startTestProxy(t, servePrice, buildPricesSource(sampledMembers), chain)
	buildBody := func(members string) string {
		return string(declareFeed(t, strings.Replace(chain, `"query":"block"`, members, 1), nil).BuildRequest(driver.FetchRequest{}).Body)
	}
	call := buildBody(`"query":"call","to":"` + token + `","data":"0x01"`)
	for body, expected := range map[string]string{
		`[`:                                    "not a JSON object",
		`{"source":"prices"}`:                  "feeds is missing",
		buildPriceBody("a&b"):                  "declarations differ",
		buildPriceBody("ETH"):                  "does not allow",
		buildPriceBody(".."):                   "would change the URL",
		strings.Repeat(" ", maxRequestBytes+1): "more than 1048576 bytes",
		strings.Replace(buildPriceBody("eth"), `"prices"`, `"other"`, 1):                                             "has no source",
		strings.Replace(buildPriceBody("eth"), `"feeds"`, `"url":"x","feeds"`, 1):                                    "url is an unknown key",
		strings.Replace(buildPriceBody("eth"), `{"coin"`, `{"apiKey":"x","coin"`, 1):                                 `apiKey is an unknown key`,
		strings.Replace(buildPriceBody("eth"), `price/eth`, `price/btc`, 1):                                          "declarations differ",
		strings.Replace(call, `"to"`, `"blockTag":"pending","to"`, 1):                                                "blockTag is an unknown key",
		strings.Replace(call, `"to"`, `"stateOverride":{},"to"`, 1):                                                  "stateOverride is an unknown key",
		strings.Replace(call, `"0x01"`, `"0x02"`, 1):                                                                 "declarations differ",
		buildBody(`"query":"block","blockTag":"safe"`):                                                               "has no source",
		buildBody(`"query":"call","to":"` + other + `","data":"0x01"`):                                               "does not allow",
		buildBody(`"query":"balances","addresses":["` + token + `"],"token":"` + other + `"`):                        "does not allow",
		buildBody(`"query":"calls","calls":[{"to":"` + token + `","data":"0x"},{"to":"` + other + `","data":"0x"}]`): "does not allow",
	} {
		if response := p.post("192.0.2.1", body).Body.String(); !strings.Contains(response, expected) || strings.Contains(response, "signature") {
			t.Errorf("body %.200s: response is %s, expected an error with %q", body, response, expected)
		}
	}
	if len(p.requests) != 0 {
		t.Errorf("the provider got %q, expected no request", p.requests)
	}
}

func TestRefusedItemLeavesTheOthersOfItsBatch(t *testing.T) {
	document := buildPricesSource(sampledMembers + `,"response":{"content":"{coin}"},"batch":{"parameter":"coin","limit":3,"allowedPattern":"[a-z]{3}"}`)
	p := startTestProxy(t, func(writer http.ResponseWriter, _ *http.Request) { writeJSON(writer, map[string]int{"eth": 1}) }, document)
	eth := declarePrice(t, document, "eth")
	result, err := p.requestBatch(declarePrice(t, document, "NOT-ALLOWED"), eth, declarePrice(t, document, "xyz"))
	if err != nil || string(result.Items[1].Content) != "1" || result.Items[0].ItemError != driver.ItemErrorUnknown || result.Items[2].ItemError != driver.ItemErrorUnknown {
		t.Fatalf("result is %+v, error %v", result, err)
	}
	if expected := "http://provider.test/price?coin=eth,xyz&key=" + testSecret + " "; len(p.requests) != 1 || p.requests[0] != expected {
		t.Errorf("requests are %q, expected %q", p.requests, expected)
	}
	if result, err = p.requestBatch(eth, eth, eth, eth); err == nil || result.ItemError != driver.ItemErrorOversized {
		t.Errorf("a batch over the limit gives %+v and %v, expected a cause that divides it", result, err)
	}
}

func TestMergedAnswersHaveTheStartOfTheUpstreamRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		document, delay := buildPricesSource(sampledMembers), 1500*time.Millisecond
		p := startTestProxy(t, func(writer http.ResponseWriter, request *http.Request) {
			time.Sleep(delay)
			servePrice(writer, request)
		}, document)
		feed, startedAt := declarePrice(t, document, "eth"), time.Now()
		var callers sync.WaitGroup
		for index := range 10 {
			callers.Go(func() {
				time.Sleep(time.Duration(index) * 100 * time.Millisecond)
				if result, err := p.requestFeed(feed); err != nil || int64(result.Revision) != startedAt.UnixMilli() || result.AgeBound != time.Duration(index)*100*time.Millisecond {
					t.Errorf("caller %d: observed %d ms after the start, age bound %v, error %v", index, int64(result.Revision)-startedAt.UnixMilli(), result.AgeBound, err)
				}
			})
		}
		if callers.Wait(); p.countRequests() != 1 {
			t.Errorf("the provider got %d requests, expected 1", p.countRequests())
		}
		delay, startedAt = 0, time.Now()
		for _, test := range []struct{ at, expected time.Duration }{{0, 0}, {mergeWindow - time.Millisecond, 0}, {mergeWindow, mergeWindow}} {
			time.Sleep(time.Until(startedAt.Add(test.at)))
			requireObservedAt(t, p.requireResult(feed), startedAt, test.expected)
		}
	})
}

func TestRequestsAreMergedUntilTheNextBlockIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin, document := time.Now(), buildCallSource("0x", "")
		p, feed := startTestProxy(t, (&testNode{100, origin}).serveCall, document), declareFeed(t, document, nil)
		// Each pair is the time of a request in the block's slot of 12 s, and the number of upstream requests after it.
		for _, step := range [][2]int{{1000, 1}, {2999, 1}, {3000, 2}, {11_000, 3}, {11_999, 3}, {12_000, 4}, {12_200, 5}} {
			time.Sleep(time.Until(origin.Add(time.Duration(step[0]) * time.Millisecond)))
			if p.requireResult(feed); p.countRequests() != step[1] {
				t.Errorf("%d upstream requests at %d ms, expected %d", p.countRequests(), step[0], step[1])
			}
		}
	})
}

func TestFloodStaysUnderTheCapAndStarvesNoOtherCaller(t *testing.T) {
	for name, getFlooder := range map[string]func(int) string{
		"one address":     func(int) string { return "192.0.2.1" },
		"three addresses": func(index int) string { return fmt.Sprint("192.0.2.", index%3) },
		"one IPv6 site":   func(index int) string { return fmt.Sprintf("[2001:db8:1:%x::1]", index) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const limit = 300
				var times []time.Time
				p := startTestProxy(t, func(writer http.ResponseWriter, request *http.Request) {
					times = append(times, time.Now())
					servePrice(writer, request)
				}, buildPricesSource(`"maxRequestsPerMinute":300`))
				for index := range 3 * 60 * 50 {
					p.post(getFlooder(index), buildPriceBody(fmt.Sprint("f", index)))
					// The other caller starts when the flood has taken all that it can, and uses a tenth of the cap.
					if index > 1000 && index%100 == 0 {
						if response := p.post("198.51.100.1", buildPriceBody("eth")); response.Code != http.StatusOK {
							t.Fatalf("request %d of the other caller: %s", index/100, response.Body)
						}
					}
					time.Sleep(20 * time.Millisecond)
				}
				for index := limit; index < len(times); index++ {
					if span := times[index].Sub(times[index-limit]); span < time.Minute {
						t.Fatalf("%d requests in %v, expected at most %d a minute", limit+1, span, limit)
					}
				}
				if len(times) < 3*limit/2 {
					t.Errorf("%d requests in 3 minutes, expected over half of the cap", len(times))
				}
			})
		})
	}
}

func TestOpenLargeRequestsOfOneAddressAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startTestProxy(t, func(writer http.ResponseWriter, request *http.Request) {
			time.Sleep(100 * time.Millisecond)
			servePrice(writer, request)
		}, buildPricesSource(sampledMembers))
		large := buildPriceBody("eth") + strings.Repeat(" ", smallRequestBytes)
		for range maxLargeRequestCount {
			go p.post("192.0.2.1", large)
		}
		synctest.Wait()
		statuses := []int{p.post("192.0.2.1", large).Code, p.post("192.0.2.2", large).Code}
		synctest.Wait()
		if statuses = append(statuses, p.post("192.0.2.1", large).Code); !slices.Equal(statuses, []int{429, 200, 200}) {
			t.Errorf("statuses are %v, expected 429, then 200 for another address and for a later request", statuses)
		}
	})
}

func TestRedirectsCountTowardTheCap(t *testing.T) {
	document := buildPricesSource(`"maxRequestsPerMinute":3`)
	p := startTestProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		http.Redirect(writer, request, "/price", http.StatusFound)
	}, document)
	result, err := p.requestFeed(declarePrice(t, document, "eth"))
	if requireErrorText(t, err, "maxRequestsPerMinute"); result.Outcome != driver.OutcomeThrottled || result.RetryAfter < 50*time.Second || len(p.requests) != 2 {
		t.Errorf("result is %+v after %d requests, expected a throttle after 2", result, len(p.requests))
	}
}

func TestCallerIsTheLastForwardedAddress(t *testing.T) {
	request := httptest.NewRequest(http.MethodPost, "/", nil)
	request.Header["X-Forwarded-For"] = []string{"203.0.113.1", "203.0.113.2, 203.0.113.3"}
	for header, expected := range map[string]string{"X-Forwarded-For": "203.0.113.3", "": request.RemoteAddr} {
		if findCaller(request, header) != parseCaller(expected) {
			t.Errorf("header %q: caller is not %s", header, expected)
		}
	}
}

func TestNoSecretReachesAResponseOrTheLog(t *testing.T) {
	document := buildPricesSource(sampledMembers + `,"headers":{"Authorization":"Bearer header-credential"},"response":{"error":"error"}`)
	for name, test := range map[string]struct {
		status         int
		body, expected string
		outcome        driver.Outcome
	}{
		"refused key":       {401, `{"error":"bad key ` + testSecret + `"}`, "provider returned HTTP 401", driver.OutcomeRejected},
		"throttle":          {429, testSecret, "provider returned HTTP 429", driver.OutcomeThrottled},
		"error in the body": {200, `{"error":"bad key ` + testSecret + ` header-credential"}`, "see the proxy's log", driver.OutcomeFailed},
		"URL in content":    {200, `{"self":"/price?key=` + testSecret + `"}`, "contains a credential", driver.OutcomeFailed},
		"header in content": {200, `{"user":"header-credential"}`, "contains a credential", driver.OutcomeFailed},
	} {
		p := startTestProxy(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(test.status)
			_, _ = io.WriteString(writer, test.body)
		}, document)
		result, err := p.requestFeed(declarePrice(t, document, "eth"))
		requireErrorText(t, err, test.expected)
		visible := p.post("192.0.2.1", buildPriceBody("btc")).Body.String() + p.log.String()
		if result.Outcome != test.outcome || p.log.Len() == 0 || strings.Contains(visible, testSecret) || strings.Contains(visible, "header-credential") {
			t.Errorf("%s: outcome is %d, response and log are %s", name, result.Outcome, visible)
		}
	}
}

func TestRepeatedCredentialIsWithheldWhateverItsName(t *testing.T) {
	const key, address = "c9f1a7e2b4d84f0a9c3e", "0xA0b86991c6218b36c1d19D4a2e9Eb0cE3606eB48"
	for members, isWithheld := range map[string]bool{
		`"url":"http://provider.test/?token=` + key + `"`: true, `"url":"http://provider.test/?app_id=a1b2c3d4"`: true, `"url":"http://provider.test/?` + key + `"`: true,
		`"url":"http://provider.test/?c=qwertyuiopasdfghjkl"`: true, `"url":"http://provider.test/?c=abc%2bdefghijklmnop%3d"`: true,
		`"url":"http://provider.test/v6/` + key + `/latest"`: true, `"url":"http://` + key + `:@provider.test/"`: true,
		`"url":"http://provider.test/","headers":{"project_id":"` + key + `"}`:                                          true,
		`"url":"http://provider.test/","headers":{"Cookie":"a=b; session=` + key + `; c=d"}`:                            true,
		`"url":"http://provider.test/","headers":{"Authorization":"Basic dXNlcjpwYXNzd29yZA=="}`:                        true,
		`"url":"http://provider.test/","body":{"params":{"client":["` + key + `"]}}`:                                    true,
		`"url":"http://provider.test/{k}","secrets":{"k":"ab/cdefghijklmnop<q"}`:                                        true,
		`"url":"http://provider.test/api/v3/simple-token-prices/` + address + `?token=` + address + `"`:                 false,
		`"url":"http://provider.test/?token=ethereum&symbol=1000SHIBUSDT&amount=1000000000&from=2024-01-01"`:            false,
		`"url":"http://provider.test/","headers":{"Accept":"application/vnd.api+json","X-API-Version":"v2024-01-01"}`:   false,
		`"url":"http://provider.test/","body":{"jsonrpc":"2.0","method":"eth_getBlockByNumber","params":["finalized"]}`: false,
	} {
		document := `{"key":"k","scope":"public","proxy":{` + proxyMembers + `},"feed":"f","maxRequestsPerMinute":60,` + members + `}`
		p := startTestProxy(t, func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			user, password, _ := request.BasicAuth()
			request.Header.Del("Authorization")
			writeJSON(writer, []any{request.URL.Path, request.URL.RawQuery, request.Header, string(body), user, password})
		}, document)
		if result, err := p.requestFeed(declareFeed(t, document, nil)); isWithheld != (err != nil) || isWithheld && !strings.Contains(err.Error(), "withheld") {
			t.Errorf("%s: content is %s and the error %v, expected it to be withheld: %t", members, result.Content, err, isWithheld)
		}
	}
}

func TestWordOrFieldNameOfARequestIsNotWithheld(t *testing.T) {
	for _, members := range []string{
		`"url":"http://provider.test/?columns=marketCapitalization,volume24h"`, `"url":"http://provider.test/?a=marketCapitalization&b=volume24h"`,
		`"url":"http://provider.test/","headers":{"X-RapidAPI-Host":"cryptocurrency-markets.p.rapidapi.example"}`,
	} {
		document := `{"key":"k","scope":"public","proxy":{` + proxyMembers + `},"feed":"f","maxRequestsPerMinute":60,` + members + `}`
		p := startTestProxy(t, func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, map[string]any{"marketCapitalization": 1, "volume24h": 5, "type": "cryptocurrency"})
		}, document)
		if _, err := p.requestFeed(declareFeed(t, document, nil)); err != nil {
			t.Errorf("%s: %v", members, err)
		}
	}
}

func TestTokenAsTheNameOfAMemberIsWithheld(t *testing.T) {
	const token = "c9f3a07be1d24458"
	for _, members := range []string{`"url":"http://provider.test/?access_token=` + token + `"`, `"url":"http://provider.test/","method":"POST","body":{"api_token":"` + token + `"}`} {
		document := `{"key":"k","scope":"public","proxy":{` + proxyMembers + `},"feed":"f","maxRequestsPerMinute":60,` + members + `}`
		p := startTestProxy(t, func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, map[string]any{"usage": map[string]int{token: 17}})
		}, document)
		if result, err := p.requestFeed(declareFeed(t, document, nil)); err == nil {
			t.Errorf("%s: result is %+v, expected an error", members, result)
		}
	}
}

func TestOracleGetsOnlyTheAPIKey(t *testing.T) {
	routes := http.NewServeMux()
	new(mockoracle.Server).AddRoutes(routes)
	signers := mockoracle.Generation(0).ListSigners()["pyth-pro-ed25519"]
	client := `{"kind":"oracle","scheme":"pyth-pro-ed25519","scope":"public","proxy":{"url":"http://proxy.test"},"signers":{"threshold":1,"keys":["` + signers.Keys[0] + `"]}`
	p := startTestProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer "+testSecret {
			writer.WriteHeader(http.StatusUnauthorized)
			return
		}
		routes.ServeHTTP(writer, request)
	}, client+`,"url":"http://oracle.test","headers":{"Authorization":"Bearer `+testSecret+`"},"maxRequestsPerMinute":60,"batch":{"limit":10,"allowedValues":["1","2"]}}`)
	declareID := func(id string) *provider.Feed { return declareFeed(t, client+"}", map[string]string{"id": id}) }
	result, err := p.requestBatch(declareID("1"), declareID("2"))
	if err != nil || errors.Join(result.ItemErrors...) != nil || !strings.HasPrefix(string(result.Items[1].Content), `{"price":"2`) {
		t.Errorf("result is %+v, error %v", result, err)
	}
	_, err = p.requestFeed(declareID("3"))
	requireErrorText(t, err, "does not allow")
}

func TestOracleResponseKeepsItsAgeInACache(t *testing.T) {
	routes, signers := http.NewServeMux(), mockoracle.Generation(0).ListSigners()["pyth-pro-ed25519"]
	new(mockoracle.Server).AddRoutes(routes)
	document := `{"kind":"oracle","scheme":"pyth-pro-ed25519","scope":"public","proxy":{"url":"http://proxy.test"},"signers":{"threshold":1,"keys":["` + signers.Keys[0] + `"]},` +
		`"url":"http://oracle.test","maxRequestsPerMinute":60}`
	for header, expected := range map[[2]string]time.Duration{{"Vary", "*"}: 0, {"Age", "20"}: 21 * time.Second, {"Cache-Control", "max-age=60"}: time.Minute} {
		p := startTestProxy(t, func(writer http.ResponseWriter, request *http.Request) {
			recorder := httptest.NewRecorder()
			routes.ServeHTTP(recorder, request)
			writer.Header().Set(header[0], header[1])
			fmt.Fprint(writer, recorder.Body)
		}, document)
		if result := p.requireResult(declareFeed(t, document, map[string]string{"id": "1"})); result.AgeBound != expected || result.HasAge != (header[0] == "Age") {
			t.Errorf("%q: result is %+v, expected an age bound of %v", header, result, expected)
		}
	}
}

func TestCompressedOracleResponseIsDecodedAndSearchedForSecrets(t *testing.T) {
	routes, signers, extraMember := http.NewServeMux(), mockoracle.Generation(0).ListSigners()["pyth-pro-ed25519"], ""
	new(mockoracle.Server).AddRoutes(routes)
	document := `{"kind":"oracle","scheme":"pyth-pro-ed25519","scope":"public","proxy":{"url":"http://proxy.test"},"signers":{"threshold":1,"keys":["` + signers.Keys[0] + `"]},` +
		`"url":"http://oracle.test","headers":{"Accept-Encoding":"gzip","Authorization":"Bearer ` + testSecret + `"},"maxRequestsPerMinute":60}`
	p := startTestProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		recorder, compressor := httptest.NewRecorder(), gzip.NewWriter(writer)
		defer compressor.Close()
		routes.ServeHTTP(recorder, request)
		writer.Header().Set("Content-Encoding", "gzip")
		fmt.Fprint(compressor, "{", extraMember, recorder.Body.String()[1:])
	}, document)
	p.requireResult(declareFeed(t, document, map[string]string{"id": "1"}))
	extraMember = `"key":"` + testSecret + `",`
	_, err := p.requestFeed(declareFeed(t, document, map[string]string{"id": "2"}))
	requireErrorText(t, err, "withheld")
}

func TestCORSHealthAndMetrics(t *testing.T) {
	p := startTestProxy(t, servePrice, buildPricesSource(sampledMembers))
	send := func(method, path, origin string) *httptest.ResponseRecorder {
		request, recorder := httptest.NewRequest(method, path, strings.NewReader(buildPriceBody("eth"))), httptest.NewRecorder()
		request.Header.Set("Origin", origin)
		p.ServeHTTP(recorder, request)
		return recorder
	}
	if header := send("POST", provider.ProxyPath, "https://a.example").Header(); header.Get("Access-Control-Allow-Origin") != "*" || header.Get("Cache-Control") != "no-store" {
		t.Errorf("headers are %v", header)
	}
	p.options.AllowedOrigins = []string{"https://a.example"}
	for _, test := range []struct {
		method, path, origin string
		status               int
		allowed              string
	}{
		{"OPTIONS", provider.ProxyPath, "https://a.example", 204, "https://a.example"}, {"GET", provider.ProxyPath, "https://a.example", 405, "https://a.example"},
		{"POST", provider.ProxyPath, "https://b.example", 403, ""}, {"GET", "/healthz", "", 200, ""}, {"GET", "/other", "", 404, ""},
	} {
		if response := send(test.method, test.path, test.origin); response.Code != test.status || response.Header().Get("Access-Control-Allow-Origin") != test.allowed {
			t.Errorf("%+v: status %d, headers %v", test, response.Code, response.Header())
		}
	}
	if text := send("GET", "/metrics", "").Body.String(); !strings.Contains(text, `fetchmesh_proxy_upstream_requests_total{source="prices"} 1`+"\n") {
		t.Errorf("metrics lack the upstream request:\n%s", text)
	}
}

// serveOnLoopback returns the address of p.
func (p *testProxy) serveOnLoopback() string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		p.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- p.Serve(ctx, listener) }()
	p.t.Cleanup(func() {
		if cancel(); <-served != nil {
			p.t.Error("Serve failed")
		}
	})
	return listener.Addr().String()
}

func TestHeadersPrecedeTheResultOfASlowProvider(t *testing.T) {
	document, release := buildPricesSource(sampledMembers), make(chan struct{})
	p := startTestProxy(t, func(writer http.ResponseWriter, _ *http.Request) {
		<-release
		writer.Header().Set("Retry-After", "7")
		writer.WriteHeader(http.StatusTooManyRequests)
	}, document)
	response, err := http.Post("http://"+p.serveOnLoopback()+provider.ProxyPath, "text/plain", strings.NewReader(buildPriceBody("eth")))
	if close(release); err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	result, err := declarePrice(t, document, "eth").ParseResponse(provider.Response{Status: response.StatusCode, Body: body})
	if response.StatusCode != http.StatusOK || result.Outcome != driver.OutcomeThrottled || result.RetryAfter != 7*time.Second {
		t.Errorf("status is %d, result %+v, error %v; expected 200 with a throttle of 7 s", response.StatusCode, result, err)
	}
}

func TestConnectionsOfOneAddressAreLimited(t *testing.T) {
	p := startTestProxy(t, servePrice, buildPricesSource(sampledMembers))
	p.options.MaxConnectionsPerAddress = 1
	address := p.serveOnLoopback()
	isServed := func() bool {
		client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
		response, err := client.Get("http://" + address + "/healthz")
		return err == nil && response.Body.Close() == nil
	}
	idle, err := net.Dial("tcp", address)
	if err != nil || isServed() {
		t.Fatalf("a second connection is served, or the first has failed: %v", err)
	}
	idle.Close()
	meshtest.WaitUntil(t, "a connection is served", isServed)
}

func TestNewConnectionReplacesAnIdleOneAtTheLimit(t *testing.T) {
	p := startTestProxy(t, servePrice, buildPricesSource(sampledMembers))
	p.options.MaxConnectionCount = 2
	address := p.serveOnLoopback()
	for index := range 5 {
		meshtest.WaitUntil(t, "every connection is idle", func() bool {
			p.idle.mutex.Lock()
			defer p.idle.mutex.Unlock()
			_, total := p.connections.addCount(caller{}, 0)
			return total == min(index, 2) && p.idle.queue.Len() == total
		})
		transport := &http.Transport{}
		t.Cleanup(transport.CloseIdleConnections)
		response, err := (&http.Client{Transport: transport}).Get("http://" + address + "/healthz")
		if err != nil {
			t.Fatalf("connection %d: %v", index, err)
		}
		_, _ = io.Copy(io.Discard, response.Body) // The status is enough.
		response.Body.Close()
	}
}

func TestBodyWithTooManyValuesIsRefusedBeforeItIsParsed(t *testing.T) {
	document := buildPricesSource(sampledMembers + `,"response":{"content":"{coin}"},"batch":{"parameter":"coin","limit":1000,"allowedPattern":"[0-9]{1,3}"}`)
	p := startTestProxy(t, servePrice, document)
	var feeds []*provider.Feed
	for index := range 1000 {
		feeds = append(feeds, declarePrice(t, document, fmt.Sprint(index)))
	}
	if _, err := p.requestBatch(feeds...); err != nil {
		t.Errorf("the largest batch has the error %v", err)
	}
	for members, expected := range map[string]string{strings.Repeat(`"a":[0],`, 100_000): "more than 16384 values", strings.Repeat(`"a":"b",`, 10_000): `parameters.a is an unknown key`} {
		body := strings.Replace(buildPriceBody("eth"), `"coin"`, members+`"coin"`, 1)
		if response := p.post("192.0.2.1", body).Body.String(); !strings.Contains(response, expected) {
			t.Errorf("response is %s, expected %q in it", response, expected)
		}
	}
}
