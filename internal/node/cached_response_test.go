package node

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

// cachedSources has the headers of a response, and whether they allow a copy that is over 5 s old.
var cachedSources = []struct {
	cacheControl, age string
	mayBeOld          bool
}{
	{"s-maxage=20", "", true},
	{"s-maxage=1, stale-while-revalidate=59", "", true},
	{"max-age=0, stale-if-error=60", "", true},
	{"s-maxage=20", "10", true},
	{"s-maxage=1, stale-if-error=60", "0", false},
	{"max-age=1", "", false},
}

func startCachedSource(t *testing.T, cacheControl, age string) (document string) {
	var requestCount atomic.Int64
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if writer.Header().Set("Cache-Control", cacheControl); age != "" {
			writer.Header().Set("Age", age)
		}
		fmt.Fprintf(writer, `{"tick":%d}`, requestCount.Add(1))
	}))
	return `{"key":"prices","scope":"public","trust":"trustPeers","url":"` + url + `","timing":{"mode":"sampled","periodMs":2000},"response":{"version":"tick"}}`
}

func TestFetchDirectRefusesAResponseThatMayBeAnOldCopy(t *testing.T) {
	t.Parallel()
	n := startNode(t, meshtest.StartTracker(t), Options{})
	for _, test := range cachedSources {
		subscription, feed := subscribeDocument(t, n, startCachedSource(t, test.cacheControl, test.age))
		subscription.Close()
		_, err := n.FetchDirect(t.Context(), Feed{Feed: feed})
		if test.mayBeOld != (err != nil) || err != nil && !strings.Contains(err.Error(), "cached copy") {
			t.Errorf("%+v: got the error %v", test, err)
		}
	}
}

// js/test/cache-headers.test.ts runs the same table.
func TestFetchDirectAcceptsACacheableResponseThatItsTimesProveCurrent(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("../../testdata/cached-times-cases.json")
	if err != nil {
		t.Fatal(err)
	}
	var cases []struct {
		Name, Field string
		Timing      json.RawMessage
		OffsetMs    int64
		IsCurrent   bool
	}
	if err := json.Unmarshal(text, &cases); err != nil {
		t.Fatal(err)
	}
	n := startNode(t, meshtest.StartTracker(t), Options{})
	for _, test := range cases {
		url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Cache-Control", "max-age=60")
			fmt.Fprintf(writer, `{"price":1,"time":%d}`, time.Now().UnixMilli()+test.OffsetMs)
		}))
		const layout = `{"key":"prices","scope":"private","url":%q,"timing":%s,"response":{"content":"price",%q:"time"}}`
		subscription, feed := subscribeDocument(t, n, fmt.Sprintf(layout, url, test.Timing, test.Field))
		subscription.Close()
		_, err := n.FetchDirect(t.Context(), Feed{Feed: feed})
		if test.IsCurrent != (err == nil) || err != nil && !strings.Contains(err.Error(), "cached copy") {
			t.Errorf("%s: got the error %v", test.Name, err)
		}
	}
}

func TestResponseThatMayBeAnOldCopyIsNotLive(t *testing.T) {
	t.Parallel()
	n := startNode(t, meshtest.StartTracker(t), Options{})
	var subscriptions []*Subscription
	for _, test := range cachedSources {
		subscription, _ := subscribeDocument(t, n, startCachedSource(t, test.cacheControl, test.age))
		subscriptions = append(subscriptions, subscription)
	}
	// The live feeds reach their third response after the others have had their first.
	wasLive := make([]bool, len(subscriptions))
	meshtest.WaitUntil(t, "the feeds with recent responses are live at version 3", func() bool {
		isDone := true
		for index, subscription := range subscriptions {
			state := subscription.GetState()
			wasLive[index] = wasLive[index] || state.Status == driver.StatusLive
			isDone = isDone && (cachedSources[index].mayBeOld || state.Status == driver.StatusLive && state.Record.Version >= 3)
		}
		return isDone
	})
	for index, test := range cachedSources {
		if test.mayBeOld && wasLive[index] {
			t.Errorf("%+v: the feed was live, expected never", test)
		}
	}
}
