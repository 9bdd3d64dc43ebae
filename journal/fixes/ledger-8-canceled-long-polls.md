# ledger-8: a stopped long-poll feed cost one request per reload

**Found by** the ledger tester (a model): 24 requests in 150 s with no update.

**Cause.** A canceled poll has no answer, so it left the limit of 8 when the contract said that its version was replaced. Its heartbeats, which showed otherwise, never reached the ledger.

**Fix.** The ledger keeps the time of the last heartbeat. One that is later than the longest interval makes unanswered requests count for 10 minutes, as a late answer does.

**Test.** `TestCanceledLongPollsCountTowardTheirStoppedVersion`.

**Cost.** After about seven reloads of its only watcher, a stopped feed has no open poll until the first of them is 10 minutes old, and shows stale.
