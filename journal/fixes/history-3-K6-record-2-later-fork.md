# The earlier fork of a version won on the holders

Ids: history-3, K6, record-2, and the lead about forks across a partition. Found by the history and record testers (models); K6 comes from the project's earlier records (`../audit.md`).

A late result, or the other side of a partition, overwrote the saved replacement of a reorg, and `Get` returned the withdrawn content for good. In K6 a watcher showed the earlier fork for 70 ms.
Each fetcher had seen the version for the first time, so both records had revision 0 and the hash decided. K6 has that shape, two fetchers a second apart, but its run was not repeated.

Every record now has the time of its request as its revision; see `../record-order.md`, which also has the cost.

Tests: `TestLateResponseNeverReplacesLaterContent/reorgs` and `TestLaterForkWinsAfterAPartition`.

## Forks that the fetcher has not seen both of

Two limits were left by `replica-1-lagging-fork.md`. The root has what the new fetcher lacks, so it now decides (`returning_fork.go`).

- **A reorg to an earlier timestamp that no fetcher saw.** The root renumbered a fresh record only if a stored one outranked it by position. Here the stored one wins by its publish time, so `Get` returned the orphan for good.
  Once responses with a later `as_of` have returned the other fork for 20 s, the root signs it in a new epoch. Without `as_of` it never does: see `durable-1-stuck-node-after-restart.md`.
- **A withdrawn fork from a lagging replica, without times.** This needed no restart: a running fetcher and a polling tab accepted it too. Once the replacement has lasted (`durable-2-one-lagging-fork.md`), they hold back content that they have replaced
  until it has lasted for 5 s, and a fetcher then raises the epoch. For a new fetcher, a watcher that has replaced the content waits those 5 s itself, and a root that has replaced it raises the stored successor's revision and waits 20 s.

Only the root raises a revision, and only for a fetcher's publication. If every holder did, two that had seen the forks in opposite orders would raise theirs without end.
The rule first covered contents with one publish time too. On a chain with timestamps that is more often one wrong or forged response than a reorg, and the rule then kept the wrong one (`TestContentWithTheSamePublishTimeReturnsAtOnce`).
The verdict was first "lagging". After a long idle time the schedule then backed off for over a minute, so it is "held", which is repeated promptly.

Tests: `TestGetFollowsAnUnseenReorgToAnEarlierPublishTime`, `TestReplacedForkReturnsOnlyIfItLasts`, `js/test/withdrawn-content.test.ts` and a shared case.

Cost: a reorg back to content whose replacement has lasted shows after 5 s, and is lost if the next version comes sooner.

## A lagging node after a reorg to a shorter chain

A lead of the tooling tester (a model). A new epoch clears the digests, so the orphan of its first version counted as never seen, and two lagging responses showed it live and stored it.
In that version any content with an earlier publish time must now last for 5 s. Keeping the digests across versions would add up to 14 bytes to every round of every chain; the flag adds none. Test: a shared case.

## What remains

If no running peer has seen the withdrawn fork, and there are no times, its return is the same input as a reorg that happened while nobody fetched. `TestGetFollowsAnUnseenReorgWithoutTimes` passes, and
`TestLaggingForkWithoutTimesDoesNotReplaceAStoredFork`, which differs only in the expected content, is expected to fail. With publish times, the same holds for an unseen reorg to an earlier timestamp, unless `as_of` shows it for 20 s.

Without `as_of`, a node that returns the orphan for 5 s gives a running round the inputs of a reorg back to that block, which a development chain does at every revert. The round follows it, and `Get` keeps it if the next
version comes before the canonical block returns. Refusing it would make `Get` wrong after the real reorg, and leave an idle chain stale. `TestStuckNodeWithoutAsOfDoesNotReplaceARunningRoundsFork` is expected to fail.

The root keeps the replaced digests in memory, so a restart of the root or a new root counts as not having seen them. Storing them would need a new format of the holders' entries, and a way to hand them to a new root.
