package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// networkHandler passes the calls of package network to the protocols after it.
type networkHandler Peer

func (h *networkHandler) EncodeClocks(w *wire.Writer) { h.display.EncodeClocks(w) }

func (h *networkHandler) MergeClocks(l *network.Link, r *wire.Reader) { h.display.MergeClocks(l, r) }

func (h *networkHandler) UpdateAllStatuses() {
	h.fetch.HandleShareChange()
	h.display.UpdateAllStatuses()
}

func (h *networkHandler) HasPendingGets() bool { return h.replication.HasPendingGets() }

func (h *networkHandler) NeedsRoutersForGet() bool { return h.replication.NeedsRoutersForGet() }

func (h *networkHandler) ResendInventories() { h.replication.ResendInventories() }

func (h *networkHandler) HasHeldVersions() bool { return h.replication.HasHeldVersions() }

func (h *networkHandler) IsReplicaLink(l *network.Link) bool { return h.replication.IsReplicaLink(l) }

func (h *networkHandler) IsHolderOrRoot() bool { return h.replication.IsHolderOrRoot() }

func (h *networkHandler) IsDataLink(l *network.Link) bool { return h.delivery.IsDataLink(l) }

func (h *networkHandler) HandleNewNeighbor(l *network.Link) { h.delivery.HandleNewNeighbor(l) }

func (h *networkHandler) EncodeFeedList(w *wire.Writer, maxBytes int) {
	h.delivery.EncodeFeedList(w, maxBytes)
}

func (h *networkHandler) EncodeWatchedFeeds(maxCount, maxBytes int) [][]byte {
	return h.delivery.EncodeWatchedFeeds(maxCount, maxBytes)
}

func (h *networkHandler) HandleWatchedFeeds(l *network.Link, r *wire.Reader) {
	h.delivery.HandleWatchedFeeds(l, r)
}

func (h *networkHandler) HasSubscription(l *network.Link) bool { return h.delivery.HasSubscription(l) }

func (h *networkHandler) RemoveChild(l *network.Link) { h.delivery.RemoveChild(l) }

func (h *networkHandler) UpdateChild(l *network.Link) { h.delivery.UpdateChild(l) }

func (h *networkHandler) CountRootedFeeds() (count int) { return h.delivery.CountRootedFeeds() }

func (h *networkHandler) MayServeChildren() bool { return h.delivery.MayServeChildren() }

func (h *networkHandler) HandleRootProbe(key uint64, closest PeerID, isFromNeighbor bool, firstHop *network.Link) {
	h.fetch.HandleRootProbe(key, closest, isFromNeighbor, firstHop)
}

func (h *networkHandler) EncodeBudgets(w *wire.Writer, l *network.Link) { h.fetch.EncodeBudgets(w, l) }

func (h *networkHandler) MergeBudgets(l *network.Link, r *wire.Reader) { h.fetch.MergeBudgets(l, r) }

func (h *networkHandler) IsRouteInUse(l *network.Link) bool { return h.fetch.IsRouteInUse(l) }

func (h *networkHandler) SetMemberOrigin(m *network.Routed) { h.fetch.SetMemberOrigin(m) }

func (h *networkHandler) DispatchMessage(from *network.Link, kind wire.MessageType, body []byte) {
	(*Peer)(h).dispatchMessage(from, kind, body)
}

func (h *networkHandler) DispatchFirstFragment(from *network.Link, kind wire.MessageType, a *transport.Assembly) {
	(*Peer)(h).dispatchFirstFragment(from, kind, a)
}

func (h *networkHandler) InterceptRouted(m *network.Routed) bool {
	return (*Peer)(h).interceptRouted(m)
}

func (h *networkHandler) DeliverRouted(m *network.Routed) { (*Peer)(h).deliverRouted(m) }
