// Package check computes the report of a run from what the provider and the
// tabs' public API observed. It never reads protocol state.
//
// A sequential driver passes every Event to Observer.Observe, in time order.
//
// A parallel driver gives each goroutine a Shard. It passes each tab's events
// to any Shard, with that tab's Tab. While no Shard is in use, it passes the
// events whose Kind.IsGlobal to Observer.ObserveGlobal in time order, except
// that a publish and the start of the measurement go first: before any tab
// event with a later time. All sums are integers, so the report does not depend
// on which Shard saw which tab.
package check
