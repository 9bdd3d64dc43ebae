package fetchmesh

import (
	"fmt"
	"time"
)

// Inspection says why a feed has its state, for a log or a support ticket. It has no content, URL or credential.
// A field is zero if this peer does not know it.
type Inspection struct {
	InspectedAt time.Time `json:"inspectedAt"`
	Status      Status    `json:"status"`
	StaleReason string    `json:"staleReason,omitzero"`
	Error       string    `json:"error,omitzero"`
	// Version is nil while the feed has no value.
	Version *uint64 `json:"version,omitzero,string"`
	// LeaseEndsAt is when the value turns stale unless it is confirmed or replaced, or when the last live value did.
	LeaseEndsAt time.Time `json:"leaseEndsAt,omitzero"`
	// LastHTTPStatus is that of the last response to this peer's own requests for the feed, which arrived at LastResponseAt.
	LastHTTPStatus int       `json:"lastHttpStatus,omitzero"`
	LastResponseAt time.Time `json:"lastResponseAt,omitzero"`
	// LastRequestError is why this peer's last request for the feed failed.
	LastRequestError string `json:"lastRequestError,omitzero"`
	// NextRequestAt is when the feed's fetchers plan the next request.
	NextRequestAt time.Time `json:"nextRequestAt,omitzero"`
	// Parent is the Stats.PeerID of the peer that forwards the feed to this one.
	Parent string `json:"parent,omitzero"`
	// IsFetcher means that this peer is one of the few that may request the feed.
	IsFetcher bool `json:"isFetcher"`
	// LedgerReason names the rule of the cost limit that allows or delays the next request. Unless IsFetcher, it is empty or names a limit of the version.
	LedgerReason string `json:"ledgerReason,omitzero"`
	// VersionRequestCount counts the requests toward the limit of 8 for the current version.
	VersionRequestCount int `json:"versionRequestCount"`
}

// Inspect returns why the feed has its current state. It sends nothing.
func (s *Subscription[T]) Inspect() Inspection {
	state, inner := s.State(), s.inner.Inspect()
	inspection := Inspection{
		InspectedAt: time.Now(), Status: state.Status, StaleReason: state.StaleReason, LeaseEndsAt: inner.LeaseEndsAt,
		LastHTTPStatus: inner.LastHTTPStatus, LastResponseAt: inner.LastResponseAt, NextRequestAt: inner.NextRequestAt,
		IsFetcher: inner.Core.IsFetcher, LedgerReason: inner.Core.LedgerReason, VersionRequestCount: inner.Core.VersionRequestCount,
	}
	if state.HasValue {
		inspection.Version = &state.Version
	}
	if state.Err != nil {
		inspection.Error = state.Err.Error()
	}
	if inner.LastRequestErr != nil {
		inspection.LastRequestError = inner.LastRequestErr.Error()
	}
	if inner.Core.Parent != 0 {
		inspection.Parent = fmt.Sprintf("%016x", uint64(inner.Core.Parent))
	}
	return inspection
}
