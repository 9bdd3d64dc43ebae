# disks-8: two kinds of rollback went unrecognized without a reboot

**Found by** the disks tester (a model), on real processes. **Fixed.**

**Symptom.** An offline peer went backward if another peer had started while its volume was unmounted, or after a rollback to an older snapshot and then to a later one.

**Cause.** The other peer removed the marker of the missing file. The first rollback lowered the marker's transaction id.

**Fix.** A marker is removed only a day after its last write. It also has the time of its transaction, and a database with an earlier one is a copy.

**Tests.** `TestMarkerOfADeletedDatabaseIsRemoved`, `TestRollbackToALaterSnapshotAfterAnEarlierOneIsACopy`.

**Limit.** The first case remains for a peer that has written nothing for over a day.
`TestMarkerOfAnIdleDatabaseOutlastsAnUnmount` is expected to fail.
