package node

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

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
		{`"chainId":1`, 2, "node is on chain 31337, expected chainId 1"},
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
		source, err := provider.ParseSource([]byte(`{"kind":"ethereum","query":"block","blockTimeMs":12000,"scope":"private","url":"` + url + `",` + test.members + `}`))
		if err != nil {
			t.Fatal(err)
		}
		feed, _ := source.NewFeed(nil)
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
