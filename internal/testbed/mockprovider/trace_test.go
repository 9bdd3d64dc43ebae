package mockprovider

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

func TestPublishCursorListsEachVersionOnce(t *testing.T) {
	m := buildModel(t, testScenario, Options{})
	cursor, versions := m.NewPublishCursor(0), make([]uint64, len(m.workload.Feeds))
	for _, event := range append(cursor.ListUntil(time.Minute), cursor.ListUntil(time.Hour)...) {
		versions[event.Feed]++
		if version := versions[event.Feed]; event.Version != version || event.Time != m.GetPublishTime(event.Feed, version) || event.Hash != m.ComputeHash(event.Feed, version) {
			t.Fatalf("got %+v, expected version %d", event, version)
		}
	}
	if expected := m.GetVersion(blindFeed, time.Hour); versions[blindFeed] != expected {
		t.Errorf("listed %d versions, expected %d", versions[blindFeed], expected)
	}
}

func TestTracerWritesATraceThatTheCheckerReads(t *testing.T) {
	var trace bytes.Buffer
	tracer := NewTracer(buildModel(t, testScenario, Options{Epoch: time.Now()}), &trace)
	for _, endedAt := range []time.Duration{30 * time.Second, 29 * time.Second, time.Minute} {
		tracer.ObserveRequest(RequestRecord{Tab: "page", Status: http.StatusOK, Version: 2, ArrivedAt: endedAt - time.Second, EndedAt: endedAt})
	}
	if err := tracer.Flush(); err != nil || !strings.Contains(trace.String(), `"event":"publish"`) {
		t.Fatalf("got error %v and trace %s", err, &trace)
	}
	report, err := check.CheckTraces(t.Context(), []check.Trace{{Name: "provider", Input: &trace}})
	if err != nil || report.PaidRequests != 3 {
		t.Errorf("got error %v and report %+v, expected 3 paid requests", err, report)
	}
}
