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

## An intact directory

The audit's `restore` check then failed in three scenarios: clients with their own, intact directories showed no stored value for 7 to 107 s. A snapshot of a volume keeps the inode and the change time,
so nothing in the directory separates a peer that crashed at version 48 from one that reached 71 and was rolled back, and both had to wait.

The evidence has to be outside the disk. After each commit, and before the value shows, the peer writes the inode and the transaction's number to a file in `/dev/shm` that is named after the database's path (`commit_marker.go`).

| at the next start | verdict |
| --- | --- |
| the database has that transaction, or one more | intact: its values show at once |
| it has an earlier one, or another inode | a copy. This also covers a snapshot and a directory that was moved back, which used to show an old value offline |
| no marker, or more transactions | unknown: an old value waits for the mesh, as before |

Only values that were saved under the marker are intact, so one run on a rolled-back disk does not clear the others.

Rejected: showing every value that is not from a detected copy after 5 s, which is K5 again for snapshots; the boot id, because a file system can be rolled back without a reboot; the mount's unique id, which needs Linux 6.8 and misses `zfs rollback`.

Tests: `TestCommitMarkerSeparatesIntactFromRolledBackValues`, `TestIntactValueIsShownWithinFourSecondsOnASideThatCannotFetch`. The audit's check is unchanged.
Cost: one write to memory per transaction, and a file outside the state directory. Two containers that share `/dev/shm` and use one path for different directories take each other's marker for a rollback, which delays their stored values.

## The original script

It waits 60 s for a value on a peer with an empty disk, on a side that cannot reach the provider, and now ends with a timeout. That is right: every record on that side is below what the peer has shown.
A variant that ends the partition after those 60 s passes: version 1049 after 1018. With its own directory the peer shows its last version after 0.1 s.

## What remains

Take one peer that stopped at version 48, and another that went on to 71 and whose virtual machine was then rolled back to a snapshot at 48. After a reboot both have the same bytes and metadata, and no marker.
Any rule shows 48 on both or on neither. Offline it shows, which is the documented offline start, and in a mesh both wait. The same holds in a new container, outside Linux, and for a page, which sees no metadata of IndexedDB.
`TestOldDiskOfAnOfflinePeerShowsNoEarlierVersion` is expected to fail.
