package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
)

// deliveryHandler passes the calls of package delivery to the protocols after it.
type deliveryHandler Peer

func (h *deliveryHandler) CountWatchers(f *delivery.Feed) uint32 {
	return fetch.FeedOf(f.AsFeed()).CountWatchers()
}

func (h *deliveryHandler) UpdateRoles(f *delivery.Feed, isClosest, isCarried bool) {
	h.fetch.UpdateRoles(fetch.FeedOf(f.AsFeed()), isClosest, isCarried)
}

func (h *deliveryHandler) GetRestoredRequests(f *delivery.Feed) ledger.KeyedSet {
	return h.fetch.GetRestoredRequests(fetch.FeedOf(f.AsFeed()))
}

func (h *deliveryHandler) RecordRestoredRequests(f *delivery.Feed, requests ledger.KeyedSet) {
	h.fetch.RecordRestoredRequests(fetch.FeedOf(f.AsFeed()), requests)
}

func (h *deliveryHandler) Relay(m *network.Routed, to address, payload []byte) {
	h.fetch.Relay(m, to, payload)
}

func (h *deliveryHandler) SpreadCall(f *delivery.Feed, level election.CallLevel, failure driver.Status) {
	h.fetch.SpreadCall(fetch.FeedOf(f.AsFeed()), level, failure)
}

func (h *deliveryHandler) RecordProviderStatus(f *delivery.Feed) {
	h.fetch.RecordProviderStatus(fetch.FeedOf(f.AsFeed()))
}

func (h *deliveryHandler) StoreRequests(f *delivery.Feed) {
	h.fetch.StoreRequests(fetch.FeedOf(f.AsFeed()))
}

func (h *deliveryHandler) ConsiderVolunteering(watched *delivery.Feed, level election.CallLevel) {
	h.fetch.ConsiderVolunteering(fetch.FeedOf(watched.AsFeed()), level)
}

func (h *deliveryHandler) AdoptPendingResult(f *delivery.Feed) {
	h.fetch.AdoptPendingResult(fetch.FeedOf(f.AsFeed()))
}

func (h *deliveryHandler) HasUnacknowledgedResult(f *delivery.Feed) bool {
	return fetch.FeedOf(f.AsFeed()).HasUnacknowledgedResult()
}
