package node

import (
	"context"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// openStream is a connection of the core.
type openStream struct {
	*Stream
	items  []driver.FetchItem
	cancel context.CancelFunc
}

// OpenStream implements driver.StreamHost.
func (h host) OpenStream(request driver.FetchRequest) {
	feed := h.applyDefaultFetch(h.watches[request.Feed].feed, request.ID)
	h.countRequest(feed.Source, false)
	ctx, cancel := context.WithCancel(h.ctx)
	open := &openStream{Stream: feed.PrepareStream(request.Items), items: request.Items, cancel: cancel}
	h.streams[request.ID] = open
	// Close does not wait for this goroutine, because it runs the application's functions.
	go func() {
		result, err := open.Run(ctx, func(message *provider.Message) { h.deliverStreamMessage(request.ID, message) })
		if ctx.Err() == nil {
			h.options.Logger.Warn("provider stream failed", "source", feed.Source.Key, "error", err)
		}
		h.call(func(now core.Time) {
			if h.streams[request.ID] != nil {
				h.FailStream(request.ID, err)
				h.peer.HandleStreamClosed(now, request.ID, result)
			}
		})
	}()
}

// deliverStreamMessage runs on the stream's goroutine. The application's functions check only the feeds that it watches.
func (h host) deliverStreamMessage(id driver.RequestID, message *provider.Message) {
	checks := make([]func([]byte) error, len(message.Items))
	h.mutex.Lock()
	for index, item := range message.Items {
		if w := h.watches[item.Feed]; w != nil && item.Result.Outcome == driver.OutcomeContent {
			checks[index] = w.feed.CheckContent
		}
	}
	h.mutex.Unlock()
	for index, check := range checks {
		if check != nil {
			message.FailItem(index, check(message.Items[index].Result.Content))
		}
	}
	h.call(func(now core.Time) {
		if h.streams[id] == nil {
			return
		}
		for index, item := range message.Items {
			if w := h.watches[item.Feed]; w != nil {
				w.fetchErr = message.ItemErrors[index]
			}
		}
		// The checks, those of earlier messages and the mutex have all taken time.
		message.Age += time.Since(h.streams[id].startedAt) - message.ParsedAt
		h.peer.HandleStreamMessage(now, id, message.StreamMessage)
	})
}

// ExtendStream implements driver.StreamHost.
func (h host) ExtendStream(id driver.RequestID, items []driver.FetchItem) {
	if open := h.streams[id]; open != nil {
		open.items = slices.Concat(open.items, items)
		open.Extend(items)
	}
}

// ReduceStream implements driver.StreamHost.
func (h host) ReduceStream(id driver.RequestID, feeds []wire.FeedID) bool {
	open := h.streams[id]
	if open == nil || !open.Reduce(feeds) {
		return false
	}
	open.items = slices.DeleteFunc(slices.Clone(open.items), func(item driver.FetchItem) bool { return slices.Contains(feeds, item.Feed) })
	return true
}

// CloseStream implements driver.StreamHost.
func (h host) CloseStream(id driver.RequestID) {
	if open := h.streams[id]; open != nil {
		delete(h.streams, id)
		open.cancel()
	}
}

// FailStream implements driver.StreamFailureHost.
func (h host) FailStream(id driver.RequestID, err error) {
	if open := h.streams[id]; open != nil {
		for _, item := range open.items {
			if w := h.watches[item.Feed]; w != nil {
				w.fetchErr = err
			}
		}
	}
	h.CloseStream(id)
}
