package node

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func TestCheckOfTheChainIsCountedAndCapped(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		members       string
		expectedCount uint64
		expectedError string
	}{
		{`"chainId":31337`, 3, ""},
		{`"chainId":1`, 4, "node is on chain 31337, expected chainId 1"},
		{`"chainId":31337,"maxRequestsPerMinute":1`, 1, ErrRateLimited.Error()},
	} {
		var count atomic.Uint64
		url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var call struct{ Method string }
			if count.Add(1); json.NewDecoder(request.Body).Decode(&call) == nil && call.Method == "eth_call" {
				fmt.Fprintf(writer, `{"result":"0x%064x%064x%064x%064x"}`, 0x10, 0x6b49d200, 31337, 1)
			} else {
				fmt.Fprintf(writer, `{"result":{"number":"0x10","timestamp":"0x6b49d200","hash":"0x%064x","parentHash":"0x%064x"}}`, 2, 1)
			}
		}))
		feed := parseChainFeed(t, []byte(`{"kind":"ethereum","query":"block","blockTimeMs":12000,"scope":"private","url":"`+url+`",`+test.members+`}`))
		n := startNode(t, meshtest.StartTracker(t), Options{})
		for range 2 {
			if _, err := n.FetchDirect(t.Context(), Feed{Feed: feed}); (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
				t.Errorf("%+v: got error %v", test, err)
			}
		}
		if paidCount := n.GetStats().PaidRequestCount; count.Load() != test.expectedCount || paidCount != test.expectedCount {
			t.Errorf("%+v: the provider saw %d requests, and the peer counted %d", test, count.Load(), paidCount)
		}
	}
}

// checkCases is the table that js/test/chain-check.test.ts also runs.
type checkCases struct {
	Defaults map[string]any
	Cases    []struct {
		Name    string
		Source  map[string]any
		Fetches []struct {
			IsCapped, IsDirect bool
			Responses          []scriptedResponse
			Expected           struct {
				Version          uint64
				Failure, Message string
			}
		}
	}
}

// scriptedResponse answers a request that contains Request.
type scriptedResponse struct {
	Request, Body string
	Status        int
}

// scriptResponses returns feed with a Fetch that gives responses in order, and the function that checks that none is left.
func scriptResponses(t *testing.T, feed *provider.Feed, responses ...scriptedResponse) (Feed, func()) {
	fetch := func(request *http.Request) (*http.Response, error) {
		body, _ := io.ReadAll(request.Body)
		if len(responses) == 0 || !strings.Contains(string(body), responses[0].Request) {
			t.Fatalf("got the request %s, expected the first of %+v", body, responses)
		}
		response := responses[0]
		responses = responses[1:]
		return &http.Response{StatusCode: cmp.Or(response.Status, 200), Body: io.NopCloser(strings.NewReader(response.Body))}, nil
	}
	return Feed{Feed: feed, Fetch: fetch}, func() {
		if len(responses) > 0 {
			t.Fatalf("no request was sent for %+v", responses)
		}
	}
}

func parseChainFeed(t *testing.T, document []byte) *provider.Feed {
	t.Helper()
	source, err := provider.ParseSource(document)
	if err != nil {
		t.Fatal(err)
	}
	feed, err := source.NewFeed(nil)
	if err != nil {
		t.Fatal(err)
	}
	return feed
}

func TestContentIsUsedOnlyAfterItsCheck(t *testing.T) {
	var table checkCases
	if text, err := os.ReadFile("../../testdata/check-cases.json"); err != nil || json.Unmarshal(text, &table) != nil || len(table.Cases) == 0 {
		t.Fatalf("cannot read the cases: %v", err)
	}
	outcomes := map[string]driver.Outcome{"": driver.OutcomeContent, "failed": driver.OutcomeFailed, "rejected": driver.OutcomeRejected, "throttled": driver.OutcomeThrottled}
	for _, test := range table.Cases {
		t.Run(test.Name, func(t *testing.T) {
			maps.Copy(test.Source, table.Defaults)
			test.Source["kind"] = "ethereum"
			document, _ := json.Marshal(test.Source)
			declared := parseChainFeed(t, document)
			for index, step := range test.Fetches {
				feed, checkResponsesUsed := scriptResponses(t, declared, step.Responses...)
				feed.AdmitExtraRequest = func(bool) bool { return !step.IsCapped }
				fetch := driver.FetchRequest{ID: 1}
				if step.IsDirect {
					fetch.ID = 0
				}
				result, err := feed.Request(t.Context(), fetch, nil)
				if expected := step.Expected; result.Outcome != outcomes[expected.Failure] || result.Version != expected.Version || !strings.Contains(fmt.Sprint(err), expected.Message) {
					t.Fatalf("fetch %d: got %+v with error %v, expected %+v", index, result, err, expected)
				}
				if isDeferred := strings.Contains(step.Responses[0].Request, "blockHash"); err == nil && isDeferred != (result.AgeBound > 0) {
					t.Errorf("fetch %d: AgeBound is %v, expected one only for the response of an earlier fetch", index, result.AgeBound)
				}
				checkResponsesUsed()
			}
		})
	}
}

