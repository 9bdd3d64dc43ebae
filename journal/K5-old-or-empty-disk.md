# A peer with an old or empty disk showed a version below one that it had shown

Id: K5, from the project's earlier records. The history tester (a model) reproduced it on a side of a partition and in a rolling restart.

A first value waited for a current record for only 5 s from the subscription, which a slow join uses up. The test for "current" also trusted the record's due time, which a side without a provider keeps postponing.

The wait now has no limit while the peer has not joined or its share is under 1, and the record must then have been confirmed, or be leased, after the peer's start. With the whole share it ends after 20 s, the longest request and a delivery: no peer is fetching then.

Tests: `TestRestartedPeerOnAnOutdatedSideShowsNoEarlierVersion`, `TestOutdatedValueIsShownIfNoPeerFetches`.
Cost: a new watcher on a side that cannot fetch has no value until the split ends. A restored value over 5 s old shows after 20 s in place of 5 if the provider is down and no peer has the feed.

## A restored copy

A peer that could not reach the mesh, or whose feed nobody fetched, still showed an old copy's value. We had taken that for unavoidable, because a copy has the same bytes, and had rejected the file's change time because `chmod` trips it.
That weighed the errors wrongly: a false detection only delays a stale value, and a missed one shows a lower version.

Every transaction of `state.db` now records the file's inode and the time. At a start, another inode or a change time over 5 s later marks all values saved so far as a copy's, in the file, so that the mark outlives the run.
Such a value remains the floor, and the feed stays `loading` until it has a current record. The change time alone was the first design; it misses a backup that is renamed into place.

Tests: `TestRestoredCopyShowsNoValueUntilItHasCaughtUp` on real files, and `TestRestoredCopyShowsNoEarlierVersion`.
Cost: one more key in each transaction. After a move to another file system, `chown` or `chmod`, a feed has no offline value until it has saved a new one.

## What remains

Take one peer that stopped at version 48, and another that went on to 71 and whose file system or virtual machine was then rolled back to a snapshot at 48.
Both start offline from the same bytes and metadata, so any rule shows 48 on both or on neither, and the first is the documented offline start. The same holds for a page, which sees no metadata of IndexedDB, and for a copy that an earlier release wrote last.
`TestOldDiskOfAnOfflinePeerShowsNoEarlierVersion` is expected to fail.

## An original directory on a side that cannot fetch

The audit's `restore` check fails in `split`: a client that restarted on the 30% side showed no stored value for 107 s. Release 0.2.0 showed it after 5 s. We looked at showing it again where `state.db` is not a copy, and did not.

The detection proves only that a file is a copy. A snapshot of a volume, the usual backup of a virtual machine, keeps the inode and the change time. So a peer that crashed at 48, and one that reached 71 and was rolled back to 48,
have the same files and the same messages from their side, which is behind both. Showing 48 on the first shows it on the second, which is K5 as the history tester met it. The boot id does not separate them, because a file system can be rolled back without a reboot.
The case "old" of `TestRestartedPeerOnAnOutdatedSideShowsNoEarlierVersion` is both executions. The wait is thus the cost of the fix. The offline start has the same risk, but there the value is the only one that the peer may ever get.

The check should have the documented rule. A stored value under 5 s old shows within 2 s of the start. An older one shows within 22 s of the start or, if a split overlaps that time, of the end of the split plus the time in which the share recovers.
