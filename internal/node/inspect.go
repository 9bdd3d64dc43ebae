package node

import (
	"net/http"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// History is what a watch keeps of its past for Inspect.
type History struct {
	// LeaseEndsAt is when the live value turns stale, or when the last one did.
	LeaseEndsAt time.Time
	// LastHTTPStatus is that of the last response to this peer's requests for the feed, which arrived at LastResponseAt.
	LastHTTPStatus int
	LastResponseAt time.Time
}

// Inspection says why a feed has its state. A time that is unknown is zero.
type Inspection struct {
	History
	Core driver.Inspection
	// NextRequestAt is Core.NextRequestAt on the wall clock.
	NextRequestAt  time.Time
	LastRequestErr error
}

// Inspect returns the zero Inspection after Close.
func (s *Subscription) Inspect() (inspection Inspection) {
	n := s.node
	n.call(func(now core.Time) {
		if s.ctx.Err() != nil {
			return
		}
		inspection = Inspection{History: s.watch.history, Core: n.peer.InspectFeed(s.id), LastRequestErr: s.watch.fetchErr}
		if at := inspection.Core.NextRequestAt; at != 0 {
			inspection.NextRequestAt = n.readAt.Add(at - now)
		}
	})
	return inspection
}

// recordLease follows each change of w.state.
func (w *watch) recordLease(now time.Time) {
	if w.state.Status == driver.StatusLive {
		w.history.LeaseEndsAt = w.state.LiveUntil
	} else if w.history.LeaseEndsAt.After(now) {
		w.history.LeaseEndsAt = now
	}
}

// observeResponses returns a function that sends with send, and records each response in the watches that request is for.
func (n *Node) observeResponses(request driver.FetchRequest, send func(*http.Request) (*http.Response, error)) func(*http.Request) (*http.Response, error) {
	watches := n.listRequestedWatches(request)
	return func(httpRequest *http.Request) (*http.Response, error) {
		response, err := send(httpRequest)
		if err == nil {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			for _, w := range watches {
				w.history.LastHTTPStatus, w.history.LastResponseAt = response.StatusCode, time.Now()
			}
		}
		return response, err
	}
}

// listRequestedWatches returns the watch of request's feed or, for a batch, those of its items.
func (n *Node) listRequestedWatches(request driver.FetchRequest) (watches []*watch) {
	items := request.Items
	if len(items) == 0 {
		items = []driver.FetchItem{{Feed: request.Feed}}
	}
	for _, item := range items {
		if w := n.watches[item.Feed]; w != nil {
			watches = append(watches, w)
		}
	}
	return watches
}
