package swarm

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/scenario"
	"github.com/fetchmesh/fetchmesh/internal/workload"
)

// requestTimeout ends the requests of crashed tabs when the provider is unreachable.
const requestTimeout = 2 * mockprovider.LongPollTimeout

// providerClient is a tab's modelled connection to the provider. The real requests share
// the host's connections, and are sent at the time at which the model says they arrive.
type providerClient struct {
	connection           linkmodel.ProviderConnection
	upstream, downstream linkmodel.Stream
	// requests has, for each open request, the function that aborts it.
	requests map[core.RequestID]func()
}

// declareFeeds returns the request builder and response parser of each feed. Tabs subscribe with
// the workload's descriptors, so the timing here only selects between a plain request and a long poll.
func declareFeeds(source *workload.Workload, providerURL string) (feeds []*provider.Feed, err error) {
	type object = map[string]any
	for index := range source.Feeds {
		descriptor, timing := source.Feeds[index].Descriptor, object{"mode": scenario.TimingNone, "minIntervalMs": 1000, "maxIntervalMs": 1000}
		if descriptor.Contract.Timing == core.TimingLongPoll {
			timing["mode"] = scenario.TimingLongPoll
		}
		trust := object{"trustPeers": true}
		if descriptor.PublicKey != nil {
			trust = object{"publicKey": descriptor.PublicKey}
		}
		document, _ := json.Marshal(object{ // These types always encode.
			"key": descriptor.Source, "scope": "public", "trust": trust, "timing": timing,
			"feed": "{name}", "url": providerURL + "/feeds/{name}", "response": "envelope",
		})
		declared, err := provider.ParseSource(document)
		if err != nil {
			return nil, fmt.Errorf("declare feed %d: %w", index, err)
		}
		feed, err := declared.NewFeed(map[string]string{"name": descriptor.Name})
		if err != nil {
			return nil, fmt.Errorf("declare feed %d: %w", index, err)
		}
		feeds = append(feeds, feed)
	}
	return feeds, nil
}

func (t *tab) getServerPath() linkmodel.Path {
	return t.worker.host.network.GetServerPath(t.Now, t.Index)
}

// sendToServer runs deliver when a TCP message of payloadBytes, which can leave from readyAt on, has arrived.
func (t *tab) sendToServer(stream *linkmodel.Stream, readyAt time.Duration, payloadBytes int, deliver func()) {
	path, departure := t.getServerPath(), max(t.uplink.EnqueueSegments(t.Now, payloadBytes), readyAt)
	t.schedule(stream.DrawArrival(departure, payloadBytes, &path, &t.random), modeDetached, deliver)
}

// receiveFromServer runs deliver when a TCP message of payloadBytes, which the server has just sent to
// the tab with id, has arrived. Any goroutine may call it.
func (t *tab) receiveFromServer(id int, stream *linkmodel.Stream, payloadBytes int, mode eventMode, deliver func()) {
	sentAt := t.worker.host.clock.getTime()
	t.post(sentAt, id, modeDetached, func() {
		if t.id == id {
			path := t.getServerPath()
			t.schedule(stream.DrawArrival(sentAt, payloadBytes, &path, &t.random), mode, deliver)
		}
	})
}

func (t *tab) useProviderConnection() (readyAt time.Duration) {
	path, roundTripCount := t.getServerPath(), t.worker.host.workload.Scenario.Provider.ColdConnectionRoundTrips
	return t.provider.connection.Use(t.Now, roundTripCount, &t.uplink, &path, &t.random)
}

// Preconnect implements core.Host.
func (t *tab) Preconnect(core.FeedID) {
	if t.IsAlive() {
		t.useProviderConnection()
	}
}

// Fetch implements core.Host.
func (t *tab) Fetch(request core.FetchRequest) {
	if !t.IsAlive() || t.CrashWinner(scenario.PhaseBeforeFetch) {
		return
	}
	h, id := t.worker.host, t.id
	index, isFound := h.harness.GetFeedIndex(request.Feed)
	if !isFound {
		panic(fmt.Errorf("the peer fetched feed %x, which the workload does not have", request.Feed))
	}
	if t.provider.requests == nil {
		t.provider.requests = map[core.RequestID]func(){}
	}
	ctx, cancel := context.WithTimeout(h.ctx, requestTimeout)
	t.provider.requests[request.ID] = func() {
		// Any other request has been answered by the time that its cancellation arrives.
		if h.feeds[index].BuildRequest(request).IsStream {
			cancel()
		}
	}
	t.sendToServer(&t.provider.upstream, t.useProviderConnection(), linkmodel.HTTPHeaderBytes, func() {
		go func() {
			defer cancel()
			t.performRequest(ctx, id, h.feeds[index], request)
		}()
	})
}

// performRequest runs on its own goroutine.
func (t *tab) performRequest(ctx context.Context, id int, feed *provider.Feed, request core.FetchRequest) {
	sendRequest := func(httpRequest *http.Request) (*http.Response, error) {
		query := httpRequest.URL.Query()
		query.Set("tab", strconv.Itoa(id))
		httpRequest.URL.RawQuery = query.Encode()
		return t.worker.host.httpClient.Do(httpRequest)
	}
	passResult := func(result core.FetchResult) {
		size := linkmodel.HTTPHeaderBytes + len(result.Content)
		t.receiveFromServer(id, &t.provider.downstream, size, modeDeferred, func() { t.receiveResult(request.ID, result, size) })
	}
	result, _ := node.Feed{Feed: feed, Fetch: sendRequest}.Request(ctx, request, passResult) // The error only explains result.Outcome.
	passResult(result)
}

func (t *tab) receiveResult(request core.RequestID, result core.FetchResult, size int) {
	if t.provider.requests[request] == nil {
		return
	}
	if !result.IsHeartbeat {
		delete(t.provider.requests, request)
	}
	t.uplink.AcknowledgeSegments(t.Now, size)
	t.useProviderConnection()
	if result.Outcome != core.OutcomeContent || !t.CrashWinner(scenario.PhaseAfterFetch) {
		t.Peer.HandleFetchResult(t.GetPeerTime(), request, result)
	}
}

// CancelFetch implements core.Host.
func (t *tab) CancelFetch(request core.RequestID) {
	if abort := t.provider.requests[request]; abort != nil && t.IsAlive() {
		delete(t.provider.requests, request)
		t.sendToServer(&t.provider.upstream, t.Now, 0, abort)
	}
}
