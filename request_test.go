package fetchmesh

import (
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

// replyWith returns a FeedOptions.Fetch that answers every request with the result of buildBody.
func replyWith(buildBody func() string) func(*http.Request) (*http.Response, error) {
	return func(*http.Request) (*http.Response, error) {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(buildBody()))}, nil
	}
}

func buildSampledSource(url, members string) string {
	return `{"key":"k","scope":"public","trust":"trustPeers","timing":{"mode":"sampled","periodMs":500},"url":"` + url + `"` + members + `}`
}

func TestCompressedResponsesAreDecoded(t *testing.T) {
	t.Parallel()
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.Contains(request.Header.Get("Accept-Encoding"), "gzip") {
			t.Error("the request does not accept gzip")
		}
		writer.Header().Set("Content-Encoding", "gzip")
		compressor := gzip.NewWriter(writer)
		fmt.Fprint(compressor, "42")
		compressor.Close()
	}))
	mesh := startMesh(t, Options{})
	fetchWithHeader := func(request *http.Request) (*http.Response, error) {
		request.Header.Set("Accept-Encoding", "gzip")
		return http.DefaultClient.Do(request)
	}
	for _, options := range []FeedOptions[int]{{}, {Fetch: fetchWithHeader}} {
		feed := parseFeed(t, buildSampledSource(url, `,"headers":{"Accept-Encoding":"deflate, gzip, br"}`), options)
		if value, err := FetchDirect(t.Context(), mesh, feed); err != nil || value.Data != 42 {
			t.Errorf("got %d, error %v", value.Data, err)
		}
	}
}

func TestAPeerWithAnotherURLHasItsOwnFeed(t *testing.T) {
	t.Parallel()
	trackers := []string{meshtest.StartTracker(t)}
	urls := []string{"http://fixture.test", "http://api.test", "http://api.test"}
	var subscriptions []*Subscription[string]
	for _, url := range urls {
		feed := parseFeed(t, buildSampledSource(url, ""), FeedOptions[string]{Fetch: replyWith(func() string { return `"` + url + `"` })})
		subscriptions = append(subscriptions, subscribeFeed(t, startMesh(t, Options{Trackers: trackers}), feed))
		if state := waitForStatus(t, subscriptions[len(subscriptions)-1], StatusLive); state.Data != url {
			t.Errorf("the peer of %s shows the data of %s", url, state.Data)
		}
	}
	if state := subscriptions[0].State(); state.Data != urls[0] {
		t.Errorf("the peer of %s shows the data of %s", urls[0], state.Data)
	}
}

func TestAWrongResponsePathIsAnErrorWithItsReason(t *testing.T) {
	t.Parallel()
	feed := parseFeed(t, buildSampledSource("http://api.test", `,"response":{"content":"data"}`), FeedOptions[any]{Fetch: replyWith(func() string { return `{"result":1}` })})
	state := waitForStatus(t, subscribeFeed(t, startMesh(t, Options{}), feed), StatusError)
	if !strings.Contains(state.Err.Error(), `no value at response.content; the body has the members "result"`) {
		t.Errorf("got error %v", state.Err)
	}
}

func TestCapsOfZeroAndOfAFraction(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	counted := FeedOptions[int]{Fetch: replyWith(func() string { return fmt.Sprint(requestCount.Add(1)) })}
	// The private feed shows that the peer has had time to pay.
	clock := parseFeed(t, strings.Replace(buildSampledSource("http://clock.test", ""), `"k","scope":"public"`, `"clock","scope":"private"`, 1),
		FeedOptions[int]{Fetch: replyWith(func() string { return "1" })})
	zeroCapped := parseFeed(t, buildSampledSource("http://api.test", `,"maxRequestsPerMinute":0`), counted)
	meshes := []*Mesh{startMesh(t, Options{MaxRequestsPerMinute: new(0.0)}), startMesh(t, Options{})}
	for index, feed := range []*Feed[int]{parseFeed(t, buildSampledSource("http://api.test", ""), counted), zeroCapped} {
		subscribeFeed(t, meshes[index], feed)
		subscribeFeed(t, meshes[index], clock)
	}
	meshtest.WaitUntil(t, "both peers have paid 8 times", func() bool { return min(meshes[0].Stats().PaidRequestCount, meshes[1].Stats().PaidRequestCount) >= 8 })
	if _, err := FetchDirect(t.Context(), meshes[1], zeroCapped); !errors.Is(err, ErrRateLimited) || requestCount.Load() != 0 {
		t.Errorf("got %d requests and error %v under a cap of zero", requestCount.Load(), err)
	}
	fractional := parseFeed(t, buildSampledSource("http://api.test", `,"maxRequestsPerMinute":0.01`), counted)
	for _, expected := range []error{nil, ErrRateLimited} {
		if _, err := FetchDirect(t.Context(), meshes[0], fractional); !errors.Is(err, expected) {
			t.Errorf("got error %v, expected %v", err, expected)
		}
	}
}
