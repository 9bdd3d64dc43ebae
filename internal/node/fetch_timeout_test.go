package node

import (
	"net/http"
	"strings"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func TestRequestThatTimesOutIsTheStatesError(t *testing.T) {
	t.Parallel()
	url := meshtest.StartServer(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	subscription, _ := subscribeDocument(t, startNode(t, meshtest.StartTracker(t), Options{}), `{"key":"prices","scope":"private","url":"`+url+`"}`)
	meshtest.WaitUntil(t, "the state has an error", func() bool { return subscription.GetState().Err != nil })
	if err := subscription.GetState().Err; !strings.Contains(err.Error(), "request timed out after 15000 ms") {
		t.Errorf("got the error %q, expected the timeout", err)
	}
}
