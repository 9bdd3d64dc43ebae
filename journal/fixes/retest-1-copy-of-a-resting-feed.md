# retest-1: after a restore, two kinds of healthy feed have no value (open)

**Found by** the tester of the disk fixes (a model). It is what remains of disks-1, a regression from the fix of upgrade-3.

**Symptom.** No value in 120 s for delayed data whose stored value is from a rest, and for a resting feed whose `as_of` stays at its last publication. An empty directory shows both in 0.4 s.
The first has a value once its delay has passed since the start, and the second at its next publication.

**Cause.** `mayPrecedeLostRun` needs the delay to be within 20 s of the stored one in both directions, and accepts a rest only without `as_of`.

**Why every fix brings back upgrade-3.** Each case has a second execution with the same backup and the same responses, in which showing them lowers the version.

| responses after the restore | healthy execution | second execution |
| --- | --- | --- |
| one version with a constant `as_of` | The feed has rested since that version. | The lost run showed later versions, and a replica is stuck on that one. |
| versions that are 5 minutes old, after a stored one that was older | The data is delayed by 5 minutes. | The feed is prompt, the lost run showed current versions, and a replica lags by 5 minutes. |

Other peers do not separate them: there may be none, or all may have been restored. A timeout only sets how long the replica must lag.

**Rejected.** The commit marker could show that no run followed the backup, but it misses a run of 0.2.0 or of another container, as in [disks-2](disks-2-failed-commit-taken-for-a-copy.md).

**Tests.** `TestCopyShowsARestingFeedWithAConstantAsOf` and `TestCopyShowsDelayedDataAfterARest` are expected to fail. `TestCopyDoesNotShowAStuckReplicaWithAsOf` passes, and has the second execution of the first row.
