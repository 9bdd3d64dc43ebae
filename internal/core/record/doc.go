// Package record defines a feed's identity and its signed versions.
//
// Invariant: a Record returned by Verify has a valid signature for its feed and,
// if it has content, that content matches its hash. Compare is a total order.
package record
