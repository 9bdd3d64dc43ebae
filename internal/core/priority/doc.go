// Package priority orders the requests of a provider's feeds by watchers per request.
//
// Fetchers count their requests in a [Usage]. Routers add these up toward the router with the lowest id, where a [Controller]
// turns the sums into [Thresholds], which travel back. Each member compares its own feed with them, and decides for itself:
//
//   - A required request waits until its feed has collected a number of watcher-seconds, so the least watched feeds slow down first. See [Pacer].
//   - A feed with enough watchers makes an optional request besides.
//
// Invariant: thresholds can only delay a required request, and an optional one also needs the consent of an [Audit], which uses no sum of the Controller.
package priority
