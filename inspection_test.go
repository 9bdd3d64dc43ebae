package fetchmesh

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func TestInspectionSaysWhyAFeedIsStale(t *testing.T) {
	t.Parallel()
	provider := meshtest.StartProvider(t)
	subscription := subscribeFeed(t, startMesh(t, Options{}), parseFeed(t, provider.BuildSource(meshtest.DeclaredFeed), FeedOptions[[]byte]{}))
	var inspection Inspection
	meshtest.WaitUntil(t, "the feed is live", func() bool {
		inspection = subscription.Inspect()
		return inspection.Status == StatusLive
	})
	if inspection.LastHTTPStatus != http.StatusOK || !inspection.IsFetcher || inspection.Version == nil || inspection.LeaseEndsAt.IsZero() || inspection.Parent != "" {
		t.Errorf("got %+v, expected the lease, the version and the response of a lone fetcher", inspection)
	}

	provider.StartOutage()
	meshtest.WaitUntil(t, "the feed is stale, with a planned request", func() bool {
		inspection = subscription.Inspect()
		return inspection.StaleReason == "provider_failed" && inspection.NextRequestAt.After(inspection.InspectedAt)
	})
	if inspection.LastHTTPStatus < http.StatusInternalServerError || inspection.LastRequestError == "" || inspection.LeaseEndsAt.After(time.Now()) || inspection.LedgerReason == "" {
		t.Errorf("got %+v, expected a failed request, a lease that has ended and a reason", inspection)
	}
	if encoded, err := json.Marshal(inspection); err != nil || strings.Contains(string(encoded), "://") || !strings.Contains(string(encoded), `"version":"`) {
		t.Errorf("got %s and error %v, expected JSON with the version as a string, and no URL", encoded, err)
	}
}
