package provider

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const (
	testAddress   = "0x00000000000000000000000000000000000000Aa"
	httpBase      = `"key":"k","scope":"public","trust":"trustPeers",`
	ethereumBase  = `"kind":"ethereum","scope":"public","trust":{"trustPeers":true},"url":"http://node.test",`
	testPublicKey = `"publicKey":"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="`
)

// newTestFeed returns the feed of the document with the given members and parameter names and values.
func newTestFeed(t testing.TB, members string, pairs ...string) *Feed {
	t.Helper()
	source, err := ParseSource([]byte("{" + members + "}"))
	if err != nil {
		t.Fatal(err)
	}
	parameters := map[string]string{}
	for index := 0; index < len(pairs); index += 2 {
		parameters[pairs[index]] = pairs[index+1]
	}
	feed, err := source.NewFeed(parameters)
	if err != nil {
		t.Fatal(err)
	}
	return feed
}

func TestParseSourceExplainsEachError(t *testing.T) {
	const url = `"url":"https://api.test/?key=SECRET"`
	const signed = `"key":"k","scope":"public","trust":{` + testPublicKey + `},` + url
	for members, expected := range map[string]string{
		`"key":"k",` + url:                  `scope is missing: set "public"`,
		`"key":"k","scope":"public",` + url: "trust is missing",
		`"key":"k","scope":"public","trust":{"trustPeers":false},` + url:    "trust is missing",
		`"key":"k","scope":"public","trust":"nobody",` + url:                `trust is "nobody"`,
		`"key":"k","scope":"shared",` + url:                                 `scope is "shared", expected one of: public private`,
		`"key":"k","scope":"public","trust":{"publicKey":"00"},` + url:      "trust.publicKey is invalid",
		`"scope":"private",` + url:                                          "key is missing",
		`"key":"k","scope":"private","scope":"public",` + url:               "scope appears twice",
		httpBase + `"uri":"x"`:                                              "uri is an unknown key",
		httpBase + `"url":"ftp://api.test/SECRET"`:                          "url must start with",
		httpBase + `"url":"https://api.test{x}/SECRET"`:                     "placeholder in its host",
		httpBase + `"url":"https://api.test/a SECRET"`:                      "white space",
		httpBase + url + `,"headers":{"X-Key":"SECRET\r\nHost: x"}`:         "headers.X-Key has a line break",
		httpBase + url + `,"method":"GET","body":{}`:                        `method is "GET"`,
		httpBase + url + `,"timing":{"mode":"declared"}`:                    "timing.periodMs is missing",
		httpBase + url + `,"timing":{"periodMs":2000}`:                      "timing.periodMs needs the mode",
		httpBase + url + `,"timing":{"mode":"sampled","periodMs":"2s"}`:     "timing.periodMs has type string, expected number",
		httpBase + url + `,"timing":{"minIntervalMs":-1}`:                   "timing.minIntervalMs is -1",
		httpBase + url + `,"timing":{"mode":"hint"}`:                        "needs response.nextAt",
		httpBase + url + `,"timing":{"mode":"long_poll"}`:                   "response.version is missing",
		httpBase + url + `,"response":{"asOf":{"path":"t","format":"hex"}}`: `response.asOf.format is "hex"`,
		httpBase + `"url":"/{a}/{b}","feed":"{a}"`:                          "feed lacks {b}",
		httpBase + `"url":"/{a}/{b}","feed":"{a}-{b}"`:                      "between placeholders",
		signed: "needs response.signature",
		signed + `,"response":"envelope","hasReorgs":true`:                       "one content per version",
		ethereumBase + `"query":"block"`:                                         "chainId is missing",
		ethereumBase + `"query":"block","chainId":10`:                            "blockTimeMs is missing",
		ethereumBase + `"query":"balances","chainId":1,"addresses":["0x12"]`:     `addresses.0 is "0x12"`,
		ethereumBase + `"query":"balances","chainId":1,"addresses":[]`:           "expected 1 to 256",
		ethereumBase + `"query":"call","chainId":1,"to":"` + testAddress + `"`:   "data is missing",
		httpBase + `"body":` + strings.Repeat("[", 99) + strings.Repeat("]", 99): "nested deeper",
		httpBase + `"feed":"` + strings.Repeat("x", MaxSourceBytes) + `",` + url: "expected at most 131072",
		httpBase + url + `}{`: "not valid JSON",
	} {
		_, err := ParseSource([]byte("{" + members + "}"))
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%.150s: got error %v, expected %q and no credential", members, err, expected)
		}
	}
}

func TestDescriptorIgnoresEndpointsAndCredentials(t *testing.T) {
	const common = httpBase + `"feed":"balance/{address}","provider":"acme","response":{"version":"v"},` +
		`"timing":{"mode":"Declared","periodMs":2000.0,"jitterMs":50},`
	expected := &core.Descriptor{Source: "k", Name: "balance/a%2Fb", Provider: "acme", Contract: core.Contract{
		Timing: record.TimingDeclared, Period: 2 * time.Second, Jitter: 50 * time.Millisecond,
	}}
	for _, endpoint := range []string{
		`"url":"https://one.test/{address}?key=SECRET"`,
		`"url":"/proxy","headers":{"X-Key":"SECRET"},"body":{"key":"SECRET","of":"{address}"},"maxRequestsPerMinute":5`,
	} {
		if got := newTestFeed(t, common+endpoint, "address", "a/b").Descriptor; !reflect.DeepEqual(got, expected) {
			t.Errorf("got %+v, expected %+v", got, expected)
		}
	}
}

func TestParametersStayText(t *testing.T) {
	const value = `a/../b?c=d&e#"\{x}é`
	const escaped = "a%2F..%2Fb%3Fc%3Dd%26e%23%22%5C%7Bx%7D%C3%A9"
	feed := newTestFeed(t, httpBase+`"url":"https://api.test/{id}?q={id}","body":{"query":"{ price }","id":["{id}"],"n":12345678901234567890}`, "id", value)
	expected := Request{
		Method: "POST", URL: "https://api.test/" + escaped + "?q=" + escaped, Headers: []Header{{"Content-Type", "application/json"}},
		Body: []byte(`{"query":"{ price }","id":["a/../b?c=d&e#\"\\{x}é"],"n":12345678901234567890}`),
	}
	if got := feed.BuildRequest(core.FetchRequest{}); !reflect.DeepEqual(got, expected) || feed.Descriptor.Name != "id="+escaped {
		t.Errorf("got %+v with body %s and name %s", got, got.Body, feed.Descriptor.Name)
	}
	for expected, parameters := range map[string]map[string]string{
		`"id" is missing`: nil, `"other" is unknown`: {"id": "1", "other": "2"}, "change the URL's path": {"id": ".."},
	} {
		if _, err := feed.Source.NewFeed(parameters); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}

func TestLongNamesStayDistinct(t *testing.T) {
	prefix := strings.Repeat("x", 300)
	first, second := newTestFeed(t, httpBase+`"url":"/p/{a}"`, "a", prefix+"1"), newTestFeed(t, httpBase+`"url":"/p/{a}"`, "a", prefix+"2")
	if first.Descriptor.Name == second.Descriptor.Name {
		t.Errorf("both feeds have the name %s", first.Descriptor.Name)
	}
}
