# hooks-4: two items that went back kept a quiet polled batch stale

**Found by** the hooks tester (a model). It is the remainder of lag-1, for a batch in which no item advances afterwards.

**Cause.** Older items count as a lagging replica's until another item passes its known version.

**Fix.** An item at its known version is evidence too: the response is behind none that had the item's previous version. Older items whose known versions had arrived by then have gone back.

**Test.** `hooks-4` in `js/test/batching.test.ts`.

**Still open.** If the updates that were taken back were the batch's latest, or arrived with the latest, a replica that is stuck just before them gives the same responses, while the other items may have changed.
The tester's script is this case. A time limit would show those items as live, as before the fix of K2, which is worse. The batch is stale until any item has a new version.

**Why no fix exists.** Let items 2 to 7 change, and items 0 and 1 a moment later, between two polls. A replica that sticks between those changes returns for ever what a provider does that has taken back the second. In the first case items 2 to 7 can change again unseen, so neither may show live. `as_of` or `maxLagMs` tells them apart.
