//go:build wasip1

package main

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// A rejection belongs to the credentials that were sent. The peer reports one only while no watcher of the feed has others.

// credentials identifies what one tab sends for one source. The page numbers them, because another tab's Worker sees only masks.
type credentials struct {
	tab, number uint32
	source      string
}

// recordResult precedes the peer's handling of the result of a request that requester has made with sent.
func (d *wasmDriver) recordResult(requester *watcher, sent credentials, result *driver.FetchResult) {
	if result.Outcome <= driver.OutcomeUnchanged && requester.wasRejected {
		// The success of another feed would show nothing, because a key's plan can lack one feed.
		d.markRejected(sent, false)
		delete(d.lastRejections, sent.source)
	}
	if !result.IsUnauthorized {
		return
	}
	d.markRejected(sent, true)
	requester.wasRejected, d.lastRejections[sent.source] = true, sent
	d.deferred = append(d.deferred, func() {
		for _, s := range slices.Clone(d.subscriptions) {
			if slices.ContainsFunc(s.watchers, func(w *watcher) bool { return w.credentials.source == sent.source && !w.hasRejectedCredentials }) {
				d.peer.RenewCredentials(d.now, s.id)
			}
		}
	})
}

func (d *wasmDriver) markRejected(sent credentials, isRejected bool) {
	for _, s := range d.subscriptions {
		for _, w := range s.watchers {
			if w.credentials == sent {
				w.hasRejectedCredentials, w.wasRejected = isRejected, w.wasRejected && isRejected
			}
		}
	}
}

// isRejected reports whether the provider is known to reject candidate.
func (d *wasmDriver) isRejected(candidate credentials) bool {
	return d.lastRejections[candidate.source] == candidate || slices.ContainsFunc(d.subscriptions, func(s *subscription) bool {
		return slices.ContainsFunc(s.watchers, func(w *watcher) bool { return w.credentials == candidate && w.hasRejectedCredentials })
	})
}
