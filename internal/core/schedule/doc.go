// Package schedule decides when a feed's next request is made. A Plan proposes a
// time, and a Ledger decides whether the bill allows it. Both travel with the round.
//
// Invariant: while every request waits for Ledger.GetNextRequestTime, any 10 minutes hold at
// most floor(8 x share) requests that returned one version, and each request finds under 1.5
// requests per update in the 10 minutes before it. A request counts as 1/share there, time before
// the feed's start counts as 1 request per update, and a new or quiet feed may use 8 beyond that.
// Later windows lack the earlier credit, so requests are also spaced out while recent versions have cost over theirs: see excess.
package schedule
