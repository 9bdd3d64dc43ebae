// Package lease computes how long a version may be shown as live.
//
// Invariant: Evidence.LeaseAt is a lower bound on the time at which a newer version
// can exist, if the provider keeps its contract and some of its responses are current.
// An old response only shortens leases: it can show that the provider's clock has
// passed a time, but never that it has not. A provider that has been seen to break
// its contract or to lag gets shorter leases from then on, and so does one whose
// replicas no run of answers has verified yet.
package lease
