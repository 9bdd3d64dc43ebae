// Package ledger decides whether the bill allows a request. A Ledger is the set of the requests that may have returned
// one feed's current version, and the balance of the earlier ones. Ledgers merge by union, and Admit is the only permission.
//
// Invariant: if every request waits for Admit on a ledger that lists the earlier ones, and the shares of all components add up to at most 1:
//   - Any 10 minutes hold at most 8 requests for one version. A request without an answer counts toward every version
//     that can have been current when it arrived. No contract shortens that, because a feed can stop at any time.
//   - Each request finds under 1.5 requests per update in the 10 minutes before it. It counts as 1/share there, time before the
//     feed's start counts as 1 request per update, and a new or quiet feed may use 8 beyond that. Later windows lack the earlier
//     credit, so requests are also spaced out while recent versions have cost over theirs: see excess.
package ledger