func TestBlockOfAnotherPeerReplacesTheCheckOfItsChild(t *testing.T) {
	feeds := map[int]*provider.Feed{}
	for _, blockTimeMs := range []int{12000, 1000} {
		feeds[blockTimeMs] = parseChainFeed(t, fmt.Appendf(nil, `{"kind":"ethereum","query":"block","chainId":1,"blockTimeMs":%d,"scope":"public","trust":"trustPeers","url":"https://rpc.test"}`, blockTimeMs))
	}
	formatLink := func(number int) string {
		return fmt.Sprintf(`"hash":"0x%064x","parentHash":"0x%064x"`, number, number-1)
	}
	for _, step := range []struct {
		blockTimeMs, knownNumber, number int
		isChecked, hasSkippedVersion     bool
	}{
		{blockTimeMs: 12000, knownNumber: 15, number: 16},
		{blockTimeMs: 12000, knownNumber: 19, number: 20},
		{blockTimeMs: 12000, knownNumber: 21, number: 23, isChecked: true, hasSkippedVersion: true},
		{blockTimeMs: 12000, knownNumber: 20, number: 19},
		{blockTimeMs: 1000, knownNumber: 21, number: 23, isChecked: true}, // Only samples are updates.
	} {
		responses := []scriptedResponse{{Body: fmt.Sprintf(`{"result":{"number":"0x%x","timestamp":"0x1",%s}}`, step.number, formatLink(step.number))}}
		if step.isChecked {
			responses = append(responses, scriptedResponse{Request: "blockHash", Body: fmt.Sprintf(`{"result":"0x%064x%064x%064x%064x"}`, step.number, 1, 1, 1)})
		}
		feed, checkResponsesUsed := scriptResponses(t, feeds[step.blockTimeMs], responses...)
		hasSkippedVersion := false
		feed.AdmitExtraRequest = func(hasSkipped bool) bool {
			hasSkippedVersion = hasSkipped
			return true
		}
		fetch := driver.FetchRequest{KnownContent: fmt.Appendf(nil, `{"number":%d,%s}`, step.knownNumber, formatLink(step.knownNumber))}
		if _, err := feed.Request(t.Context(), fetch, nil); err != nil || hasSkippedVersion != step.hasSkippedVersion {
			t.Errorf("%+v: got hasSkippedVersion %t and error %v", step, hasSkippedVersion, err)
		}
		checkResponsesUsed()
	}
}

func TestBalanceOfAnotherPeerReplacesTheCheckOfItsUnit(t *testing.T) {
	address := "0x" + strings.Repeat("aa", 20)
	for knownBalance, isChecked := range map[int]bool{0: true, 7: false} {
		declared := parseChainFeed(t, []byte(`{"kind":"ethereum","query":"balances","addresses":["`+address+`"],"chainId":1,"scope":"public","trust":"trustPeers","url":"https://rpc.test","multicall":"deployless"}`))
		responses := []scriptedResponse{{Body: fmt.Sprintf(`{"result":"0x%064x%064x%064x%064x%064x%064x"}`, 16, 1, 1, 0x41, 250, 1)}}
		if isChecked {
			responses = append(responses, scriptedResponse{Request: "eth_getBalance", Body: `{"result":"0xfa"}`})
		}
		feed, checkResponsesUsed := scriptResponses(t, declared, responses...)
		fetch := driver.FetchRequest{KnownContent: fmt.Appendf(nil, `{"blockNumber":15,"timestamp":1,"balances":{%q:"%d"}}`, address, knownBalance)}
		if _, err := feed.Request(t.Context(), fetch, nil); err != nil {
			t.Errorf("known balance %d: %v", knownBalance, err)
		}
		checkResponsesUsed()
	}
}

func TestBalanceInAnotherUnitFailsOnlyTheNativeBalancesOfABatch(t *testing.T) {
	owner, token := strings.Repeat("\xaa", 20), strings.Repeat("\xbb", 20)
	declared := parseChainFeed(t, fmt.Appendf(nil, `{"kind":"ethereum","query":"balances","addresses":["0x%x"],"chainId":1,"scope":"private","url":"https://rpc.test","multicall":"deployless","batch":{}}`, owner))
	// Without gasLimit, the request names no gas.
	output := scriptedResponse{Request: `f3"},"latest"]`, Body: fmt.Sprintf(`{"result":"0x%064x%064x%064x%064x%064x%064x%064x%064x"}`, 16, 1, 1, 0x41, 7, 0x41, 250, 1)}
	fetch := driver.FetchRequest{Items: []driver.FetchItem{{Parameter: "\x14" + token + owner}, {Parameter: "\x00" + owner}}}

	feed, _ := scriptResponses(t, declared, output, scriptedResponse{Request: "eth_getBalance", Body: `{"result":"0x246139ca800"}`})
	result, err := feed.requestBatch(t.Context(), fetch)
	if err != nil || result.Items[0].Outcome != driver.OutcomeContent || result.Items[1].Outcome != driver.OutcomeRejected || result.Items[1].Content != nil {
		t.Errorf("got %+v with error %v, expected only the token's balance", result, err)
	}
	feed, _ = scriptResponses(t, declared, output, scriptedResponse{Request: "eth_getBalance", Status: 429})
	if result, err := feed.requestBatch(t.Context(), fetch); err == nil || result.Outcome != driver.OutcomeThrottled || len(result.Items) > 0 {
		t.Errorf("got %+v with error %v, expected a throttle of the whole request", result, err)
	}
}
