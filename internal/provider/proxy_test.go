package provider

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

var (
	testProxyKey = `"publicKey":"` + strings.Repeat("ab", 32) + `"`
	testProxy    = `"scope":"public","proxy":{"url":["https://a.test/","https://b.test/mesh"],` + testProxyKey + `}`
)

func declareProxiedFeed(t *testing.T, members string, parameters map[string]string) *Feed {
	t.Helper()
	source, err := ParseSource([]byte("{" + members + "}"))
	if err != nil {
		t.Fatal(err)
	}
	feed, err := source.NewFeed(parameters)
	if err != nil {
		t.Fatal(err)
	}
	return feed
}

func TestProxiedFeedIDAndRequestLackTheProvidersEndpoint(t *testing.T) {
	const endpoint = `,"url":"https://api.test/{apiKey}","headers":{"X-Key":"credential"},"secrets":{"apiKey":"credential"}`
	for _, test := range []struct {
		members, ownMembers string
		parameters          map[string]string
	}{
		{`"key":"k","feed":"p/{id}","response":{"content":"{id}"},"batch":{"parameter":"id","limit":5,"allowedPattern":"[a-z]"}`, `,"body":{"ids":["{id}"],"key":"{apiKey}"}`, map[string]string{"id": "a"}},
		{`"kind":"ethereum","query":"block","chainId":1`, "", nil},
		{`"kind":"oracle","scheme":"pyth-pro-ed25519"`, "", map[string]string{"id": "1"}},
	} {
		page := declareProxiedFeed(t, test.members+","+testProxy, test.parameters)
		server := declareProxiedFeed(t, test.members+test.ownMembers+endpoint+","+strings.Replace(testProxy, "a.test", "c.test", 1), test.parameters)
		if page.Descriptor.ComputeID("test") != server.Descriptor.ComputeID("test") || page.Descriptor.Validate() != nil || !page.Descriptor.IsSigned() {
			t.Errorf("%s: descriptors are %+v and %+v, expected one that is signed", test.members, page.Descriptor, server.Descriptor)
		}
		request := server.BuildRequest(driver.FetchRequest{})
		if request.URL != "https://c.test/v1/feeds" || !slices.Equal(request.Headers, []Header{{"Content-Type", "text/plain"}}) || strings.Contains(string(request.Body), "credential") {
			t.Errorf("%s: request is %+v with the body %s", test.members, request, request.Body)
		}
	}
}

func TestProxiedOracleKeepsItsFeedIDWithAnEndpointGroup(t *testing.T) {
	const oracle = `"kind":"oracle","scheme":"pyth-pro-ed25519","scope":"public",`
	parameters := map[string]string{"id": "1"}
	direct := declareProxiedFeed(t, oracle+`"url":"https://pyth.test"`, parameters)
	proxied := declareProxiedFeed(t, oracle+`"endpointGroup":"https://pyth.test","proxy":{"url":"https://a.test"}`, parameters)
	if direct.Descriptor.ComputeID("test") != proxied.Descriptor.ComputeID("test") {
		t.Errorf("descriptors are %+v and %+v, expected one id", direct.Descriptor, proxied.Descriptor)
	}
}

func TestProxiedSourceWithoutAnOrderIsSampled(t *testing.T) {
	expected := record.Contract{Timing: record.TimingSampled, Period: 2 * time.Second, Proxied: record.ProxiedTerms{IsSet: true, HasSampleVersions: true}}
	if contract := declareProxiedFeed(t, `"key":"k",`+testProxy, nil).Descriptor.Contract; contract != expected {
		t.Errorf("contract is %+v, expected %+v", contract, expected)
	}
}

