# pages-9: stored versions did not refute a stuck replica's batch

**Found by** the pages tester (a model), in browsers, after a reload in `direct` mode and after a rollback to it. The same script then showed it after a reload in `mesh` mode and on entering that mode.

**Symptom.** The page refused two older items, and showed the batch's other items live in 38 or 39 of 40 readings.

**Cause.** A response was compared only with versions that the same transport had accepted since it started. An item's first response was also exempt from the rule.

**Fix.** Every shown version counts, in the one component that knows both it and the response:

| shown value | response | code |
| --- | --- | --- |
| stored, or from the mesh | a poll | `BatchVersions.addShown` |
| a restored record | the mesh's | `restored_batch.go` |
| polled | the mesh's | `RefusedItems` |

A poll waits up to 2 s for the stored values of its batch, which a fast provider can outrun. An item that is merely ahead of its stored version vouches for nothing, since that may be days old.
A version from the mesh still counts after polling has followed the stuck replica in a new epoch. A private feed's stored version does not count, because it may be another user's.

**Tests.** `js/test/stuck-replica.test.ts`, `TestRestoredItemsRefuteABatchUntilAnotherItemAdvances`.

**Cost.** If two stored versions were withdrawn or forged, the batch is stale until any other item changes.

## A replica that lags but advances

Its first new version ended the rule. A stored value does not tell when it was last confirmed, so an item that has advanced past a withdrawal looks the same. Its date does bound the lag: a replica that lacks a version stored 10 s ago need only be 10 s behind.

**Fix.** An advance counts only from 2 minutes after the older item was stored. In `mesh` mode it also counts if the item has passed a version that was stored with it, or a polled one that was stored no earlier.

**Tests.** `pages-9` in `js/test/stuck-replica.test.ts`, `TestRecentlyStoredItemsRefuteAReplicaThatAdvances`.

**Cost.** If two stored versions were withdrawn or forged, the batch is stale until an item changes at least 2 minutes after they were stored.

A replica that has reached the stored versions is refuted by nothing, although it may still lag (K2).

**Why a bound remains.** Until it reaches the stored versions, a replica that is any time behind returns what a current provider does that has withdrawn them. The second must become live, so every rule shows a replica live whose lag exceeds some bound.
The test of a lag of over 2 minutes is expected to fail. `as_of` or `maxLagMs` tells them apart.

In `mesh` mode the items of a response arrive one by one, so one that precedes the older ones is live until they arrive.
