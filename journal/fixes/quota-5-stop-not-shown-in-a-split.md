# quota-5: a version whose stop a long split has not shown was fetched over 8 times

**Found by** the quota tester (a model). Feeds stopped during a split of 90 s, and one side was killed. Versions had 9 requests with the default timing, and in a batch with only a longest interval. In simulation the default timing had up to 11.

**Cause.** A version is charged for the other side's requests only once an answer has shown that it has stopped ([K14](K14-stopped-feed-in-a-split.md)). Without a longest interval that took six mean intervals,
and a member that had joined during the split had a mean of over 20 s for a feed of 4 s. Both sides had made three or four requests by then.

**Fix** (`countUnseen` in `ledger/limit.go`). Without a longest interval, two unchanged answers during the split count as overdue too, because the other side polls by the same plan. Of 200 simulated runs 21 exceeded the limit before, and none of 300 after.

**Cost.** A healthy feed whose version outlasts three polls of a split, after which the other side leaves, waits for the limit's renewal. The remaining side cannot tell it from one that has stopped, and the bill wins.

**Failed attempts.** Charging a batched feed as soon as it is overdue made a pause of 18 or 25 s in such a split end about 280 s late in 21 of 24 runs.
Counting every answer of the split stopped a healthy feed in 4 of 60 runs with three short splits, because the two sides' finders were two answers. None of the 60 has one now.

**Test.** `TestVersionWithoutALongestIntervalKeepsItsLimitInALongSplit`.
