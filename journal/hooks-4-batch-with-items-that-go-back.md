# hooks-4: two items that went back kept a quiet polled batch stale

**Found by** the hooks tester (a model). It is the remainder of lag-1, for a batch in which no item advances afterwards.

**Cause.** Older items count as a lagging replica's until another item passes its known version.

**Fix.** An item at its known version is evidence too: the response is behind none that had the item's previous version. Older items whose known versions had arrived by then have gone back.

**Test.** `hooks-4` in `js/test/batching.test.ts`.

**Still open.** If the updates that were taken back were the batch's latest, or arrived with the latest, a replica that is stuck just before them gives the same responses, while the other items may have changed.
The tester's script is this case. A time limit would show those items as live, as before the fix of K2, which is worse. The batch is stale until any item has a new version.
