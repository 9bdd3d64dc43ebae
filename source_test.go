package fetchmesh

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestGoValuesAndDocumentsGiveTheSameSource(t *testing.T) {
	expectSame := func(document string) func(*Source, error) {
		return func(built *Source, err error) {
			t.Helper()
			if parsed, parseErr := ParseSource([]byte(document)); err != nil || parseErr != nil || !reflect.DeepEqual(built, parsed) {
				t.Errorf("%s: got %+v and %+v, errors %v and %v", document, built, parsed, err, parseErr)
			}
		}
	}
	expectSame(`{"key":"k","scope":"public","trust":{"publicKey":"` + strings.Repeat("00", 32) + `"},"url":"http://api.test/p/{a}","feed":"{a}","response":"envelope",
		"timing":{"mode":"long_poll","minIntervalMs":2000,"maxIntervalMs":86400000}}`)(NewHTTPSource(HTTPSource{
		Key: "k", Scope: ScopePublic, Trust: Trust{PublicKey: make([]byte, 32)}, URL: "http://api.test/p/{a}", Feed: "{a}", Response: EnvelopeResponse(),
		Timing: Timing{Mode: TimingLongPoll, MinInterval: 2 * time.Second, MaxInterval: 24 * time.Hour},
	}))
	expectSame(readCodeBlock(t, "sources.md", "node.example"))(NewEthereumSource(EthereumSource{
		Query: QueryBalances, ChainID: 1, Addresses: []string{"0x00000000219ab540356cbb839cbe05303d7705fa"},
		Scope: ScopePublic, Trust: Trust{TrustPeers: true}, URL: "https://node.example/{apiKey}", Secrets: map[string]string{"apiKey": "YOUR_KEY"},
	}))
	address := "0x" + strings.Repeat("ab", 20)
	expectSame(`{"kind":"ethereum","query":"calls","chainId":1,"scope":"private","url":"http://api.test/rpc",
		"calls":[{"to":"` + address + `","data":"0x01"},{"balanceOf":"` + address + `"}]}`)(NewEthereumSource(EthereumSource{
		Query: QueryCalls, ChainID: 1, Scope: ScopePrivate, URL: "http://api.test/rpc", Calls: []EthereumCall{{To: address, Data: "0x01"}, {BalanceOf: address}},
	}))
	expectSame(`{"kind":"ethereum","query":"block","chainId":1,"scope":"private","url":"http://api.test/rpc",
		"timing":{"mode":"declared","periodMs":12000,"jitterMs":4000,"publishDelayMs":500}}`)(NewEthereumSource(EthereumSource{
		Query: QueryBlock, ChainID: 1, Scope: ScopePrivate, URL: "http://api.test/rpc", Timing: Timing{PublishDelay: 500 * time.Millisecond},
	}))
	source, err := NewEthereumSource(EthereumSource{Query: QueryBlock, ChainID: 10, BlockTime: 2 * time.Second, Scope: ScopePrivate, URL: "http://api.test/rpc"})
	if err != nil || source.parsed.Contract.Timing != record.TimingDeclared || source.parsed.Contract.Period != 2*time.Second {
		t.Errorf("got %+v, error %v", source, err)
	}
}

func TestGoSourcesHaveNoDefaultScopeTrustOrUnit(t *testing.T) {
	for expected, definition := range map[string]HTTPSource{
		"scope is missing":         {Key: "k", URL: "http://api.test/p"},
		"trust is missing":         {Key: "k", URL: "http://api.test/p", Scope: ScopePublic},
		"timing.periodMs is 0.002": {Key: "k", URL: "http://api.test/p", Scope: ScopePrivate, Timing: Timing{Mode: TimingSampled, Period: 2000}},
	} {
		if _, err := NewHTTPSource(definition); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}

func TestTimingDocumentHasMaxLagOnlyIfDeclared(t *testing.T) {
	for _, maxLag := range []*time.Duration{nil, new(time.Duration)} {
		document, err := Timing{MaxLag: maxLag}.MarshalJSON()
		if err != nil || strings.Contains(string(document), `"maxLagMs":0`) != (maxLag != nil) {
			t.Errorf("MaxLag %v gives %s and the error %v, expected maxLagMs only if it is not nil", maxLag, document, err)
		}
	}
}
