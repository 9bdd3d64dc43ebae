// Package lease decides how long a version may be shown as live.
//
// Invariant: if a record's provider times bound the next version, its lease starts no later than the earliest time that they and the
// contract allow, converted by an upper bound on UTC that depends neither on the provider nor on the device's wall clock.
// Inference only shortens that lease, and an unchanged answer extends it only under a declared Contract.MaxLag.
// Without such times the lease rests on the times of requests, and holds if some of the provider's responses are current.
//
// A fetcher keeps the Evidence of a feed's responses, and sends a Claim with each record. Each watcher's Watch turns that into a lease.
//
// docs/protocol.md has the main rules. The rest of this comment lists the evidence that shortens a lease, by the file that applies it.
//
// # With provider times
//
//   - timed_lease.go: a provider time or a Date header that is ahead of the reference clock converts the times in its place. One that is over
//     maxClockLead ahead gives no lease until ProviderClock has forgotten it.
//   - evidence.go: a version that was published earlier than the contract allows shortens the leases by that much, for earlinessMemory.
//   - lateness.go: the lease of a version that is later than the declared jitter counts from the next usual slot, unless the slots have moved.
//   - credible_times.go: a publish time that is over maxPublishLead after AsOf does not count, nor does its hint, for that version and the next. A
//     hint beyond the longest interval does not count. Without a declared one, a hint far beyond the recent ones only times requests until the
//     provider has kept one that long. A response whose AsOf or signed publish time has jumped ahead is ignored for a bounded time.
//
// # Without usable times
//
// Finalized blocks belong here, because their timestamps are old on purpose.
//   - request_lease.go: an unchanged answer extends a lease only while no newer version must exist, by the version's first arrival, by Date or by
//     UTC. Where only Cache-Control bounds the age of a response, a publish time gives the lease of a timed record if that is longer.
//   - replicas.go: an older version shows a lagging replica, and so does an unchanged answer that the next publish time refutes. Each peer counts an
//     endpoint's answers without such a sign, and takes a neighbor's count if that is higher.
//   - lag.go, phase.go: with a period, a miss counts only until hitMargin before the earliest time in the period at which a request has found its
//     version. That correction is bounded, so a feed whose phase has really moved stays live. A public feed also needs a located phase.
//   - publish_lag.go: a version that an earlier response lacked although it existed shows how far the responses are behind. That shortens its own
//     lease and, from the second time, all leases. So does a run of older responses that lasts for FreshnessBound.
//   - stored_version.go: responses below a stored value end the lease of that version for storedLagMemory.
//   - activity.go: the leases of a sampled feed whose versions are replaced continuously start no later in a version's life than those lasted.
//   - held_reply.go: after a missing heartbeat, or beyond the longest interval, a reply to a long poll proves no more than the one before. Without
//     times or a recent heartbeat, a new version is as old as its request. One that was not held may be the first of a backlog.
//   - date_clock.go: a response whose Date is behind the feed's highest is dated by it, and so is every response once a Date has been repeated, until
//     uncachedCount in a row are current. A Date that stays the same while new versions appear is no evidence. The bound never falls once it has
//     agreed with UTC.
//
// # Behind a signing proxy
//
// The same rules apply to the provider's response, which the proxy passes on. proxied.go limits the claim by the time that the proxy has signed.
//
// # Streams
//
// A message is a response whose time of generation stream.go gives: its own date, or that of the last heartbeat less the lag of the data.
// message_lease.go replaces the rules that infer a phase or a lag from requests. All other rules apply to both.
//
// A fetcher without a reference clock takes its wall clock for UTC in these rules, which can only shorten a lease. Only the reference clock can show
// that a known or stored time is in the future.
package lease
