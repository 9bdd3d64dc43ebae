# tabs-5: a stuck replica's polled batch was live once its older items were unsubscribed

**Found by** the tabs tester (a model). It is pages-7 for polling.

**Cause.** Only the items of the current response counted against it.

**Fix.** An item that left while it was older counts for 2 more minutes against the items that it was polled with, unless one of them advances.

**Test.** `tabs-5` in `js/test/batching.test.ts`.

**The lasting case.** After those 2 minutes the batch was live again. Without the older items, a stuck replica and a provider that has recovered and rests give the same responses, so no time limit is right for both.
A polled public item now stays in the request while it refutes a sibling that has a listener, as if it had not been unsubscribed. Tests: `tabs-5` in `js/test/stuck-replica.test.ts`.
Cost: those items count toward `batch.limit` until the provider has caught up or another item advances.

**What remains.** The limit of about 2 minutes holds where the items are not requested again:

- A private item. Its test is expected to fail. Without a request for it, a stuck replica and a recovered provider at rest give the same responses, so a longer limit only keeps the second stale for longer.
  A request is no option either: the library cannot see a change of a cookie, so it would ask for one user's item in the next user's session.
- A batch that had no listener for a second. It is then like one of a tab that never had those items (K2).
- `mesh` mode and native peers. Keeping the items subscribed there was not tried: only the fetcher's group knows that an item is older, unless it is behind a stored value, so it takes a change of the protocol.
  `TestStuckReplicaIsNotLiveLongAfterItsOlderItemsWereUnsubscribed` is expected to fail.

There, if the provider recovers meanwhile and no item changes, the batch is stale for those 2 minutes.
