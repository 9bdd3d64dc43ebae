// Package election decides, at each peer and with no coordinator, when that peer may request a feed.
//
// A few watchers form the feed's Shortlist. Each sorts the members by their
// tickets, H(peer id, feed, version, last content hash), and waits one step for
// every member ahead of it that has not announced a request.
//
// Invariant: a member's attempt starts no earlier than the due time plus one step
// for each waiting member ahead of it. Only a member's own message, or its silence at the time of
// its attempt or its readiness report, takes it out of the way within a round. No third peer's message moves another's attempt forward
// in that round. Between two rounds, a member is also dropped if the fetcher omits it and a link to it has failed, at this peer or at the root.
package election
