# cost-1: refused responses of a batched feed without a record counted toward no version

**Partly open.** Found by the core's second tester (a model), against the fix of [open-53](open-53-refused-responses.md).

**How it showed.** One resting feed of a signed batch had an invalid signature from its first request, or since a restart or a sleep of its watchers. Its version had 16 to 44 requests.

**Cause.** The failure of an item without a record is exempt, because the provider may never have served it, and the fix for refused responses required a record to compare with.

**Fix.** Such a response counts toward the version that it names, with or without a record.

**Test.** `TestItemThatHasNeverBeenValidKeepsTheLimitOfItsVersion`: 27 requests before.

**What remains.** The count starts again when all watchers restart or sleep: the tester's run still has 10 requests after one restart, and 21 after three. A batched feed's stored ledger follows the requests of its tree's record,
and a refused version has none. `TestRefusedVersionOfAnItemKeepsItsLimitAcrossRestarts` is expected to fail.
