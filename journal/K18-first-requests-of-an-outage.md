# K18: the first requests of an outage are under 5 s apart (open)

**From** the project's earlier records; the history tester (a model) saw a request 0.2 s after `Retry-After: 10`, from another device.

**Cause.** A failure is its fetcher's own until a second device has it.

**Why it stays.** The first 429 is the same whether the provider limits that address or the account. Waiting 5 s after it would make every watcher stale whenever one tab is throttled,
which `TestOneTabsFailureCostsOnlyThatTab` forbids, and is the opposite of [ledger-12](ledger-12-two-throttled-devices.md). No device repeats a request within its own `Retry-After`, and the ledger counts all of them.
The retries after 0.4 to 3.6 s of an error without `Retry-After` could be slowed, at the cost of a stale mark after two lost requests. That was not tried.

**Test.** `TestFirstRequestsOfAnOutageAreFiveSecondsApart` is expected to fail.
