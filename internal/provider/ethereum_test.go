package provider

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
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

// aggregateOutput has the results block number, timestamp, chain id, balance, and nothing from ArbSys.
var aggregateOutput = "0x" + joinWords("20", "5", "a0", "120", "1a0", "220", "2a0",
	"1", "40", "20", "10", "1", "40", "20", "6b49d200", "1", "40", "20", "1", "1", "40", "20", "10000000000000001", "1", "40", "0")

func parseRPCResult(feed *Feed, result string) (driver.FetchResult, error) {
	return feed.ParseResponse(Response{Status: 200, Body: []byte(`{"jsonrpc":"2.0","id":1,"result":` + result + `}`)})
}

func TestEveryTruncationOfACallOutputFails(t *testing.T) {
	feed := newTestFeed(t, balancesSource)
	result, err := parseRPCResult(feed, `"`+aggregateOutput+`"`)
	if err != nil || result.Version != 16 || result.PublishedAt != 1_800_000_000_000 || string(result.Content) != expectedBalance {
		t.Errorf("got %+v with content %s, error %v", result, result.Content, err)
	}
	for length := 4; length < len(aggregateOutput); length += 2 {
		if result, _ := parseRPCResult(feed, `"`+aggregateOutput[:length]+`"`); result.Outcome != driver.OutcomeFailed {
			t.Fatalf("got %+v for the first %d characters", result, length)
		}
	}
}

func TestDeploylessAndMulticall3AreTheSameFeed(t *testing.T) {
	deployless := newTestFeed(t, ethereumBase+`"query":"balances","chainId":1,"multicall":"deployless","addresses":["`+strings.ToLower(testAddress)+`","`+testAddress+`"]`)
	if deployless.Descriptor.ComputeID("n") != newTestFeed(t, balancesSource).Descriptor.ComputeID("n") {
		t.Error("the feed ids differ")
	}
	if result, err := parseRPCResult(deployless, `"0x`+joinWords("10", "6b49d200", "1", "41", "10000000000000001", "1")+`"`); string(result.Content) != expectedBalance {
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
