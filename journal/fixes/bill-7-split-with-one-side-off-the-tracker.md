# bill-7: a stopped version is fetched 9 to 12 times around a split whose one side has no tracker

**Found by** the bill tester (a model). It is open.

**Symptom.** 8 peers split into 5 and 3 for 130 s, only one side reaches the tracker, and the feeds stop 20 s into the split.

**Cause**, from the timelines of real processes. The side with the tracker claims the whole share and makes 6 or 7 requests. After the split the other side gets its share back, and pays from its own ledger before the two have merged.

| side without the tracker, 24 simulated runs each | requests | cause |
| --- | --- | --- |
| the smaller | 9 in 4 runs, otherwise 8 | It pays until it notices the outage, and once more before the ledgers merge. The larger side has the same inputs as after its crash ([K14](K14-stopped-feed-in-a-split.md)). |
| the larger | 9 to 12 | Both sides pay: the larger keeps its share, and the smaller claims the whole ([K16](K16-K26-shares-without-tracker.md)). |

**Why the second cannot be closed.** The five have the same inputs as when three tabs crash and the tracker is down, and must then pay. The three have the same inputs as when five crash, and must then get the whole share back.
A version that is published after that claim shows neither side any sign of the other.

**Attempt.** With a component stopping under a share of 0.93 in place of 0.58, the shares added up to 1 in these splits. One crash near the start of a tracker outage then stopped all feeds (`TestOneCrashAtAnyTimeOfATrackerOutageLeavesFeedsLive`),
and this bug's test still failed. It was undone.

**Test.** `TestStoppedVersionKeepsItsLimitWhenASideWithoutTheTrackerReturns` is expected to fail.
