# retest-3: in `mesh` mode a stuck replica's batch is live once its older items are unsubscribed (open)

**Found by** the tester of the disk fixes (a model). It is tabs-5 after a reload in `mesh` mode, or on entering it.

**Cause.** `isBehindRestored` and `RefusedItems.remove` forget an item at once. Polling keeps it for 2 minutes.

**Not tried.** `retest-3` in `js/test/stuck-replica.test.ts` is expected to fail.
