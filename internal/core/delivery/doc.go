// Package delivery keeps a tree of the watchers of each feed, and forwards updates along it.
//
// Invariant: only a verified record that is newer, or confirmed later, is forwarded as an update, before any other work on it.
package delivery
