# history-12: a feed with reorgs whose content rests stalled after restarts

**Found by** the history tester (a model): after six restarts of its watcher, 10 of 10 batched feeds had no request for 116 s.

**Cause.** With `hasReorgs`, the key of a stored count was the content's hash alone, so each later block with that content took over the count.

**Fix.** The key includes the version.

**Test.** `TestVersionKeyWithReorgsDependsOnVersionAndContent`. The original script passes, with no stall in 20 feeds. Restarts in the core's test network did not show the stall.

**Cost.** A count that an earlier release stored for such a feed in the 10 minutes before the upgrade is taken for another version's.
