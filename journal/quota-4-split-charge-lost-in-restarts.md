# quota-4: restarts after a long split lost the charge for the other side's requests (open)

**Found by** the quota tester (a model). Feeds stopped during a split of 90 s, one side was killed, and the other three peers restarted one at a time. Each unbatched version had 12 requests in 10 minutes.

**Cause.** The last split, from which [K14](K14-stopped-feed-in-a-split.md)'s charge is computed, was only in memory.

**Attempt** (`storeLastSplit`, `restoreLastSplit`). A peer writes it to storage every 10 s while it lasts, and at its end. The entry has the key of a ledger and expires like one, after 11 minutes. Its checksum differs, so earlier releases delete it as a damaged ledger.

**Why it was not kept.** With the attempts for quota-2 and quota-4 together, `outage` at 300 tabs fails: a blind feed's version has 9 requests, 5 answers and 4 failures. `chargeFailures` always leaves two requests after an outage, and neither attempt changes it, so they only expose [that bug](K15-answers-before-a-short-outage.md). Without them the scenario passes with its own seed, but not with seeds 2 and 3.

**Test.** `TestChargeForASideThatHasLeftOutlastsRestarts` is expected to fail.

**What it left.** In the tester's case, feeds with a period or a hint had 8 requests, and those with the default timing 9 ([quota-5](quota-5-stop-not-shown-in-a-split.md)). Batched feeds with only a longest interval had 12 in one run, and 8 or 9 in one without it.
They do not use this charge, and the cause was not traced. In 30 simulated runs they had at most 9, so the test of quota-5 is the only one for them.

**Its cost.** Those writes. A restart no longer ends the wait of a charged feed, which can be 10 minutes. A peer without the directory still knows nothing of the split.
