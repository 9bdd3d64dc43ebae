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

// clients-3, connectors-5.
func TestFeedsOfOneEthCallDoNotAffectEachOther(t *testing.T) {
	t.Parallel()
	url, call := startAnvil(t)
	// viem has the creation code of Multicall3.
	constants, err := os.ReadFile("node_modules/viem/constants/contracts.ts")
	if err != nil {
		t.Skip("viem is not installed: run `npm ci`")
	}
	creationCode := regexp.MustCompile(`multicall3Bytecode =\s+'(0x\w+)'`).FindSubmatch(constants)[1]
	call("anvil_setCode", fmt.Sprintf(`%q,%s`, multicall3Address, call("eth_call", fmt.Sprintf(`{"data":%q},"latest"`, creationCode))))
	counter, caller, looping, reverting := fmt.Sprintf("0x%040x", 5001), fmt.Sprintf("0x%040x", 5002), fmt.Sprintf("0x%040x", 5003), fmt.Sprintf("0x%040x", 5004)
	// The counter adds 1 to its storage and returns the sum.
	for address, code := range map[string]string{counter: "0x6000546001018060005560005260206000f3", caller: "0x3360005260206000f3", looping: "0x5b600056", reverting: "0x60006000fd"} {
		call("anvil_setCode", fmt.Sprintf(`%q,%q`, address, code))
	}
	call("anvil_mine", `"0x1"`)
	// requestBatch returns the result of its last attempt. A node without overrides has a second one.
	hasOverrides := true
	requestBatch := func(multicall string, contracts ...string) (result provider.BatchResult) {
		var feeds []*provider.Feed
		for _, contract := range contracts {
			source, err := provider.ParseSource(fmt.Appendf(nil, `{"kind":"ethereum","query":"call","to":%q,"data":"0x","chainId":31337,"blockTimeMs":2000,`+
				`"scope":"private","url":%q,"multicall":%q,"batch":{"gasLimit":5000000}}`, contract, url, multicall))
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
