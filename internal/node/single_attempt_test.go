package node

import (
	"net/http"
	"net/http/httptest"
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

func TestRequestMayBeRepeatedOnHTTP2(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	request = preventRepeat(request)
	response, err := server.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	if _, err = selectProxy(request); err != nil || response.ProtoMajor != 2 {
		t.Errorf("after an attempt on %s, a second one gets the error %v", response.Proto, err)
	}
}
