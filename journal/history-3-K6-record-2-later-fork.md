# The earlier fork of a version won on the holders

Ids: history-3, K6, record-2, and the lead about forks across a partition. Found by the history and record testers (models); K6 comes from the project's earlier records (`audit.md`).

A late result, or the other side of a partition, overwrote the saved replacement of a reorg, and `Get` returned the withdrawn content for good. In K6 a watcher showed the earlier fork for 70 ms.
Each fetcher had seen the version for the first time, so both records had revision 0 and the hash decided. K6 has that shape, two fetchers a second apart, but its run was not repeated.

Every record now has the time of its request as its revision; see `record-order.md`, which also has the cost.

Tests: `TestLateResponseNeverReplacesLaterContent/reorgs` and `TestLaterForkWinsAfterAPartition`.

Expected to fail, for the two limits in `replica-1-lagging-fork.md`: `TestLaggingForkWithoutTimesDoesNotReplaceAStoredFork` and `TestGetFollowsAnUnseenReorgToAnEarlierPublishTime`.
