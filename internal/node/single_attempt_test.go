package node

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func TestRequestIsNotRepeatedOnAClosedConnection(t *testing.T) {
	var droppedCount atomic.Int32
	address := meshtest.StartServer(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/dropped" {
			droppedCount.Add(1)
			panic(http.ErrAbortHandler)
		}
	}))
	transport := newWarmTransport()
	defer transport.close()
	for _, path := range []string{"/answered", "/dropped"} {
		response, err := transport.client.Get(address + path)
		if (err != nil) != (path == "/dropped") {
			t.Fatalf("%s: got error %v", path, err)
		} else if err == nil {
			response.Body.Close()
		}
	}
	if count := droppedCount.Load(); count != 1 {
		t.Errorf("the provider read the request %d times, expected once", count)
	}
}
