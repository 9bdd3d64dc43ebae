// Package network keeps a peer connected: its links, routing table and role, joining and
// signaling, gossip, and the share of the budget that its component may spend.
//
// Invariant: the direct links stay within Config.MaxLinkCount, and at most one link leads to each
// peer. The package keeps no state per feed.
package network
