//go:build unix

package swarm

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/tracker"
)

func writeScenario(t *testing.T, text string) (source *scenario.Scenario, path string) {
	path = filepath.Join(t.TempDir(), "scenario.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	source, err := scenario.Load(path, scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	return source, path
}

func TestTabsFormOneMeshOnSeveralTrackers(t *testing.T) {
	t.Parallel()
	options := DefaultOptions()
	var connectionCounts [2]atomic.Int64
	for index := range connectionCounts {
		signaling := tracker.NewServer(tracker.DefaultServerOptions())
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			connectionCounts[index].Add(1)
			signaling.ServeHTTP(writer, request)
		}))
		defer server.Close()
		defer signaling.Close()
		options.TrackerURLs = append(options.TrackerURLs, "ws"+strings.TrimPrefix(server.URL, "http"))
	}
	source, _ := writeScenario(t, baseScenario)
	report, _ := runFirstHost(t, source, options)
	if first, second := connectionCounts[0].Load(), connectionCounts[1].Load(); first == 0 || second == 0 {
		t.Errorf("the trackers got %d and %d connections, expected some on each", first, second)
	}
	if report.PaidRequests == 0 || report.Pairs < 2*report.PaidRequests {
		t.Errorf("got %d pairs for %d requests, expected over 2 per request", report.Pairs, report.PaidRequests)
	}
}

func TestOutageOfExternalTrackersIsRefused(t *testing.T) {
	options := DefaultOptions()
	options.TrackerURLs = []string{"ws://127.0.0.1:1"}
	source, _ := writeScenario(t, baseScenario+"events: [{at: 1s, type: signaling_outage, for: 3s}]\n")
	if err := options.Validate(source); err == nil || !strings.Contains(err.Error(), "cannot stop the trackers") {
		t.Errorf("got %v, expected a refusal of the signaling_outage", err)
	}
}
