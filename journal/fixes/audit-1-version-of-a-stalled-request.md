# audit-1: the version of a request that the provider held

**Found by** the audit's `version_rule` check in `split`. After a stall of 20 s, the version of an unversioned feed was the time of a request that had been sent up to 10 s before the publication which it returned.

**That is the documented rule,** and the check was wrong: it assumed that the provider answers at once. Dating by the response would let a delayed old answer replace a newer one.
The provider now records when a stalled request arrived, and the check accepts exactly that time for its content. Three new cases of `audit/check_test.go` fix the bounds.

**It could order two contents wrongly in one case.** A request that is sent during the held one, and answered first, has older content and a higher version. A running watcher knows the span of both requests, and waits for the next one.
A restored value had no span, so after a restart or a reload the older content replaced it, unless publish times or `as_of` ordered them. Reading the code showed this; no run did.

**Fix.** The request of a restored value counts as open until the value was stored. A page now passes that time to the core, as a native peer did.

**Tests.** `TestRequestThatOverlappedTheRestoredOneDoesNotReplaceIt`, and "a reload tells the core how long ago the value was stored" in `js/test/epochs.test.ts`.

**Cost.** Such a feed can show its stored value for one more request. In a page whose stored value is over 5 s old, an outdated record of the mesh now waits for the next one, as it did where the value's own times showed that age.
