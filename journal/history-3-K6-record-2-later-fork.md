# The earlier fork of a version won on the holders

Ids: history-3, K6, record-2, and the lead about forks across a partition. Found by the history and record testers (models); K6 comes from the project's earlier records (`audit.md`).

A late result, or the other side of a partition, overwrote the saved replacement of a reorg, and `Get` returned the withdrawn content for good. In K6 a watcher showed the earlier fork for 70 ms.
Each fetcher had seen the version for the first time, so both records had revision 0 and the hash decided. K6 has that shape, two fetchers a second apart, but its run was not repeated.

Every record now has the time of its request as its revision; see `record-order.md`, which also has the cost.

Tests: `TestLateResponseNeverReplacesLaterContent/reorgs` and `TestLaterForkWinsAfterAPartition`.

## Forks that the fetcher has not seen both of

Two limits were left by `replica-1-lagging-fork.md`. The root has what the new fetcher lacks, so it now decides (`returning_fork.go`).

- **A reorg to an earlier timestamp that no fetcher saw.** The root renumbered a fresh record only if a stored one outranked it by position. Here the stored one wins by its publish time, so `Get` returned the orphan for good.
  Once responses have returned the other fork for 20 s, the root signs it in a new epoch. It cannot be at once: `TestLaggingFirstResponseDoesNotReplaceAStoredFork` has the same inputs for 10 s.
- **A withdrawn fork from a lagging replica, without times.** This needed no restart: a running fetcher and a polling tab accepted it too. They now hold back content that they have replaced
  until it has lasted for 5 s, and a fetcher then raises the epoch. For a new fetcher, a watcher that has replaced the content waits those 5 s itself, and a root that has replaced it raises the stored successor's revision and waits 20 s.

Only the root raises a revision, and only for a fetcher's publication. If every holder did, two that had seen the forks in opposite orders would raise theirs without end.
The rule first covered contents with one publish time too. On a chain with timestamps that is more often one wrong or forged response than a reorg, and the rule then kept the wrong one (`TestContentWithTheSamePublishTimeReturnsAtOnce`).
The verdict was first "lagging". After a long idle time the schedule then backed off for over a minute, so it is "held", which is repeated promptly.

Tests: `TestGetFollowsAnUnseenReorgToAnEarlierPublishTime`, `TestReplacedForkReturnsOnlyIfItLasts`, `js/test/withdrawn-content.test.ts` and a shared case.

Cost: a real reorg back to replaced content shows after 5 s, and is lost if the next version comes sooner. So is the return to the right fork after one lagging answer with a fork that the fetcher had never seen. A mesh that polls sees the withdrawn fork first far more often.

## What remains

If no running peer has seen the withdrawn fork, and there are no times, its return is the same input as a reorg that happened while nobody fetched. `TestGetFollowsAnUnseenReorgWithoutTimes` passes, and
`TestLaggingForkWithoutTimesDoesNotReplaceAStoredFork`, which differs only in the expected content, is expected to fail. With times, the same holds for an unseen reorg to an earlier timestamp that lasts under 20 s.

The root keeps the replaced digests in memory, so a restart of the root or a new root counts as not having seen them. Storing them would need a new format of the holders' entries, and a way to hand them to a new root.
