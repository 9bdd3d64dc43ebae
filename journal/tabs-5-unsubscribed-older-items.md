# tabs-5: a stuck replica's polled batch was live once its older items were unsubscribed

**Found by** the tabs tester (a model). It is pages-7 for polling.

**Cause.** Only the items of the current response counted against it.

**Fix.** An item that left while it was older counts for 2 more minutes against the items that it was polled with, unless one of them advances.

**Test.** `tabs-5` in `js/test/batching.test.ts`.

**What remains.** After that time nothing in the responses shows the lag, as for a tab that never had those items (K2). If the provider recovers meanwhile and no item changes, the batch is stale for those 2 minutes.
