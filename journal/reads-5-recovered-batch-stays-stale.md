# reads-5: a recovered batch is stale for up to 2 minutes although its items advance (open)

**Found by** the reads tester (a model), in a browser in `mesh` mode. It is the joint cost of the fixes of retest-3 and pages-9, which stay because they keep outdated values from showing live.

**Cause.** After a reload, two items were behind versions that had just been stored, and were then unsubscribed. An advance of the others counts only from 2 minutes after that storing.

**Why no fix exists without requesting those items.** A replica that still lags and advances gives the same responses for the remaining ones. Polling keeps the older items in the request (tabs-5), and is live at once.

**Test.** `TestRecoveredBatchIsLiveSoonAfterItsOlderItemsWereUnsubscribed` is expected to fail.
