// Package driver has the types that a driver and the protocols of a peer exchange, and the
// environment that those protocols share.
//
// Invariant: a peer has one generator, and its time never decreases.
package driver
