package provider

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const (
	testAddress  = "0x00000000000000000000000000000000000000Aa"
	httpBase     = `"key":"k","scope":"public","trust":"trustPeers",`
	ethereumBase = `"kind":"ethereum","scope":"public","trust":{"trustPeers":true},"url":"http://node.test",`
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

// The other errors are in testdata/parsing-cases.json.
func TestParseSourceExplainsErrorsOfTheText(t *testing.T) {
	const url = `"url":"https://api.test/?key=SECRET"`
	for members, expected := range map[string]string{
		`"key":"k","scope":"private","scope":"public",` + url:                    "scope appears twice",
		httpBase + `"url":"/prices"`:                                             "url is relative",
		httpBase + `"feed":"` + strings.Repeat("x", MaxSourceBytes) + `",` + url: "expected at most 131072",
		httpBase + url + `}{`:                                                    "not valid JSON",
	} {
		_, err := ParseSource([]byte("{" + members + "}"))
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%.150s: got error %v, expected %q and no credential", members, err, expected)
		}
	}
}

func TestDescriptorHasNoURLAndNoCredential(t *testing.T) {
	const common = httpBase + `"feed":"balance/{address}","provider":"acme","response":{"version":"v"},` +
		`"timing":{"mode":"Declared","periodMs":2000.0,"jitterMs":50},`
	expected := &core.Descriptor{Source: "k", Name: "balance/a%2Fb", Provider: "acme", Contract: core.Contract{
		Timing: record.TimingDeclared, Period: 2 * time.Second, Jitter: 50 * time.Millisecond,
	}}
	// A change of this hash splits the feeds of two releases, and loses the stored versions.
	expected.Endpoint = [record.EndpointBytes]byte{0x94, 0xfe, 0x50, 0x31, 0x91, 0x3a, 0x97, 0xec, 0xed, 0x22, 0x55, 0xa6}
	const request = `"url":"https://one.test/{address}?key={key}","secrets":{"key":"SECRET"},"headers":{"X-Key":"SECRET"},"body":{"of":"{address}"}`
	if got := newTestFeed(t, common+request, "address", "a/b").Descriptor; !reflect.DeepEqual(got, expected) {
		t.Errorf("got %#v, expected %+v", got, expected)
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
	if got := feed.BuildRequest(driver.FetchRequest{}); !reflect.DeepEqual(got, expected) || feed.Descriptor.Name != "id="+escaped {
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
	first, second := newTestFeed(t, httpBase+`"url":"http://api.test/p/{a}"`, "a", prefix+"1"), newTestFeed(t, httpBase+`"url":"http://api.test/p/{a}"`, "a", prefix+"2")
	if first.Descriptor.Name == second.Descriptor.Name {
		t.Errorf("both feeds have the name %s", first.Descriptor.Name)
	}
}
