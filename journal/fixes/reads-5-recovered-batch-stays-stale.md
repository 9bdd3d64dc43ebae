# reads-5: a recovered batch was stale for up to 2 minutes although its items advanced

**Found by** the reads tester (a model), in a browser in `mesh` mode. A regression from the fixes of retest-3 and pages-9.

**Cause.** After a reload, two items were behind versions that had just been stored, and were then unsubscribed. An advance of the others counted only from 2 minutes after that storing.

**Fix.** It counts at once if the item has passed its own stored version, and that was stored within a second of the older item's (wake-2). No replica that lacks the second can be past the first. The page had this rule for polled values.

**Test.** `TestRecoveredBatchIsLiveSoonAfterItsOlderItemsWereUnsubscribed`. `TestRecentlyStoredItemsRefuteAReplicaThatAdvances` had let such an item advance, which no lagging replica does. Its advancing item now has no stored version.
