package provider

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core"
)

func TestBlockOfAnotherChainIsRefused(t *testing.T) {
	cases := loadParsingCases(t)
	for _, test := range cases.ChainChecks {
		feed, err := cases.declareFeed(caseSource{"kind": []byte(`"ethereum"`)}, nil)
		if err != nil {
			t.Fatal(err)
		}
		if request, _ := feed.BuildChainRequest(); string(request.Body) != `{"jsonrpc":"2.0","id":1,"method":"eth_chainId","params":[]}` {
			t.Errorf("%s: got the request %s", test.Name, request.Body)
		}
		result, err := feed.ParseChainResponse(Response{Status: cmp.Or(test.Status, 200), Body: []byte(test.Body)})
		if _, isNeeded := feed.BuildChainRequest(); isNeeded != (test.Expected.Failure != "") || isNeeded != (err != nil) {
			t.Errorf("%s: got error %v, and the need for another check is %v", test.Name, err, isNeeded)
		} else if isNeeded {
			checkOutcome(t, test.Name, feed, result, err, test.Expected)
		}
	}
}

func TestBlockThatCannotFollowTheLastCallsForAnotherCheck(t *testing.T) {
	feed := newTestFeed(t, ethereumBase+`"query":"block","chainId":1`)
	if _, err := feed.ParseChainResponse(Response{Status: 200, Body: []byte(`{"result":"0x1"}`)}); err != nil {
		t.Fatal(err)
	}
	// The second block is from a lagging replica, and the third from another chain.
	for index, position := range []string{`"0x1000","timestamp":"0x6b49d200"`, `"0x800","timestamp":"0x6b49d000"`, `"0x10","timestamp":"0x6b49d00c"`} {
		result, _ := parseRPCResult(feed, `{"number":`+position+`,"hash":"0x`+joinWords("ab")+`","parentHash":"0x`+joinWords("cd")+`"}`)
		if _, isNeeded := feed.BuildChainRequest(); isNeeded != (index == 2) || isNeeded != (result.Outcome == core.OutcomeFailed) {
			t.Errorf("block %s: got the outcome %v, and the need for a check is %v", position, result.Outcome, isNeeded)
		}
	}
}

func TestSequencesOfChecksAndBlocks(t *testing.T) {
	for _, test := range loadParsingCases(t).ChainSequences {
		feed := newTestFeed(t, ethereumBase+fmt.Sprintf(`"query":"block","chainId":1,"maxVersionsPerSecond":%d`, test.MaxVersionsPerSecond))
		for index, step := range test.Steps {
			var err error
			_, isNeeded := feed.BuildChainRequest()
			if isNeeded {
				_, err = feed.ParseChainResponse(Response{Status: step.CheckStatus, Body: fmt.Appendf(nil, `{"result":"0x%x"}`, step.ChainID)})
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
