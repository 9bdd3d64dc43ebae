# durable-1: after a restart, a stuck node's orphan replaced the saved block

**Found by** the durability tester (a model), on real processes. The fix of history-3 caused it.

**Symptom.** All peers restarted while the provider's node was stuck on an orphan for 30 s. `Get` then returned the orphan for good, although its publish time and its `as_of` were earlier.

**Cause.** The root took any fork that lasted for 20 s for an unseen reorg to an earlier timestamp. A stuck node lasts for any time.

**Fix.** The root overrules the stored times only for an `as_of` after both of them. Without `as_of` the earlier fix is undone. The two cases have the same inputs then, and a head that stands for 20 s is more often
a stuck node than a reorg to an earlier timestamp that no fetcher saw. A declared `maxLagMs` is no proof either, because a stuck node breaks it. A polling tab has no such rule.

**Tests.** `TestStuckNodeDoesNotReplaceAStoredFork`, and `TestGetFollowsAnUnseenReorgToAnEarlierPublishTime`, which now has `as_of`. Its former case, `TestGetFollowsAnUnseenReorgToAnEarlierPublishTimeWithoutAsOf`, is expected to fail again.
