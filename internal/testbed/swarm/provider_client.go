package swarm

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// requestTimeout ends the requests of crashed tabs when the provider is unreachable.
const requestTimeout = 2 * mockprovider.LongPollTimeout

// providerClient is a tab's modelled connection to the provider. The real requests share
// the host's connections, and are sent at the time at which the model says they arrive.
type providerClient struct {
	upstream, downstream linkmodel.Stream
	// requests has, for each open request, the function that aborts it.
	requests map[driver.RequestID]func()
	streams  map[driver.RequestID]*openStream
}

// declareFeeds returns the request builder and response parser of each feed.
func declareFeeds(source *workload.Workload, providerURL string) (feeds []*provider.Feed, err error) {
	for index := range source.Feeds {
		feed, err := mockprovider.DeclareFeed(&source.Feeds[index], providerURL, "")
		if err != nil {
			return nil, fmt.Errorf("declare feed %d: %w", index, err)
		}
		feeds = append(feeds, feed)
	}
	return feeds, nil
}

// sendToServer runs deliver when a TCP message of payloadBytes, which can leave from readyAt on, has arrived.
func (t *tab) sendToServer(stream *linkmodel.Stream, readyAt time.Duration, payloadBytes int, deliver func()) {
	t.schedule(t.DrawServerArrival(stream, readyAt, payloadBytes), modeDetached, deliver)
}

// receiveFromServer runs deliver when a TCP message of payloadBytes, which the server has just sent to
// the tab with id, has arrived. Any goroutine may call it.
func (t *tab) receiveFromServer(id int, stream *linkmodel.Stream, payloadBytes int, mode eventMode, deliver func()) {
	sentAt := t.worker.host.clock.getTime()
	t.post(sentAt, id, modeDetached, func() {
		if t.id == id {
			path := t.GetServerPath()
			t.schedule(stream.DrawArrival(sentAt, payloadBytes, &path, &t.Random), mode, deliver)
		}
	})
}

// Fetch implements driver.Host.
func (t *tab) Fetch(request driver.FetchRequest) {
	if !t.IsAlive() || t.CrashWinner(scenario.PhaseBeforeFetch) {
		return
	}
	h, id, class := t.worker.host, t.id, t.GetClass().Name
	index := h.harness.ListFetchedFeeds(&request)[0]
	if t.provider.requests == nil {
		t.provider.requests = map[driver.RequestID]func(){}
	}
	ctx, cancel := context.WithTimeout(h.ctx, requestTimeout)
	t.provider.requests[request.ID] = func() {
		// Any other request has been answered by the time that its cancellation arrives.
		if h.feeds[index].BuildRequest(request).IsStream {
			cancel()
		}
	}
	t.sendToServer(&t.provider.upstream, t.UseProviderConnection(), linkmodel.HTTPHeaderBytes+len(request.Items)*linkmodel.BatchNameBytes, func() {
		go func() {
			defer cancel()
			t.performRequest(ctx, id, class, h.feeds[index], request)
		}()
	})
}

// performRequest runs on its own goroutine.
func (t *tab) performRequest(ctx context.Context, id int, class string, feed *provider.Feed, request driver.FetchRequest) {
	passResult := func(result driver.FetchResult) {
		size := linkmodel.HTTPHeaderBytes + len(result.Content) + max(len(result.Items)-1, 0)*linkmodel.BatchItemBytes
		for _, item := range result.Items {
			size += len(item.Content)
		}
		t.receiveFromServer(id, &t.provider.downstream, size, modeDeferred, func() { t.receiveResult(request.ID, result, size) })
	}
	result, _ := node.Feed{Feed: feed, Fetch: t.buildSender(id, class)}.Request(ctx, request, passResult) // The error only explains result.Outcome.
	passResult(result)
}

func (t *tab) receiveResult(request driver.RequestID, result driver.FetchResult, size int) {
	if t.provider.requests[request] == nil {
		return
	}
	if !result.IsHeartbeat {
		delete(t.provider.requests, request)
	}
	t.Uplink.AcknowledgeSegments(t.Now, size)
	t.UseProviderConnection()
	if result.Outcome != driver.OutcomeContent || !t.CrashWinner(scenario.PhaseAfterFetch) {
		t.Peer.HandleFetchResult(t.GetPeerTime(), request, result)
	}
}

// CancelFetch implements driver.Host.
func (t *tab) CancelFetch(request driver.RequestID) {
	if abort := t.provider.requests[request]; abort != nil && t.IsAlive() {
		delete(t.provider.requests, request)
		t.sendToServer(&t.provider.upstream, t.Now, 0, abort)
	}
}

// buildSender returns a function that sends a request in the name of the tab with id.
func (t *tab) buildSender(id int, class string) func(*http.Request) (*http.Response, error) {
	return func(httpRequest *http.Request) (*http.Response, error) {
		query := httpRequest.URL.Query()
		query.Set("tab", strconv.Itoa(id))
		query.Set("class", class)
		httpRequest.URL.RawQuery = query.Encode()
		return t.worker.host.httpClient.Do(httpRequest)
	}
}
