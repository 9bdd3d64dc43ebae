# `get` failed at once on a holder

Id: sweep-3, from a sweep of random simulations by a tester (a model).

**How it showed.** Among three tabs with short visits, a call failed after 0 ms although its caller held the version. It looked like a loss, and was none.

**Cause.** Most probes were for versions whose holders had all left. Each of those waits 30 s, so they used up the limit of 256 pending calls, and the next call was refused.

**Fix.** Only calls under 10 s old count toward the limit. Ending the old ones instead would report a version as missing during a partition, where 30 s are promised. A peer can now have 768 calls, whose retries still share one budget.

**Result.** 6 of 15 seeds had a violation, and now none has. Of 100 seeds one has a late call, which was not refused and is not traced. `replication.TestOverdueCallsForLostVersionsLeaveRoomForNewCalls` fails without the fix.
