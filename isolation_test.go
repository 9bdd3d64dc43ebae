package fetchmesh

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

const multicall3Address = "0xca11bde05977b3631167028862be2a173976ca11"

// The counter adds 1 to its storage and returns the sum. The catcher calls the looping contract, and returns 0 when that has run out of gas.
var (
	counter, caller, looping, reverting, catcher = formatAddress(5001), formatAddress(5002), formatAddress(5003), formatAddress(5004), formatAddress(5005)

	contractCodes = map[string]string{
		counter: "0x6000546001018060005560005260206000f3", caller: "0x3360005260206000f3", looping: "0x5b600056", reverting: "0x60006000fd",
		catcher: "0x602060006000600073" + looping[2:] + "5afa5060206000f3",
	}
)

func formatAddress(number int) string { return fmt.Sprintf("0x%040x", number) }

// startContractNode returns a function that sends one request for the feeds with the members queries, and returns
// the result of its last attempt. A node without overrides has a second one.
func startContractNode(t *testing.T) func(multicall string, hasOverrides bool, queries ...string) provider.BatchResult {
	t.Helper()
	url, call := startAnvil(t)
	// viem has the creation code of Multicall3.
	constants, err := os.ReadFile("node_modules/viem/constants/contracts.ts")
	if err != nil {
		t.Skip("viem is not installed: run `npm ci`")
	}
	creationCode := regexp.MustCompile(`multicall3Bytecode =\s+'(0x\w+)'`).FindSubmatch(constants)[1]
	call("anvil_setCode", fmt.Sprintf(`%q,%s`, multicall3Address, call("eth_call", fmt.Sprintf(`{"data":%q},"latest"`, creationCode))))
	for address, code := range contractCodes {
		call("anvil_setCode", fmt.Sprintf(`%q,%q`, address, code))
	}
	call("anvil_mine", `"0x1"`)
	return func(multicall string, hasOverrides bool, queries ...string) (result provider.BatchResult) {
		var feeds []*provider.Feed
		for _, query := range queries {
			source, err := provider.ParseSource(fmt.Appendf(nil, `{"kind":"ethereum",%s,"chainId":31337,"blockTimeMs":2000,`+
				`"scope":"private","url":"%s/%t","multicall":%q,"batch":{"gasLimit":5000000}}`, query, url, hasOverrides, multicall))
			if err != nil {
				t.Fatal(err)
			}
			feed, _ := source.NewFeed(nil)
			feeds = append(feeds, feed)
		}
		for range map[bool]int{true: 1, false: 2}[hasOverrides] {
			_, parameters, _ := strings.Cut(string(provider.BuildBatchRequest(feeds, driver.FetchRequest{}).Body), `"params":[`)
			if transaction, _, _ := strings.Cut(parameters, `"latest"`); !hasOverrides {
				parameters = transaction + `"latest"`
			}
			output := call("eth_call", strings.TrimSuffix(parameters, "]}"))
			result, _ = provider.ParseBatchResponse(feeds, provider.Response{Status: 200, Body: fmt.Appendf(nil, `{"result":%s}`, output)})
		}
		return result
	}
}

// clients-3, connectors-5.
func TestFeedsOfOneEthCallDoNotAffectEachOther(t *testing.T) {
	t.Parallel()
	requestFeeds, hasOverrides := startContractNode(t), true
	requestBatch := func(multicall string, contracts ...string) provider.BatchResult {
		queries := make([]string, len(contracts))
		for index, contract := range contracts {
			queries[index] = fmt.Sprintf(`"query":"call","to":%q,"data":"0x"`, contract)
		}
		return requestFeeds(multicall, hasOverrides, queries...)
	}
	for index, multicall := range []string{multicall3Address, multicall3Address, "deployless"} {
		hasOverrides = index != 0 // page-4.
		result := requestBatch(multicall, counter, reverting, counter, counter)
		if len(result.Items) != 4 || result.Items[1].ItemError != driver.ItemErrorReverted {
			t.Fatalf("%s: got %+v, expected 4 items of which the second has reverted", multicall, result)
		}
		for _, index := range []int{0, 2, 3} {
			if content := string(result.Items[index].Content); !strings.Contains(content, fmt.Sprintf(`"0x%064x"`, 1)) {
				t.Errorf("%s: item %d is %s, expected the result 1", multicall, index, content)
			}
		}
		if result := requestBatch(multicall, counter, looping); result.Items != nil || result.ItemError == driver.ItemErrorNone {
			t.Errorf("%s: got %+v for a call that uses up the gas, expected a batch to be halved", multicall, result)
		}
	}
	for _, hasOverrides = range []bool{true, false} { // recheck-3.
		if content := string(requestBatch(multicall3Address, caller, counter).Items[0].Content); !strings.Contains(content, multicall3Address[2:]) {
			t.Errorf("hasOverrides %t: got %s, expected Multicall3 as the caller", hasOverrides, content)
		}
	}
}

// view-1.
func TestTokenThatWritesDoesNotAffectOtherFeeds(t *testing.T) {
	t.Parallel()
	requestFeeds := startContractNode(t)
	query := fmt.Sprintf(`"query":"balances","token":%q,"addresses":[%q]`, counter, caller)
	for index, multicall := range []string{multicall3Address, multicall3Address, "deployless"} {
		if result := requestFeeds(multicall, index != 0, query, query); len(result.Items) != 2 || !strings.HasSuffix(string(result.Items[1].Content), `:"1"}}`) {
			t.Errorf("%s: got %+v, expected the balance 1 in the second feed", multicall, result)
		}
	}
}

// app-14, lead-5.
func TestIsolatedCallsOfOneFeedDoNotAffectEachOther(t *testing.T) {
	t.Parallel()
	requestFeeds := startContractNode(t)
	buildQuery := func(first, second string) string {
		return fmt.Sprintf(`"query":"calls","isolatesCalls":true,"calls":[{"to":%q,"data":"0x"},{"balanceOf":%[1]q,"isOpcode":true},{"to":%q,"data":"0x"}]`, first, second)
	}
	for index, multicall := range []string{multicall3Address, multicall3Address, "deployless"} {
		result := requestFeeds(multicall, index != 0, buildQuery(counter, counter))
		if len(result.Items) != 1 || strings.Count(string(result.Items[0].Content), fmt.Sprintf(`"0x%064x"`, 1)) != 2 {
			t.Errorf("%s: got %+v, expected the result 1 twice", multicall, result)
		}
		// A creation cannot tell which frame has no output, so its whole request fails.
		result = requestFeeds(multicall, index != 0, buildQuery(counter, catcher))
		if isCreation := index != 1; isCreation != (result.Items == nil) || !isCreation && !strings.HasSuffix(string(result.Items[0].Content), `{"isSuccess":false,"data":"0x"}]}`) {
			t.Errorf("%s: got %+v for a call that has caught a lack of gas, expected no result for it", multicall, result)
		}
	}
}
