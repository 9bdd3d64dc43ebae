# K14: a feed that stops during a split can be fetched over 8 times (fixed for long splits)

**From** the project's earlier records.

**Cause.** A side that gets the whole share back counts only the requests that it knows. If the other side has gone with its ledger, its requests for the last version are lost.

**Three attempts,** simulated: two equal sides for 90 s, three contracts, 4 or 12 seeds each. Without a fix the version has 10 to 12 requests if one side leaves. If the split heals, the end of the pause is found after about 18 s, or after 9 minutes in the quarter of the runs in which both sides have used their 4.

| when a stopped version is charged with what the missing share allowed | a side leaves | the split heals |
| --- | --- | --- |
| Its ledger lists requests at a lower share, and has not met another side's. | 4 of 12 runs over 8: requests before a side notices the split look common to both. | unchanged |
| The share returns to a router whose component has not grown. | With 6 tabs 1 of 12 runs over 8, and with 20 or more nearly all: estimates lag by a minute, and links are replaced. | unchanged |
| The share returns, and the ledger lists no more than this side's limit. | 7 of 36 runs over 8 | 9 minutes in 21 of 36 runs, because the share returns before the ledgers merge. Also in 7 of 36 with watchers on one side only. |

None was kept. The first two fix little, and the third trades up to 4 requests after a rare event for 9 stale minutes after a common one.

**Fix** (`long_split.go`, `schedule/split.go`). Each peer remembers its last split: a share under 0.75 for 40 s, which is longer than a claim after a crash takes. Once an answer has shown a version to be overdue,
it is charged for as many requests as this side made in that time, and one more, within the other side's limit. The charge is computed for each request and never listed, so it ends when the ledger has met the other side's:
it then lists more than this side's limit, or two requests that found the version. Requests are assigned to the split by their time, which the first attempt did by their cost.

| 18 simulated runs each | before | after |
| --- | --- | --- |
| a side leaves: requests for the version | 10 to 12 | 6 to 8, and 9 once for a feed without a contract, whose ninth request was the first to show the stop |
| the split heals: end of the pause | 1 to 19 s, or 9 minutes in 5 runs in which both sides had used their 4 | unchanged |
| it heals, and only one side had watchers | 1 to 30 s | 9 minutes in 3 runs |

**Cost.** The last row. A long tracker outage after the loss of a quarter of the routers looks like such a split too.

**What remains.** A side that leaves within 40 s, or stops paying because it has no tracker, has made up to its limit. The others have the same inputs as if it had crashed at the start of the split.
Charging for that would delay by up to 10 minutes every pause that begins near a crash in a small mesh. A tab that opens after the split does not know of it either.

**Tests.** `TestRequestsOfASideThatNeverReturnsCountTowardTheirVersion`, and `TestLedgersThatMergeAfterASplitAreNotChargedForUnseenRequests` for the cost. `TestRequestsOfASideThatLeavesAfterAShortSplitCountTowardTheirVersion` is expected to fail.
