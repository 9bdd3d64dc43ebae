package provider

import (
	"strings"
	"testing"
	"time"
)

func TestResultsOfASampledChainHaveItsBlockTime(t *testing.T) {
	hash := `"0x` + strings.Repeat("ab", 32) + `"`
	body := []byte(`{"result":{"number":"0x10","timestamp":"0x6b49d200","hash":` + hash + `,"parentHash":` + hash + `}}`)
	for members, expected := range map[string]struct {
		blockTime time.Duration
		isDelayed bool
	}{
		`"blockTimeMs":250`:                           {250 * time.Millisecond, false},
		`"blockTimeMs":2000`:                          {0, false},
		`"blockTimeMs":250,"blockTag":"finalized"`:    {0, true},
		`"timing":{"mode":"sampled","periodMs":2000}`: {0, false},
	} {
		source, err := ParseSource([]byte(`{"kind":"ethereum","query":"block","chainId":42161,"scope":"private","url":"https://node.test/",` + members + `}`))
		if err != nil {
			t.Fatal(err)
		}
		feed, err := source.NewFeed(nil)
		if err != nil {
			t.Fatal(err)
		}
		result, err := feed.ParseResponse(Response{Status: 200, Body: body})
		if err != nil || result.BlockTime != expected.blockTime || result.IsDelayed != expected.isDelayed {
			t.Errorf("%s: got BlockTime %v, IsDelayed %v and error %v, expected %+v", members, result.BlockTime, result.IsDelayed, err, expected)
		}
	}
}
