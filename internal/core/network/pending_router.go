package network

import "slices"

// IsLinkingCloser reports whether a link for the routing table is being set up with a peer whose distance to key is under distance.
func (p *Protocol) IsLinkingCloser(key, distance uint64) bool {
	return p.Links.setupCount > 0 && slices.ContainsFunc(p.Links.All, func(l *Link) bool {
		return l.Setup != nil && l.Peer != 0 && !l.IsForSlot && !l.Setup.isAttachment && uint64(l.Peer)^key < distance
	})
}