func TestInvalidProxyDeclarationsNameTheirKey(t *testing.T) {
	const served = `"key":"k","scope":"public","url":"https://api.test/{id}","maxRequestsPerMinute":60,`
	const chain = `"kind":"ethereum","query":"block","chainId":1,"url":"https://node.test","maxRequestsPerMinute":60,`
	buildProxy := func(members string) string { return `"proxy":{"url":"https://a.test",` + testProxyKey + members + `}` }
	valid := served + buildProxy(`,"allowedParameters":{"id":["a"]}`)
	for _, test := range []struct {
		documents []string
		expected  string
	}{
		{[]string{valid, valid}, ""},
		{[]string{served + `"proxy":"https://a.test"`}, "proxy has type string"},
		{[]string{served + `"proxy":{` + testProxyKey + `}`}, "proxy.url has 0 URLs"},
		{[]string{strings.Replace(valid, "https://a.test", "a.test", 1)}, "proxy.url is invalid"},
		{[]string{strings.Replace(valid, "https://a.test", "https://user:password@a.test", 1)}, "proxy.url is invalid"},
		{[]string{served + `"proxy":{"url":"https://a.test"}`}, "proxy.publicKey is missing"},
		{[]string{strings.Replace(valid, "abab", "", 1)}, "proxy.publicKey is invalid"},
		{[]string{served + buildProxy(`,"key":1`)}, "proxy.key is an unknown key"},
		{[]string{valid + `,"trust":"trustPeers"`}, "trust is set together with proxy"},
		{[]string{valid + `,"timing":{"mode":"declared","periodMs":2000}`}, `timing.mode must be "sampled"`},
		{[]string{valid + `,"timing":{"mode":"long_poll"},"response":{"version":"v"}`}, "timing.mode is \"long_poll\""},
		{[]string{served + buildProxy("")}, "proxy.allowedParameters.id is missing"},
		{[]string{served + buildProxy(`,"allowedParameters":{"id":"(a|b)"}`)}, "proxy.allowedParameters.id is invalid"},
		{[]string{served + buildProxy(`,"allowedParameters":{"id":["a"],"other":["a"]}`)}, "proxy.allowedParameters.other is not a parameter"},
		{[]string{strings.Replace(valid, `"maxRequestsPerMinute":60,`, "", 1)}, "maxRequestsPerMinute is missing"},
		{[]string{`"key":"k","maxRequestsPerMinute":60,` + testProxy}, "url is missing"},
		{[]string{valid + `,"response":{"content":"{id}"},"batch":{"parameter":"id","limit":2}`}, "batch.allowedValues is missing"},
		{[]string{strings.Replace(valid, `"public"`, `"private","owner":"alice"`, 1)}, `scope is "private"`},
		{[]string{strings.Replace(valid, `"public"`, `"private"`, 1)}, `scope is "private"`},
		{[]string{valid + `,"headers":{"Authorization: Bearer password":""}`}, "headers has the invalid name"},
		{[]string{valid + `,"secrets":{"apiKey=password":""}`}, "secrets has the invalid name"},
		{[]string{valid, strings.Replace(valid, "api.test", "other.test", 1)}, "key is also that of a source with another endpoint"},
		{[]string{chain + testProxy + `,"batch":{}`, chain + testProxy + `,"batch":{},"multicall":"deployless"`}, "key is also that of a source with another endpoint"},
		{[]string{chain + testProxy + `,"batch":{}`, strings.Replace(chain, `"chainId":1`, `"chainId":10,"blockTimeMs":2000`, 1) + testProxy + `,"batch":{}`}, ""},
	} {
		var catalog ProxyCatalog
		var err error
		for _, members := range test.documents {
			if err == nil {
				_, err = catalog.Add([]byte("{"+members+"}"), nil)
			}
		}
		if (err == nil) != (test.expected == "") || err != nil && (!strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "password")) {
			t.Errorf("%s: error is %v, expected %q", test.documents, err, test.expected)
		}
	}
}

