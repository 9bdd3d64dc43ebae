package provider

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const (
	balancesSource  = ethereumBase + `"query":"balances","chainId":1,"addresses":["` + testAddress + `"]`
	expectedBalance = `{"blockNumber":16,"timestamp":1800000000,"balances":{"0x00000000000000000000000000000000000000aa":"18446744073709551617"}}`
)

// joinWords pads each hex number to an ABI word.
func joinWords(words ...string) (text string) {
	for _, word := range words {
		text += fmt.Sprintf("%064s", word)
	}
	return text
}

// aggregateOutput is (blockNumber, [timestamp, chainId, balance]).
var aggregateOutput = "0x" + joinWords("10", "40", "3", "60", "a0", "e0", "20", "6b49d200", "20", "1", "20", "10000000000000001")

func parseRPCResult(feed *Feed, result string) (core.FetchResult, error) {
	return feed.ParseResponse(Response{Status: 200, Body: []byte(`{"jsonrpc":"2.0","id":1,"result":` + result + `}`)})
}

func TestBalancesAreOneMulticall3Request(t *testing.T) {
	feed := newTestFeed(t, balancesSource)
	const contract = "ca11bde05977b3631167028862be2a173976ca11"
	padding := strings.Repeat("0", 56)
	data := "0x252dba42" + joinWords("20", "3", "60", "e0", "160",
		contract, "40", "4", "0f28c97d"+padding, contract, "40", "4", "3408e470"+padding, contract, "40", "24") + "4d2301cc" + joinWords("aa") + padding
	expected := `{"jsonrpc":"2.0","id":1,"method":"eth_call","params":[{"to":"0x` + contract + `","data":"` + data + `"},"latest"]}`
	if body := feed.BuildRequest(core.FetchRequest{}).Body; string(body) != expected {
		t.Errorf("got %s, expected %s", body, expected)
	}
	result, err := parseRPCResult(feed, `"`+aggregateOutput+`"`)
	if err != nil || result.Version != 16 || result.PublishedAt != 1_800_000_000_000 || string(result.Content) != expectedBalance {
		t.Errorf("got %+v with content %s, error %v", result, result.Content, err)
	}
	for length := 4; length < len(aggregateOutput); length += 2 {
		if result, _ := parseRPCResult(feed, `"`+aggregateOutput[:length]+`"`); result.Outcome != core.OutcomeFailed {
			t.Fatalf("got %+v for the first %d characters", result, length)
		}
	}
}

func TestDeploylessAndMulticall3AreTheSameFeed(t *testing.T) {
	deployless := newTestFeed(t, ethereumBase+`"query":"balances","chainId":1,"multicall":"deployless","addresses":["`+strings.ToLower(testAddress)+`","`+testAddress+`"]`)
	if deployless.Descriptor.ComputeID("n") != newTestFeed(t, balancesSource).Descriptor.ComputeID("n") {
		t.Error("the feed ids differ")
	}
	if result, err := parseRPCResult(deployless, `"0x`+joinWords("10", "6b49d200", "1", "20", "10000000000000001")+`"`); string(result.Content) != expectedBalance {
		t.Errorf("got %s, error %v", result.Content, err)
	}
	for _, members := range []string{`,"token":"` + testAddress + `"`, `,"blockTag":"safe"`} {
		if newTestFeed(t, balancesSource+members).Descriptor.Name == deployless.Descriptor.Name {
			t.Errorf("%s does not change the feed's name", members)
		}
	}
}

func TestBlockContentIsTheSameFromEveryNode(t *testing.T) {
	feed := newTestFeed(t, ethereumBase+`"query":"block","chainId":1`)
	if contract := feed.Descriptor.Contract; !contract.HasReorgs || contract.Timing != record.TimingDeclared || contract.Period != 12*time.Second {
		t.Errorf("got %+v", contract)
	}
	hash, parent := "0x"+joinWords("ab"), "0x"+joinWords("cd")
	expected := `{"number":16,"timestamp":1800000000,"hash":"` + hash + `","parentHash":"` + parent + `","gasUsed":"0","gasLimit":"256"}`
	for _, block := range []string{
		`{"number":"0x10","timestamp":"0x6b49d200","hash":"` + hash + `","parentHash":"` + parent + `","gasUsed":"0x0","gasLimit":"0x100"}`,
		`{"totalDifficulty":"0x1","gasLimit":"0x0100","gasUsed":"0x00","parentHash":"` + parent + `","hash":"` + strings.ToUpper(hash) + `","timestamp":"0x6B49D200","number":"0x10"}`,
	} {
		if result, err := parseRPCResult(feed, block); result.Version != 16 || string(result.Content) != expected {
			t.Errorf("got %s, error %v", result.Content, err)
		}
	}
}

func TestErrorsInsideHTTP200(t *testing.T) {
	feed := newTestFeed(t, balancesSource)
	for _, test := range []struct {
		body, message string
		outcome       core.Outcome
	}{
		{`{"error":{"code":-32005,"message":"limit exceeded"}}`, "limit exceeded", core.OutcomeThrottled},
		{`{"error":{"code":-32601,"message":"no such method"}}`, "no such method", core.OutcomeRejected},
		{`{"error":{"code":-32000,"message":"header not found"}}`, "header not found", core.OutcomeFailed},
		{`{"result":null}`, "no JSON-RPC result", core.OutcomeFailed},
		{`{"result":"0x"}`, "deployless", core.OutcomeRejected},
		{`{"result":"` + strings.Replace(aggregateOutput, joinWords("20", "1"), joinWords("20", "5"), 1) + `"}`, "on chain 5", core.OutcomeRejected},
	} {
		if result, err := feed.ParseResponse(Response{Status: 200, Body: []byte(test.body)}); result.Outcome != test.outcome || err == nil || !strings.Contains(err.Error(), test.message) {
			t.Errorf("%s: got outcome %d, error %v", test.body, result.Outcome, err)
		}
	}
}
