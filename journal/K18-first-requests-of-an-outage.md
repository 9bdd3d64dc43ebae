# K18: the first requests of an outage are under 5 s apart (open)

**From** the project's earlier records; the history tester (a model) saw a request 0.2 s after `Retry-After: 10`, from another device.

**Cause.** A failure is its fetcher's own until a second device has it.

**Why it stays.** The first 429 is the same whether the provider limits that address or the account. Waiting 5 s after it would make every watcher stale whenever one tab is throttled,
which `TestOneTabsFailureCostsOnlyThatTab` forbids, and is the opposite of [ledger-12](ledger-12-two-throttled-devices.md). No device repeats a request within its own `Retry-After`, and the ledger counts all of them.

**Attempts.** Making all members wait 5 s after the first 429 passed this bug's test, and failed `TestOneTabsFailureCostsOnlyThatTab`: one throttled tab made every watcher stale.
Starting a feed's backoff at 5 s in place of 0.4 s passed the core's tests of failures, but not `TestWakeAfterFailureObeysTheProviderAndAppliesOnce`. It was not kept or run on scenarios: the first two devices still go at once, and any two lost requests in a row would cost a stale mark.

**Test.** `TestFirstRequestsOfAnOutageAreFiveSecondsApart` is expected to fail.
