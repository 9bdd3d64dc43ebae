# upgrade-1 to upgrade-4: a recognized copy of a state directory still went backward

**Found by** the upgrade tester (a model), on real processes. **upgrade-4 is partly fixed, and the others are fixed.**

| id | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| upgrade-1 | A withdrawn value showed after 20 s, beside a live mesh. | The wait had no limit only while the mesh's record was outdated. A current one without publish times cannot overrule the copy until it advances. | The wait of a copy never ends by time. | `TestCopyDoesNotShowAWithdrawnValueWhileTheFeedRests` |
| upgrade-2 | The copy's value showed if the mesh's failed `Validate`. | The node offered the stored value as the last valid one, without the core's wait. | A copy's value is no such fallback. | `TestRestoredCopyIsNoFallbackForAnInvalidValue` |
| upgrade-3 | A response that was 12 s behind became the first value. | Only the due time decided whether a record was current. | For a copy its lease must also begin after the peer's start. | `TestCopyDoesNotShowTheResponseOfALaggingReplica` |
| upgrade-4 | Epoch 0 followed epoch 1, for good. | The displayed epoch is a count in `state.db`. | A copy adds the epochs that the mesh has begun since its record. | `TestCopyCountsTheEpochsThatItHasMissed` |

**Cost.** After a restore, a feed that has stopped or lags stays `loading` until a response is known to be from after the start; disks-1 has since limited that. A lag that no response reveals is not covered.

## What remains of upgrade-4

On Linux without a reboot, a copy continues from the epoch of the last run, by the fix of [disks-11](disks-11-epoch-of-a-private-feed-after-a-restore.md). Otherwise it has only the mesh's count.
The mesh counts no epochs for a signed feed, counts more than the withdrawals of one with reorgs, and starts at zero when all its peers lose their storage. An empty directory starts at epoch 0 too.
In the first and the last case a copy gets the same inputs whether or not the provider withdrew versions after the backup. It can only raise its epoch after every restore, to the time for example, or after none.
The first breaks the promise that the epoch rises only when the provider contradicts a version, also after a `chown`, and the audit's `epoch` check. We kept the second.
For a feed with reorgs, adding the mesh's count would break the same promise: a record does not say whether its epoch began with a withdrawal.
`TestCopyOfASignedFeedCountsTheEpochsThatItHasMissed` is expected to fail.
