# Late marks behind lagging replicas without as_of

Ids: K2 (with its batched case K2b) and T4, from the project's earlier records. All figures are simulated.

## Batches: fixed

A lagging batch has about ten items with older versions, yet its unchanged items counted as confirmations. Two such responses in a row gave a late mark.
A response with two older items, and an eighth of all, now confirms nothing. With 2% of the responses lagging (100 tabs, 200 feeds, seeds 189 to 196), 6 of 8 runs had late marks before and none after; stale time went from 19.1 to 19.6%.
Test: `TestOlderItemsOfABatchRefuteItsUnchangedOnes`. A polling tab judges its items separately, and lacks this rule.

## Single feeds: open

| case | runs with a late mark |
| --- | --- |
| 5 s, no publish times, a tenth lag | 0 of 300 |
| 2 s, the same | 4 of 300 |
| chain, a tenth one block behind, device 5 s slow | 11 of 200 |
| chain, half behind, correct device | 62 of 200 |

docs/promises.md had said 3 of 300, which `leases.md` measured at 5 s on older code. With seeds 0 to 299, 002b095 has 0 at 5 s and 5 at 2 s. The page now gives both periods; its 4 of 300 is no regression.

- **A request at the earliest hit's phase**, which `leases.md` proposed, could at best lift the limit of 3 s on that hit's correction. With the limit removed the same four seeds failed, by the same amounts.
  In two the first two answers of the run lagged. In the others two answers in a row lagged just after the located phase was lost.
- **Ending leases by the calendar once lag is proven** took the last row from 31 to 15 of 100 runs. With a tenth behind, where no run is late, it took live time from 93 to 86% and requests from 1.27 to 1.34, and it did nothing for the slow device. We left it out.

The remaining runs that we traced are pair 2 of `leases.md`. In the chain's, every early answer was a block behind, so blocks seemed to appear 8 s into their slots: the responses of a healthy node to a device whose clock is 6 s fast.
Left to try: the rule for batches in polling tabs, and no lease from answers after a hit whose slot count and version step disagree, while lag is known.

`TestNoSeedOfLaggingReplicasMakesAMarkLate` sweeps the last three rows until a mark is late, and is expected to fail. So is `TestChainWithAStuckNodeCostsAtMostOneAndAHalfRequestsPerBlock`, which checks each run where the older test allows a mean of 1.55.
