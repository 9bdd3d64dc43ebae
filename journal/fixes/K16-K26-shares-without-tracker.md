# K16, K26, T6: shares when a side has no tracker

**Found in** the project's earlier records. **K16 and T6 are partly fixed. K26 is open, because the cost limits win.** All figures are simulated.

K16: a side that alone lost the tracker kept its share while the other claimed the whole, which cost 2.2 per update. K26: when most tabs leave during a tracker outage, the rest stop until it ends.

## Why both cannot be closed

A group that has lost its other neighbors and the tracker has the same inputs in two cases: the others have left and the tracker is down, or they run behind a partition and still reach it.
K26 asks the group to pay in the first case. In the second the others see only a loss, as if the group had crashed, and must claim its share, or every departure would lower the share for good. K16 then asks the group not to pay.
Even where all knew of the outage, twelve groups of a twelfth each have the inputs of the last twelfth of a mesh, and 8 requests per version cannot pay for them all.

Orderly departures cost less, but are not exempt: a router with few links counts a closed one as lost, because it may be a small group's last link to a larger mesh that goes on paying.
When 22 of 24 tabs closed a second apart during an outage, the other two kept a share of 0.22 to 0.51, and stayed live in 19 of 20 seeds.

## The fix of K16

Routers gossip a sequence number, which a router that fails to reach the tracker makes odd, and one that is connected makes even (`share/outage.go`). Once it has been odd for 5 s, a component
that lacks a majority stops paying. That is before the other side's claim ends, also when the connections only time out. The level is kept, so links that answer again restore it.

| option | verdict |
| --- | --- |
| stop after every loss without a tracker | One crash among twelve tabs would stop all feeds for the rest of any outage. Not built. |
| stop under three quarters | Leaves K16 whenever the larger side loses the tracker. Not built. |
| stop under 0.93, unless the outage was established above it | Closes K16 for a larger side, but one crash near the start of an outage stopped meshes of 2 to 12 tabs. Built and undone ([bill-7](bill-7-split-with-one-side-off-the-tracker.md)). |
| each router acts on its own failures | Most routers of a large mesh never dial the tracker, and one blocked device would stop its leaves. Not built. |
| gossip the time of the last contact | Every delayed message would move that time forward. Not built. |
| stop, unless the outage was established while the share was whole | Every router that is lost later had no tracker either. Built first, but one crash could still stop all feeds ([bill-3](bill-3-crash-during-a-tracker-outage.md)). |
| stop under 0.58, unless the outage was established above it | Chosen. It leaves K16 where the larger side loses the tracker. |

**Cost.** If two or more routers, about 40% or more of all, are lost from about 20 s before an outage until 9 s after it is noticed, all feeds stop until the tracker or those routers return.
Messages with a share are 2 bytes longer, and each change of the number costs every router up to five exchanges.

**What remains.** A tracker that returns to one side only, a minority that alone keeps it, and a newcomer that reaches a tracker which the whole mesh cannot. The mesh has the same inputs as in a plain outage,
so only stopping in every outage would close these. When a stopped side gets the tracker back beside one that has claimed, it pays for 6 s until one of them yields, and for good if its share is under a quarter.

## The sampling error

Each side estimates its size from its links, and the errors of all sides have the same sign if few links cross the split. Three sides of 12 tabs added up to 1.22, and a second split along the same line to 1.31.

| option | highest sum of 20 seeds, 20 s after a split into three of 12, 18 and 30 tabs |
| --- | --- |
| before | 1.22, not measured, 1.12 |
| round each estimate down by 2.5 standard errors | 1.21, 1.16, 0.91. A small mesh underestimates its routers, and takes its links for all pairs. The median of 30 tabs fell from 0.95 to 0.75. Removed. |
| divide by the sum that the tracker shows for 9 s (`share/total.go`) | 1.01 each, which is the rounding on the wire. The medians stay. Chosen. |

With that, two partial shares of 0.48 and 0.83 were corrected and also made one side yield, which left it 0.35. Only a whole share now makes a side yield for the sum, and they become 0.37 and 0.63.
The sum can still be over 1 in the first 20 s of a split (1.03 for five sides of 30 tabs at that time), and throughout one that begins during an outage.

**Tests.** `TestSideWithoutTheTrackerAndSideWithItShareOneBudget` and `TestSharesOfSmallSidesAddUpToAtMostOne` fail without their fixes. `TestCrashesDuringATrackerOutageLeaveFeedsLive` and
`TestSideKeepsItsShareWhileOneOfItsRoutersReachesTheTracker` bound the cost. Expected to fail: `TestTrackerThatReturnsToOneSideLeavesOneBudget`, `TestSurvivorsOfMostTabsStayLiveWithoutATracker`.
