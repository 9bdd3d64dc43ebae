// Package schedule proposes when a feed's next request is made. A Plan travels with the round.
//
// Invariant: a Plan only reads the feed's ledger, which decides whether the request is allowed. No change here can raise the bill beyond its limits.
package schedule
