package fetchmesh

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func TestPeersShareBatchesAndABadValueFailsOnlyItsFeed(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var requestedLists [][]string
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ids, items := request.URL.Query()["ids[]"], []any{}
		mutex.Lock()
		requestedLists = append(requestedLists, ids)
		mutex.Unlock()
		if slices.Contains(ids, "refused") {
			http.NotFound(writer, request)
			return
		}
		for _, id := range slices.Backward(ids) {
			if id == "huge" {
				items = append(items, map[string]string{"id": id, "price": strings.Repeat("x", 300_000)})
			} else if id != "missing" {
				items = append(items, map[string]string{"id": id, "price": fmt.Sprint(id, " ", time.Now().Unix())})
			}
		}
		_ = json.NewEncoder(writer).Encode(map[string]any{"parsed": items})
	}))
	source, err := NewHTTPSource(HTTPSource{
		Key: "prices", Scope: ScopePublic, Trust: Trust{TrustPeers: true}, URL: url + "/?ids[]={id}",
		Response: Response{Content: "parsed.0.price"}, Timing: Timing{Mode: TimingSampled, Period: time.Second},
		Batch: &HTTPBatch{Parameter: "id", Limit: 50, Separator: "&ids[]=", Items: "parsed", ItemKey: "id", AllowedPattern: "[a-z]+"},
	})
	if err != nil {
		t.Fatal(err)
	}
	trackers := []string{meshtest.StartTracker(t)}
	subscriptions := map[string]*Subscription[string]{}
	for _, ids := range [][]string{{"a", "b", "missing", "UNLISTED"}, {"c", "d", "huge", "refused"}} {
		mesh := startMesh(t, Options{Trackers: trackers})
		for _, id := range ids {
			feed, err := NewFeed(source, FeedOptions[string]{Parameters: map[string]string{"id": id}})
			if err != nil {
				t.Fatal(err)
			}
			subscriptions[id] = subscribeFeed(t, mesh, feed)
		}
	}
	for id, expected := range map[string]string{"missing": "unknown_item", "huge": "oversized", "refused": "unknown_item"} {
		meshtest.WaitUntil(t, id+" shows the error "+expected, func() bool {
			state := subscriptions[id].State()
			return state.Status == StatusError && strings.Contains(state.Err.Error(), expected)
		})
	}
	for _, id := range []string{"a", "b", "c", "d", "UNLISTED"} {
		if state := waitForStatus(t, subscriptions[id], StatusLive); !strings.HasPrefix(state.Data, id+" ") {
			t.Errorf("feed %s: got %q", id, state.Data)
		}
	}
	meshtest.WaitUntil(t, "one request names the feeds of both peers", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.ContainsFunc(requestedLists, func(ids []string) bool {
			if len(ids) > 1 && slices.Contains(ids, "UNLISTED") {
				t.Fatalf("got the request %v, with a value that the pattern does not allow", ids)
			}
			return slices.Equal(ids, []string{"a", "b", "c", "d"})
		})
	})
}

func TestACallThatUsesUpTheGasFailsOnlyItsFeed(t *testing.T) {
	t.Parallel()
	url, call := startAnvil(t)
	echo, looping := fmt.Sprintf("0x%040x", 5001), fmt.Sprintf("0x%040x", 5002)
	call("anvil_setCode", fmt.Sprintf(`%q,"0x366000600037366000f3"`, echo))
	call("anvil_setCode", fmt.Sprintf(`%q,"0x5b600056"`, looping))
	call("anvil_mine", `"0x1"`)
	mesh := startMesh(t, Options{})
	subscribeCall := func(to, data string) *Subscription[CallResult] {
		source, err := NewEthereumSource(EthereumSource{
			Query: QueryCall, ChainID: 31337, Scope: ScopePrivate, URL: url, Multicall: "deployless", To: to, Data: data,
			Timing: Timing{Mode: TimingSampled, Period: time.Second}, Batch: &EthereumBatch{GasLimit: 500_000},
		})
		if err != nil {
			t.Fatal(err)
		}
		feed, _ := NewFeed(source, FeedOptions[CallResult]{})
		return subscribeFeed(t, mesh, feed)
	}
	failing := subscribeCall(looping, "0x")
	subscriptions := map[string]*Subscription[CallResult]{}
	for _, data := range []string{"0x01", "0x02", "0x03"} {
		subscriptions[data] = subscribeCall(echo, data)
	}
	for data, subscription := range subscriptions {
		if state := waitForStatus(t, subscription, StatusLive); state.Data.Result != data {
			t.Errorf("got %+v, expected the result %s", state.Data, data)
		}
	}
	if state := waitForStatus(t, failing, StatusError); !strings.HasPrefix(state.Err.Error(), "reverted") {
		t.Errorf("got the error %v", state.Err)
	}
}
