# load-4: a stopped long-poll feed without heartbeats cost one request per reload

**Found by** the load tester (a model): 20 requests for one version in 200 s.

**Cause.** The fix of [ledger-8](ledger-8-canceled-long-polls.md) needed a heartbeat to show that the version had outlasted its contract. A provider that holds a poll in silence sends none.

**Fix.** A poll that has been open for a second counts as a heartbeat whenever its fetcher announces it again or resigns, because a new version would have answered it.

**Test.** `TestCanceledLongPollsWithoutHeartbeatsCountTowardTheirStoppedVersion`.

**Cost.** A provider that hangs looks the same. If seven polls are canceled or time out within 10 minutes of that, the next waits until the first is 10 minutes old. The fix of bill-1 spreads them out.
