// Package batch decides which group a batched feed belongs to, when a group's next request is due, and which feeds it names.
//
// Groups form a binary trie over the bits of the feed ids. A feed stays in the first group on its path that had a vacancy.
//
// Invariant: Table.Select names at most the declared limit of feeds, only watched ones that this peer's own declaration
// allows, and none whose ledger.Ledger has reached the limit of one version.
// Table.Merge and Table.Enroll never make a table forget a request that may have returned a listed feed's current version,
// and a feed that is listed anew inherits the count from its tree.
package batch
