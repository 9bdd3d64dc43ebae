# disks-7: a copy protected only the feeds that it had a record of

**Found by** the disks tester (a model), on real processes. **Fixed for a lag of up to a minute.**

**Symptom.** Behind a lagging replica, the version fell for a feed that was first watched after the backup, or whose token had changed since.

**Cause.** The core kept the mark of a copy only with a restored record, and the node cleared it with another owner's value.

**Fix.** The mark survives both, and the timeout of a hidden value. For a minute after the start, such a feed accepts no record whose lease ends before the start.

**Tests.** `TestCopyWaitsForALaggingReplicaToPassTheStart`, `TestValueOfAnotherOwnerKeepsTheMarkOfACopy`.

**Cost.** In a directory that was once a copy, a new delayed or resting feed waits until the peer has run for a minute.

**Limit.** Without a record, a longer lag has the responses of delayed data, and is shown, as it is with an empty directory.
`TestCopyWithoutARecordDoesNotShowAReplicaThatLagsByMinutes` is expected to fail.
