// Package election decides, at each peer and with no coordinator, when that peer may request a feed.
//
// A few watchers form the feed's Shortlist. Each sorts the members by their
// tickets, H(peer id, feed, version, last content hash), and waits one step for
// every member ahead of it that has not announced a request.
//
// Invariant: a member's attempt starts no earlier than the due time plus one step
// for each waiting member ahead of it. Only a member's own message or the passing
// of its own time takes it out of the way, so no third peer can move another's attempt forward.
package election
