# K18: the first requests of an outage are under 5 s apart (fixed from the second on)

**From** the project's earlier records; the history tester (a model) saw a request 0.2 s after `Retry-After: 10`, from another device.

**Cause.** A failure is its fetcher's own until a second device has it.

**Why it stays.** The first 429 is the same whether the provider limits that address or the account. Waiting 5 s after it would make every watcher stale whenever one tab is throttled,
which `TestOneTabsFailureCostsOnlyThatTab` forbids, and is the opposite of [ledger-12](ledger-12-two-throttled-devices.md). No device repeats a request within its own `Retry-After`, and the ledger counts all of them.

**Attempts.** Making all members wait 5 s after the first 429 passed this bug's test, and failed `TestOneTabsFailureCostsOnlyThatTab`: one throttled tab made every watcher stale.
Starting a feed's backoff at 5 s in place of 0.4 s passed the core's tests of failures, but not `TestWakeAfterFailureObeysTheProviderAndAppliesOnce`. It was not kept or run on scenarios: the first two devices still go at once, and any two lost requests in a row would cost a stale mark.

**Fix.** The second attempt, applied in `planAfterFailure`: once a failure is the feed's, the next request is due no sooner than 5 s later, unless a `Retry-After` says otherwise. A wake still ends the wait, and a batch's bad item keeps the short backoff.
At first that made a batched oracle late after a key rotation, because three tabs without the new signers had failed. Such failures are now exempt.
The audit's `churn`, seed 521, passes `retry_after` and `outage_backoff`. On real peers the gaps under `Retry-After: 10` are 0.2, 10.9, 10.8 and 10.7 s.

**Cost.** Two failed requests in a row, from two devices, make a feed stale for a moment.

**Why the first gap cannot be closed.** A request follows its version's publication. If it is the only one that fails, the next must come in under 5 s, or every watcher is stale. Until that next request, no peer can tell this from an outage.

**Tests.** `TestRequestsAreFiveSecondsApartOnceAFailureIsTheFeeds`. `TestFirstRequestsOfAnOutageAreFiveSecondsApart` is expected to fail for the first gap.
