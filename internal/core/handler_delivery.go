package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
)

// deliveryHandler passes the calls of package delivery to the protocols after it.
type deliveryHandler Peer

func (h *deliveryHandler) CountWatchers(f *delivery.Feed) uint32 {
	return feedOf(f.AsFeed()).countWatchers()
}

func (h *deliveryHandler) UpdateRoles(f *delivery.Feed, isClosest, isCarried bool) {
	(*Peer)(h).updateRoles(feedOf(f.AsFeed()), isClosest, isCarried)
}

func (h *deliveryHandler) GetRestoredCount(f *delivery.Feed) batch.RestoredCount {
	return (*Peer)(h).getRestoredCount(feedOf(f.AsFeed()))
}

func (h *deliveryHandler) NoteRestoredCount(f *delivery.Feed, count batch.RestoredCount) {
	(*Peer)(h).noteRestoredCount(feedOf(f.AsFeed()), count)
}

func (h *deliveryHandler) Relay(m *network.Routed, to address, payload []byte) {
	(*Peer)(h).relay(m, to, payload)
}

func (h *deliveryHandler) SpreadCall(f *delivery.Feed, level election.CallLevel, failure driver.Status) {
	(*Peer)(h).spreadCall(feedOf(f.AsFeed()), level, failure)
}

func (h *deliveryHandler) NoteProviderStatus(f *delivery.Feed) {
	(*Peer)(h).noteProviderStatus(feedOf(f.AsFeed()))
}

func (h *deliveryHandler) StoreRequestCount(f *delivery.Feed) {
	(*Peer)(h).storeRequestCount(feedOf(f.AsFeed()))
}

func (h *deliveryHandler) ConsiderVolunteering(watched *delivery.Feed, level election.CallLevel) {
	(*Peer)(h).considerVolunteering(feedOf(watched.AsFeed()), level)
}

func (h *deliveryHandler) AdoptPendingResult(f *delivery.Feed) {
	(*Peer)(h).adoptPendingResult(feedOf(f.AsFeed()))
}

func (h *deliveryHandler) HasUnacknowledgedResult(f *delivery.Feed) bool {
	return feedOf(f.AsFeed()).hasUnacknowledgedResult()
}
