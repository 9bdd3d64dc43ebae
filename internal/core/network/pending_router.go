package network

import "slices"

// MayMissCloserRouter reports whether a router whose distance to key is under distance may run without a working link to this peer:
// its link is being set up or has fallen silent, or it could not be dialed.
func (p *Protocol) MayMissCloserRouter(key, distance uint64) bool {
	return slices.ContainsFunc(p.Links.All, func(l *Link) bool {
		if l.Peer == 0 || uint64(l.Peer)^key >= distance {
			return false
		}
		if l.Setup != nil {
			return !l.IsForSlot && !l.Setup.isAttachment
		}
		return l.DeclaredRole == RoleRouter && (!l.IsUsable() || l.IsSilent())
	}) || slices.ContainsFunc(p.Table.unreachable, func(u UnreachablePeer) bool { return p.Now < u.until && uint64(u.peer)^key < distance })
}
