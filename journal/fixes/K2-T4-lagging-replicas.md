# Late marks behind lagging replicas without as_of

Ids: K2 (with its batched case K2b) and T4, from the project's earlier records. All figures are simulated.

## Batches: fixed

A lagging batch has about ten items with older versions, yet its unchanged items counted as confirmations. Two such responses in a row gave a late mark.
A response with two older items, and an eighth of all, now confirms nothing. With 2% of the responses lagging (100 tabs, 200 feeds, seeds 189 to 196), 6 of 8 runs had late marks before and none after; stale time went from 19.1 to 19.6%.
A polling tab applies the same rule to the readings of one request. Tests: `TestOlderItemsOfABatchRefuteItsUnchangedOnes`, and one in `js/test/batching.test.ts`.

## Single feeds: mostly fixed

| case | runs with a late mark, before | after | live, before | after |
| --- | --- | --- | --- | --- |
| chain, half of the answers one block behind | 62 of 200 | 0 of 200, but 13 of 1,000 | 38% | 38% |
| the same, private | 15 of 100 | 4 of 200 | 44% | 44% |
| chain, a tenth behind | 0 | 0 of 200 | 93% | 93% |
| the same, device 5 s slow | 11 of 200 | 11 of 200 | 85% | 85% |
| chain, 2% behind, device 6 s fast | 0 | 0 of 200 | 86% | 83% |
| 2 s, no publish times, a tenth lag | 4 of 300 | 2 of 300 | 97% | 97% |

In the chain's late runs the early answers had lagged, so blocks seemed to appear 5 to 11 s into their slots. Three misses then overruled a correct calendar, which half-lagging replicas give one time in eight.

- **The calendar is tested six times.** While no request has found a version within its window, the lease ends when it expects the next one, and each slot has a request at the end of that window. This alone took 23 late runs of 100 to 14.
- **It also ends leases while lag is known:** 14 to 6. An earlier attempt cost 7 points of live time with a tenth behind and was left out. We saw the same when we counted the shortest interval from the calendar (81% live); counting to the end of the next window costs nothing.
- **A miss over 1 s after the window counts as lag** for this rule, if a hit was within it: 6 to 1. Counting only misses of feeds that are later than the calendar removed the last.
- **Without publish times, a hit in a later slot than its version** leaves the located phase behind, and the next answers then counted as those of a new feed. They give no lease while lag is known. That removed two of the four runs.

Cost: a lone feed on a device that is 6 s fast needs 1.33 requests per block in its first 10 minutes in place of 1.29, and misses its test's targets of 1.3 and 85%. At 100 tabs, `mainnet` is 5.9% stale in place of 5.8%, and `plain-rpc` 2.1% in place of 1.9%.
Tests: the row with half of the answers behind in `TestChainBehindLaggingReplicasIsNeverLiveWhenOutdated`, `TestHitInALaterSlotThanItsVersionGivesNoLeaseWhileLagIsKnown`, one shared case.

A request at the earliest hit's phase, which `../leases.md` proposed, could at best lift the limit of 3 s on that hit's correction. With the limit removed the same four seeds failed, by the same amounts.

## What remains

All of it is pair 1 or 2 of `../leases.md`, with no lag known yet, so stale would be the answer for every healthy provider too:

- The first two answers of a feed without times both lag. Its first version would never be live.
- Two lagging misses fall within the window of a calendar that is 5 s slow. A healthy feed on a correct device gives the same.
- Six tests of the calendar all lag.
- The first lagging answer of a verified endpoint, or of a private or polled feed with the timing `none`. Two answers for every lease leave such feeds live for a third of the time.

`TestNoSeedOfLaggingReplicasMakesAMarkLate` sweeps the first three until a mark is late, and is expected to fail. So is `TestChainWithAStuckNodeCostsAtMostOneAndAHalfRequestsPerBlock`, which checks each run where the older test allows a mean of 1.55.
