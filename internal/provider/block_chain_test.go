package provider

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// buildChainIDRequest refuses the eth_call of a due check, and returns the request that follows.
func buildChainIDRequest(feed *Feed) (Request, bool) {
	if request, isNeeded := feed.BuildChainRequest(); isNeeded && string(request.Body) != chainIDRequestBody {
		_, _ = feed.ParseChainResponse(request, Response{Status: 200, Body: []byte(`{"error":{"code":-32601}}`)})
	}
	return feed.BuildChainRequest()
}

// hooks-9.
func TestChecksOfTheChainByCall(t *testing.T) {
	cases := loadParsingCases(t)
	for _, test := range cases.ChainCalls {
		feed := newTestFeed(t, ethereumBase+`"query":"block","chainId":1`)
		for index, fetch := range test.Fetches {
			var err error
			isAccepted := false
			for _, step := range fetch.Responses {
				request, isCheck := feed.BuildChainRequest()
				if !isCheck {
					request = feed.BuildRequest(driver.FetchRequest{})
				}
				if body := string(request.Body); err != nil || !strings.Contains(body, step.Method) || step.Method == "eth_call" && body != cases.ChainCallBody {
					t.Fatalf("%s, fetch %d: got error %v and the request %s, expected %s", test.Name, index, err, body, step.Method)
				}
				timestamp := 0x6b49d200 + step.Timestamp
				result := map[string]string{
					"eth_call":             fmt.Sprintf(`"0x%064x%064x%064x%064x"`, step.Number, timestamp, step.ChainID, 1),
					"eth_chainId":          fmt.Sprintf(`"0x%x"`, step.ChainID),
					"eth_getBlockByNumber": fmt.Sprintf(`{"number":"0x%x","timestamp":"0x%x","hash":"0x%s","parentHash":"0x%[3]s"}`, step.Number, timestamp, joinWords("ab")),
				}[step.Method]
				response := Response{Status: cmp.Or(step.Status, 200), Body: []byte(cmp.Or(step.Body, `{"result":`+result+`}`))}
				var parsed driver.FetchResult
				if !isCheck {
					_, err = feed.ParseResponse(response)
					isAccepted = err == nil
				} else if parsed, err = feed.ParseChainResponse(request, response); err != nil {
					feed.HandleChainFailure(request, parsed.Outcome)
				}
			}
			if isAccepted != fetch.IsAccepted || isAccepted != (err == nil) {
				t.Fatalf("%s, fetch %d: got error %v, expected isAccepted %t", test.Name, index, err, fetch.IsAccepted)
			}
		}
	}
}

func TestBlockOfAnotherChainIsRefused(t *testing.T) {
	cases := loadParsingCases(t)
	for _, test := range cases.ChainChecks {
		feed, err := cases.declareFeed(caseSource{"kind": []byte(`"ethereum"`)}, nil)
		if err != nil {
			t.Fatal(err)
		}
		request, _ := buildChainIDRequest(feed)
		if string(request.Body) != `{"jsonrpc":"2.0","id":1,"method":"eth_chainId","params":[]}` {
			t.Errorf("%s: got the request %s", test.Name, request.Body)
		}
		result, err := feed.ParseChainResponse(request, Response{Status: cmp.Or(test.Status, 200), Body: []byte(test.Body)})
		if _, isNeeded := feed.BuildChainRequest(); isNeeded != (test.Expected.Failure != "") || isNeeded != (err != nil) {
			t.Errorf("%s: got error %v, and the need for another check is %v", test.Name, err, isNeeded)
		} else if isNeeded {
			checkOutcome(t, test.Name, feed, result, err, test.Expected)
		}
	}
}

func TestBlockThatCannotFollowTheLastCallsForAnotherCheck(t *testing.T) {
	feed := newTestFeed(t, ethereumBase+`"query":"block","chainId":1`)
	request, _ := buildChainIDRequest(feed)
	if _, err := feed.ParseChainResponse(request, Response{Status: 200, Body: []byte(`{"result":"0x1"}`)}); err != nil {
		t.Fatal(err)
	}
	// The second block is from a lagging replica, and the third from another chain.
	for index, position := range []string{`"0x1000","timestamp":"0x6b49d200"`, `"0x800","timestamp":"0x6b49d000"`, `"0x10","timestamp":"0x6b49d00c"`} {
		result, _ := parseRPCResult(feed, `{"number":`+position+`,"hash":"0x`+joinWords("ab")+`","parentHash":"0x`+joinWords("cd")+`"}`)
		if _, isNeeded := feed.BuildChainRequest(); isNeeded != (index == 2) || isNeeded != (result.Outcome == driver.OutcomeFailed) {
			t.Errorf("block %s: got the outcome %v, and the need for a check is %v", position, result.Outcome, isNeeded)
		}
	}
}

func TestSequencesOfChecksAndBlocks(t *testing.T) {
	for _, test := range loadParsingCases(t).ChainSequences {
		feed := newTestFeed(t, ethereumBase+fmt.Sprintf(`"query":"block","chainId":1,"maxVersionsPerSecond":%d`, test.MaxVersionsPerSecond))
		for index, step := range test.Steps {
			var err error
			request, isNeeded := buildChainIDRequest(feed)
			if isNeeded {
				_, err = feed.ParseChainResponse(request, Response{Status: step.CheckStatus, Body: fmt.Appendf(nil, `{"result":"0x%x"}`, step.ChainID)})
			}
			if err == nil {
				body := fmt.Appendf(nil, `{"result":{"number":"0x%x","timestamp":"0x6b49d200","hash":"0x%s","parentHash":"0x%[2]s"}}`, step.Number, joinWords("ab"))
				_, err = feed.ParseResponse(Response{Status: step.BlockStatus, Body: body})
			}
			if isNeeded != (step.CheckStatus != 0) || (err == nil) != step.IsAccepted {
				t.Errorf("%s, step %d: got error %v, and the need for a check was %v, expected %+v", test.Name, index, err, isNeeded, step)
				break
			}
		}
	}
}
