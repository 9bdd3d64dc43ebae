# K14: a feed that stops during a split can be fetched 9 times (open)

**From** the project's earlier records.

**Cause.** A side that gets the whole share back counts only the requests that it knows. If the other side has gone with its ledger, its requests for the last version are lost.

**Not fixed, and not attempted.** A fix would charge a version that was overdue during a split with all that the missing share allowed, as batched feeds do.
That rule is the cause of stops of up to 10 minutes there, and a mass departure looks like a split, so it would need a way to release the charge when the other side reports.

**Test.** `TestRequestsOfASideThatNeverReturnsCountTowardTheirVersion` is expected to fail.
