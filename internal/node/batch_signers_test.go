package node

import (
	"encoding/json"
	"errors"
	"net/http"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

func TestUnknownSignersFailTheRequestAndNotItsItems(t *testing.T) {
	const scheme = "pyth-pro-ed25519"
	oracle, routes := &mockoracle.Server{}, http.NewServeMux()
	oracle.AddRoutes(routes)
	document, err := json.Marshal(map[string]any{
		"kind": "oracle", "scheme": scheme, "scope": "private", "url": meshtest.StartServer(t, routes),
		"signers": mockoracle.Generation(0).ListSigners()[scheme], "batch": map[string]any{"limit": 10},
	})
	requireSuccess(t, err)
	source, err := provider.ParseSource(document)
	requireSuccess(t, err)
	parsed, err := source.NewFeed(map[string]string{"id": "1"})
	requireSuccess(t, err)
	feed, request := Feed{Feed: parsed, Fetch: http.DefaultClient.Do, Proofs: proof.NewVerifier(nil)}, driver.FetchRequest{Items: []driver.FetchItem{{Parameter: "1"}, {Parameter: "2"}}}
	if result, err := feed.requestBatch(t.Context(), request); err != nil || len(result.Items) != 2 || result.Items[1].Outcome != driver.OutcomeContent {
		t.Fatalf("with the current signers got %+v and %v, expected two items", result, err)
	}
	oracle.SetGeneration(1)
	result, err := feed.requestBatch(t.Context(), request)
	if !errors.Is(err, proof.ErrNotSigned) || result.Outcome != driver.OutcomeFailed || !result.HasUnknownSigners || len(result.Items) != 2 || result.ItemError != driver.ItemErrorNone {
		t.Errorf("after a rotation got %+v and %v, expected a failure of the whole request", result, err)
	}
	single, _ := feed.Request(t.Context(), driver.FetchRequest{}, nil)
	for _, refused := range append(result.Items, single) {
		if refused.Outcome != driver.OutcomeFailed || refused.Version == 0 {
			t.Errorf("after a rotation a feed has the result %+v, expected a failure that names its version", refused)
		}
	}
}
