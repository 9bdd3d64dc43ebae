# quota-4: restarts after a long split lost the charge for the other side's requests (fixed for unbatched feeds)

**Found by** the quota tester (a model). Feeds stopped during a split of 90 s, one side was killed, and the other three peers restarted one at a time. Each unbatched version had 12 requests in 10 minutes.

**Cause.** The last split, from which [K14](K14-stopped-feed-in-a-split.md)'s charge is computed, was only in memory.

**Fix** (`storeLastSplit`, `restoreLastSplit`). A peer writes it to storage every 10 s while it lasts, and at its end. The entry has the key of a ledger and expires like one, after 11 minutes. Its checksum differs, so earlier releases delete it as a damaged ledger.

**Test.** `TestChargeForASideThatHasLeftOutlastsRestarts`.

**What remains.** In the tester's case, feeds with a period or a hint now have 8 requests, and those with the default timing 9 ([quota-5](quota-5-stop-not-shown-in-a-split.md)). Batched feeds with only a longest interval had 12 in one run, and 8 or 9 in one without the fix.
They do not use this charge, and the cause was not traced. In 30 simulated runs they had at most 9, so the test of quota-5 is the only one for them.

**Cost.** Those writes. A restart no longer ends the wait of a charged feed, which can be 10 minutes. A peer without the directory still knows nothing of the split.
