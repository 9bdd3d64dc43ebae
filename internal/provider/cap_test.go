package provider

import "testing"

func TestCapKeyHasTheChainAndTheCap(t *testing.T) {
	source, err := ParseSource([]byte(`{"kind":"ethereum","query":"block","scope":"private","url":"https://rpc.test","chainId":1,"maxRequestsPerMinute":2.5}`))
	if err != nil {
		t.Fatal(err)
	}
	// js/test/request-limits.test.ts expects the same text from the page.
	if key := source.GetCapKey(); key != "ethereum/block 1 2500000000" {
		t.Errorf("got %q", key)
	}
}
