package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// replicationHandler passes the calls of package replication to the protocols after it.
type replicationHandler Peer

func (h *replicationHandler) ReconcileFeed(f *replication.Feed) {
	h.delivery.ReconcileFeed(delivery.FeedOf(f.AsFeed()))
}

func (h *replicationHandler) DelaysSpares(f *replication.Feed) bool {
	return h.delivery.DelaysSpares(delivery.FeedOf(f.AsFeed()))
}

func (h *replicationHandler) IsLiteral() bool { return h.delivery.IsLiteral() }

func (h *replicationHandler) HasChild(f *replication.Feed, l *network.Link) bool {
	return delivery.FeedOf(f.AsFeed()).HasChild(l)
}

func (h *replicationHandler) IsCopiedToReplicas(f *replication.Feed, size int, reachedFirstHopRelays []PeerID) bool {
	return h.delivery.IsCopiedToReplicas(delivery.FeedOf(f.AsFeed()), size, reachedFirstHopRelays)
}

func (h *replicationHandler) IsFeedInUse(f *replication.Feed) bool {
	return h.fetch.IsFeedInUse(fetch.FeedOf(f.AsFeed()))
}

func (h *replicationHandler) ReportRestoredLedger(f *replication.Feed, minRequestCount int) {
	h.fetch.ReportRestoredLedger(fetch.FeedOf(f.AsFeed()), minRequestCount)
}

func (h *replicationHandler) AdoptPendingResult(f *replication.Feed) {
	h.fetch.AdoptPendingResult(fetch.FeedOf(f.AsFeed()))
}

func (h *replicationHandler) RestoreLedger(entry store.Entry) bool {
	return h.fetch.RestoreLedger(entry)
}
