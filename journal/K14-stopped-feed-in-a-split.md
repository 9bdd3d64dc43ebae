# K14: a feed that stops during a split can be fetched over 8 times (open)

**From** the project's earlier records.

**Cause.** A side that gets the whole share back counts only the requests that it knows. If the other side has gone with its ledger, its requests for the last version are lost.

**Three attempts,** simulated: two equal sides for 90 s, three contracts, 4 or 12 seeds each. Without a fix the version has 10 to 12 requests if one side leaves. If the split heals, the end of the pause is found after about 18 s, or after 9 minutes in the quarter of the runs in which both sides have used their 4.

| when a stopped version is charged with what the missing share allowed | a side leaves | the split heals |
| --- | --- | --- |
| Its ledger lists requests at a lower share, and has not met another side's. | 4 of 12 runs over 8: requests before a side notices the split look common to both. | unchanged |
| The share returns to a router whose component has not grown. | With 6 tabs 1 of 12 runs over 8, and with 20 or more nearly all: estimates lag by a minute, and links are replaced. | unchanged |
| The share returns, and the ledger lists no more than this side's limit. | 7 of 36 runs over 8 | 9 minutes in 21 of 36 runs, because the share returns before the ledgers merge. Also in 7 of 36 with watchers on one side only. |

None was kept. The first two fix little, and the third trades up to 4 requests after a rare event for 9 stale minutes after a common one.

**What to try next.** The share's gossip could say whether a claim has followed a merge or a departure. Only the second would be charged, and batched feeds could release their charge after the first.

**Test.** `TestRequestsOfASideThatNeverReturnsCountTowardTheirVersion` is expected to fail.
