# disks-1: after a restore, a delayed or resting feed had no value

**Found by** the disks tester (a model), on real processes. **Fixed, with a bounded wait.**

**Symptom.** After a restore or a `chmod`, a feed that is delayed by 15 minutes, or that rests, stayed `loading` beside peers that showed it. The fix of upgrade-3 caused this.

**Cause.** A copy accepted only a record whose lease reaches the start of the peer.

**Fix.** It also accepts a response from 20 s after the start whose delay is within 20 s of that of the stored record, if that was over a minute. And it accepts a record without `as_of` that has been unchanged for a minute.

**Tests.** `TestCopyShowsADelayedOrRestingFeed`. `TestCopyWaitsForALaggingReplicaToPassTheStart` shows that a replica which is 3 minutes behind is still refused.

**Cost.** Such feeds wait 20 s or a minute. Without `as_of`, a replica that stays on one version for a minute has the responses of a feed that rests, so a copy shows it. So does a replica that lags as much as it did at the backup.
`TestCopyDoesNotShowAStuckReplicaWithoutAsOf` and `TestCopyDoesNotShowAReplicaThatLagsAsMuchAsAtTheBackup` are expected to fail. Each has the inputs of a case of `TestCopyShowsADelayedOrRestingFeed`, which needs the opposite result.
