package network

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Features is a set of additions to ProtocolVersion, one bit each. A peer ignores the bits that it does not know and the
// bytes after the last field of a hello, so releases with different sets share one mesh.
type Features uint64

// FeatureNoRootChecks means that the peer relies on no root check, unlike one of release 0.4.0.
const FeatureNoRootChecks Features = 1 << 0

// supportedFeatures is the set that this release advertises. An addition takes the next bit, and is used only on links whose Features have it.
const supportedFeatures = FeatureNoRootChecks

// A newcomer names its feeds in up to maxWatchedListCount hellos, with maxWatchedListBytes in each.
const (
	maxWatchedListCount = 3
	maxWatchedListBytes = MaxBodyBytes - 120
)

// SendHello sends this peer's identity and role, at the start and whenever they change.
func (p *Protocol) SendHello(l *Link) { p.sendHello(l, nil) }

// sendFirstHellos opens l. On a newcomer's first link to a router the hellos name its feeds, so that the router uses the round trip
// that the link needs to become ready.
func (p *Protocol) sendFirstHellos(l *Link) {
	var lists [][]byte
	if l.Setup.namesFeeds && p.Join.JoinedAt == 0 && !slices.ContainsFunc(p.Links.All, func(other *Link) bool { return other != l && other.State >= LinkOpen }) {
		lists = p.handler.EncodeWatchedFeeds(maxWatchedListCount, maxWatchedListBytes)
	}
	if len(lists) == 0 {
		p.SendHello(l)
	}
	for _, list := range lists {
		l.FeedsNamedAt = p.Now
		p.sendHello(l, list)
	}
}

// sendHello leaves out watchedFeeds if the packet has no room for it.
func (p *Protocol) sendHello(l *Link, watchedFeeds []byte) {
	w := NewWriter()
	w.PutByte(ProtocolVersion)
	w.PutUint64(uint64(p.ID))
	w.PutUvarint(uint64(supportedFeatures))
	w.PutByte(byte(p.Role))
	w.PutUint32(p.Options.Device)
	l.helloCount++
	w.PutUvarint(uint64(l.helloCount))
	w.PutFlags(l.IsSpare, p.Role == RoleRouter && p.Now-p.Roles.ChangedAt > EstablishedAge, p.Table.isFull, p.Options.IsMobile,
		!p.isCutOff(), l.IsEvicting, p.Now < l.invitedUntil, p.IsVolatile)
	l.sentDistance = p.getAdvertisedDistance(l)
	w.PutByte(l.sentDistance)
	w.PutByte(encodeSpacing(p.gossip.spacing))
	p.encodeLoad(&w)
	p.encodeShare(&w)
	var estimates, feedList wire.Writer
	if l.State != LinkReady {
		p.encodeEstimates(&estimates)
	}
	if w.PutBytes(estimates.Bytes); l.State != LinkReady && l.isDownstream() {
		// The length of each list takes up to two bytes.
		p.handler.EncodeFeedList(&feedList, MaxBodyBytes-len(w.Bytes)-4)
	}
	if w.PutBytes(feedList.Bytes); len(w.Bytes)+len(watchedFeeds)+2 > MaxBodyBytes {
		watchedFeeds = nil
	}
	w.PutBytes(watchedFeeds)
	p.SendNow(l, Message{Kind: wire.MsgHello, Head: w.Bytes})
}

// HandleHello takes in a neighbor's identity and role, and closes l if they are invalid.
func (p *Protocol) HandleHello(l *Link, r *wire.Reader) {
	version, peer, features := r.GetByte(), wire.PeerID(r.GetUint64()), Features(r.GetUvarint())
	remoteRole, device, count := role(r.GetByte()), r.GetUint32(), uint32(r.GetUvarint())
	var isSpare, isEstablished, isFull, isMobile, hasRouter, isAskedToMove, isInvited, isVolatile bool
	r.GetFlags(&isSpare, &isEstablished, &isFull, &isMobile, &hasRouter, &isAskedToMove, &isInvited, &isVolatile)
	distance, spacing, loadReport := min(r.GetByte(), noRouterDistance), decodeSpacing(r.GetByte()), decodeLoadReport(r)
	if r.HasFailed || version != ProtocolVersion || peer != l.Peer || remoteRole > RoleRouter {
		p.CloseLink(l)
		return
	}
	shareReport, estimates, feedList, watchedFeeds := p.decodeShareReport(l, r), r.GetBytes(), r.GetBytes(), r.GetBytes()
	if len(estimates) > 0 && l.hasHello && l.Via != nil && count == 1 && l.hasFirstHello && l.State == LinkReady {
		// The other side of a relayed link started over and needs this side's hello again.
		l.remoteHelloCount, l.linkShare = 0, linkShare{Loss: l.Loss}
		p.SendHello(l)
	}
	l.hasFirstHello = l.hasFirstHello || count == 1
	if len(feedList) > 0 && l.IsUpstream() {
		l.FeedList = slices.Clone(feedList[:min(len(feedList), driver.MaxPacketBytes)])
	}
	if count > l.remoteHelloCount {
		l.hasInvitation, l.IsVolatile, l.Features = isInvited, isVolatile, features&supportedFeatures
		wasRouter := l.hasHello && l.Role == RoleRouter
		l.remoteHelloCount, l.hasHello = count, true
		l.DeclaredRole, l.Device, l.isRemoteSpare, l.isEstablished = remoteRole, device, isSpare, isEstablished
		l.updateRole()
		l.isFull, l.IsMobile, l.HasRouter, l.isAskedToMove, l.routerDistance = isFull, isMobile, hasRouter, isAskedToMove, distance
		p.mergeLoad(l, loadReport)
		p.adoptEstimate(l, spacing, loadReport)
		p.mergeShare(l, shareReport)
		if l.State == LinkReady {
			p.InvalidateTable()
			if wasRouter != (l.Role == RoleRouter) || len(p.Table.ListRouters()) == 0 {
				p.RebuildRouters()
			}
			if p.isShareSourceOf(l) {
				// The neighbor may have forgotten the share in a pause, or lost its routers.
				p.sendShareNotice(l)
			}
			if !wasRouter && l.Role == RoleRouter {
				p.introduceRouter(l)
			}
		}
	}
	if len(estimates) > 0 {
		l.helloEstimates = slices.Clone(estimates[:min(len(estimates), driver.MaxPacketBytes)])
	}
	if len(watchedFeeds) > 0 && (l.State == LinkOpen || p.Now-l.ReadyAt < l.GetRetryTimeout()) && p.Role == RoleRouter && count <= maxWatchedListCount && !p.IsBusy() {
		p.handler.HandleWatchedFeeds(l, &wire.Reader{Bytes: watchedFeeds})
	}
	p.completeLink(l)
	p.acceptInvitation(l)
}