func TestCatalogAllowsOnlyListedFeedsWithoutRules(t *testing.T) {
	const address = `"0x00000000000000000000000000000000000000a`
	http := `"key":"k","url":"https://api.test/{id}","maxRequestsPerMinute":60,` + testProxy
	buildBalances := func(digit string) string {
		return `"kind":"ethereum","query":"balances","addresses":[` + address + digit + `"],"chainId":1,"url":"https://node.test","maxRequestsPerMinute":60,` + testProxy
	}
	var catalog ProxyCatalog
	for members, listed := range map[string][]map[string]string{http: {{"id": "a"}}, buildBalances("1"): nil, buildBalances("2"): nil} {
		if _, err := catalog.Add([]byte("{"+members+"}"), listed); err != nil {
			t.Fatal(err)
		}
	}
	for _, test := range []struct {
		feeds     []*Feed
		isAllowed []bool
	}{
		{[]*Feed{declareProxiedFeed(t, http, map[string]string{"id": "a"})}, []bool{true}},
		{[]*Feed{declareProxiedFeed(t, http, map[string]string{"id": "b"})}, []bool{false}},
		{[]*Feed{declareProxiedFeed(t, buildBalances("1"), nil), declareProxiedFeed(t, buildBalances("3"), nil), declareProxiedFeed(t, buildBalances("2"), nil)}, []bool{true, false, true}},
	} {
		request, refusal := catalog.ParseRequest(BuildBatchRequest(test.feeds, driver.FetchRequest{}).Body)
		if refusal != nil || !slices.EqualFunc(request.Feeds, test.isAllowed, func(feed *Feed, isAllowed bool) bool { return (feed != nil) == isAllowed }) {
			t.Errorf("feed %q: request is %+v, refusal %v, expected %v", test.feeds[0].Descriptor.Name, request, refusal, test.isAllowed)
		}
	}
}

func FuzzProxyRequest(f *testing.F) {
	var catalog ProxyCatalog
	chain := `{"kind":"ethereum","chainId":1,"url":"https://node.test","maxRequestsPerMinute":60,"batch":{"allowedContracts":["` + multicall3Address + `"]},` + testProxy
	for _, members := range []string{
		`"query":"block"`, `"query":"call","to":"` + multicall3Address + `","data":"0x01"`, `"query":"balances","addresses":["` + multicall3Address + `"],"token":"` + multicall3Address + `"`,
		`"query":"calls","calls":[{"balanceOf":"` + multicall3Address + `"},{"to":"` + multicall3Address + `","data":"0x"}]`, `"query":"calls","calls":[]`,
	} {
		document := []byte(chain + "," + members + "}")
		source, _ := ParseSource(document)
		feed, _ := source.NewFeed(nil)
		_, err := catalog.Add(document, nil)
		body := feed.BuildRequest(driver.FetchRequest{}).Body
		if request, refusal := catalog.ParseRequest(body); err != nil || refusal != nil || request.Feeds[0] == nil {
			f.Fatalf("%s is refused: %v, %v", body, err, refusal)
		}
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		request, refusal := catalog.ParseRequest(body)
		if refusal != nil {
			return
		}
		if feeds := slices.DeleteFunc(request.Feeds, func(feed *Feed) bool { return feed == nil }); len(feeds) > 0 {
			if built := BuildBatchRequest(feeds, driver.FetchRequest{}); built.URL != "https://node.test" || !strings.Contains(string(built.Body), `"latest"`) {
				t.Errorf("upstream request is %+v", built)
			}
		}
	})
}

func TestFailoverPrefersTheDeclaredOrderAndRetriesADemotedInstance(t *testing.T) {
	const first, second = "https://a.test/v1/feeds", "https://b.test/mesh/v1/feeds"
	var failover ProxyFailover
	source := declareProxiedFeed(t, `"key":"k",`+testProxy, nil).Source
	requireOrder := func(now time.Duration, expected ...string) {
		t.Helper()
		if urls := failover.ListURLs(source, 0, now); !slices.Equal(urls, expected) {
			t.Errorf("at %v the URLs are %q, expected %q", now, urls, expected)
		}
	}
	requireOrder(0, first, second)
	failover.Demote(first, time.Second)
	requireOrder(demotionTime, second, first)
	requireOrder(demotionTime+time.Second, first, second)
	failover.Demote(first, time.Hour)
	failover.Demote(second, time.Hour+time.Second)
	requireOrder(time.Hour+time.Second, first, second)
}
