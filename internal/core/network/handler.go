package network

import (
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Handler receives the calls to the protocols after this one. They are synchronous, and may call back.
type Handler interface {
	// EncodeClocks writes, for each provider, the evidence on its replicas and a recent pause.
	EncodeClocks(w *wire.Writer)
	// MergeClocks reads what EncodeClocks has written on the other side of l.
	MergeClocks(l *Link, r *wire.Reader)
	// UpdateAllStatuses evaluates the lease of every watched feed again.
	UpdateAllStatuses()
	// HasPendingGets reports whether the application waits for a Get.
	HasPendingGets() bool
	// NeedsRoutersForGet reports whether a Get's time limit runs while the peer loses its links. A link through the tracker
	// takes a third of that limit, so a stalled Get asks for one before the last router has fallen silent.
	NeedsRoutersForGet() bool
	// ResendInventories makes every inventory due, because those of an isolated peer reached nobody.
	ResendInventories()
	// HasHeldVersions reports whether the store has any version.
	HasHeldVersions() bool
	// IsReplicaLink reports whether this peer, as a root, replicates a feed over l.
	IsReplicaLink(l *Link) bool
	// IsHolderOrRoot reports whether the peer is a current holder or the root of any feed.
	IsHolderOrRoot() bool
	// IsDataLink reports whether some feed's tree uses l by choice, and not as a hop of a route.
	// The side that dialed a link for a tree decides when to close it, unless the overlay can use it.
	IsDataLink(l *Link) bool
	// HandleNewNeighbor moves the feeds that waited for l to it, and asks it for slots in the others.
	HandleNewNeighbor(l *Link)
	// EncodeFeedList writes up to maxBytes that tell a newcomer which feeds this peer receives.
	EncodeFeedList(w *wire.Writer, maxBytes int)
	// EncodeWatchedFeeds returns up to maxCount lists of up to maxBytes, which name the watched public feeds.
	EncodeWatchedFeeds(maxCount, maxBytes int) [][]byte
	// HandleWatchedFeeds sends or obtains the feeds of such a list, ahead of the subscriptions on l.
	HandleWatchedFeeds(l *Link, r *wire.Reader)
	// HasSubscription reports whether any feed has its parent, its backup or a child on l.
	HasSubscription(l *Link) bool
	// RemoveChild ends all subscriptions of a closed link.
	RemoveChild(l *Link)
	// UpdateChild takes the subtrees behind l out of the reports while it is unresponsive.
	UpdateChild(l *Link)
	// CountRootedFeeds returns the number of trees whose root this peer is.
	CountRootedFeeds() (count int)
	// MayServeChildren reports whether the peer offers slots. A phone does only while it has to be a router.
	MayServeChildren() bool
	// HandleRootProbe takes in the answer to a lookup of key that avoided this peer, and left over firstHop, which may be nil.
	// closest is the router closest to key, among this peer and those of the answer.
	HandleRootProbe(key uint64, closest wire.PeerID, isFromNeighbor bool, firstHop *Link)
	// EncodeBudgets writes what the neighbor on l needs to know of the deployment's requests.
	EncodeBudgets(w *wire.Writer, l *Link)
	// MergeBudgets reads that from the neighbor on l.
	MergeBudgets(l *Link, r *wire.Reader)
	// IsRouteInUse reports whether other members may address this peer through l, or a subscription still has time to leave it.
	IsRouteInUse(l *Link) bool
	// SetMemberOrigin makes the address under which the other members know this peer the origin of m, if it is a member for m's feed.
	SetMemberOrigin(m *Routed)
	// DispatchMessage handles a complete message from a neighbor. Unknown types are
	// ignored, so that a later release can add some.
	DispatchMessage(from *Link, kind wire.MessageType, body []byte)
	// DispatchFirstFragment offers a message whose other fragments have not arrived for cut-through forwarding.
	DispatchFirstFragment(from *Link, kind wire.MessageType, a *transport.Assembly)
	// InterceptRouted reports whether the protocol that owns m has handled it at this hop, in place of plain forwarding.
	InterceptRouted(m *Routed) bool
	// DeliverRouted handles a routed message at its destination.
	DeliverRouted(m *Routed)
}
