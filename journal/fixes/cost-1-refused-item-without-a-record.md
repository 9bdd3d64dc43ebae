# cost-1: refused responses of a batched feed without a record counted toward no version

**Found by** the core's second tester (a model), against the fix of [open-53](open-53-refused-responses.md).

**How it showed.** One resting feed of a signed batch had an invalid signature from its first request, or since a restart or a sleep of its watchers. Its version had 16 to 44 requests.

**Cause.** The failure of an item without a record is exempt, because the provider may never have served it, and the fix for refused responses required a record to compare with.

**Fix.** Such a response counts toward the version that it names, with or without a record.

**Test.** `TestItemThatHasNeverBeenValidKeepsTheLimitOfItsVersion`: 27 requests before.
