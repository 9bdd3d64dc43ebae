// Package lease decides how long a version may be shown as live.
//
// Invariant: if a record's provider times bound the next version, its lease starts no later than the earliest time that they and the
// contract allow, converted by an upper bound on UTC that depends neither on the provider nor on the device's wall clock.
// Inference only shortens that lease, and an unchanged answer extends it only under a declared Contract.MaxLag.
// Without such times the lease rests on the times of requests, and holds if some of the provider's responses are current.
//
// A fetcher keeps the Evidence of a feed's responses, and sends a Claim with each record. Each watcher's Watch turns that into a lease.
package lease
