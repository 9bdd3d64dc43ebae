# retest-3: in `mesh` mode a stuck replica's batch was live once its older items were unsubscribed

**Found by** the tester of the disk fixes (a model). It is tabs-5 after a reload in `mesh` mode, or on entering it. The fixer (a model) found the same in a native peer's private batch.

**Cause.** `isBehindRestored` and `RefusedItems.remove` forgot an item at once, and a private item leaves its group at once. Polling kept it for 2 minutes.

**Fix.** Both keep an item that was behind for 2 minutes after its subscription. That ends sooner if a sibling advances, or if a new subscription of the item is confirmed.

**Tests.** `retest-3` in `js/test/stuck-replica.test.ts`, and `internal/core/unsubscribed_items_test.go`.

**Cost.** If the provider recovers meanwhile and no item changes, the batch is stale for those 2 minutes. So is a native peer's private batch for the next user.

**What remains.** After that time the batch is live again; see tabs-5.
