# wake-2: an item that was stored from a lagging replica made its batch live

**Found by** the wake tester (a model), in a browser in `mesh` mode. A regression from the fix of reads-5.

**Symptom.** After a reload behind a replica that was 90 s behind, an item that was new to the tab was stale. After a remount or a second reload it was live, and 90 s old.

**Cause.** An item that passed its own stored version ended the refutation by all items that were stored earlier. That version could be from the lagging replica itself.

**Fix.** It ends only the refutation by items that were stored within a second of it, and so from the same response.

**Test.** `TestItemStoredFromALaggingReplicaDoesNotEndTheRefutation`.

**Cost.** reads-5 returns if the advancing items were stored at another time than the unsubscribed ones: a recovered batch is then stale for up to 2 minutes.

`TestRecoveredBatchIsLiveSoonAlthoughItsAdvancingItemWasStoredLater` is expected to fail.
