# disks-2: a crash during a commit made the directory a copy

**Found by** the disks tester (a model), on real processes. **Fixed while the commit marker exists.**

**Symptom.** After SIGKILL between the data pages and the meta page, or a failed sync, an offline peer stayed `loading`. If the disk still failed, `New` failed.

**Cause.** The uncommitted write moved the change time of `state.db`, which was compared only with the last committed transaction.

**Fix.** Each commit first sets the marker's modification time. If the marker matches the database, that time also explains the change time.

**Test.** `TestFailedCommitDoesNotMakeTheDatabaseACopy`.

**Rejected.** Ignoring the change time whenever the marker matches would miss a backup that is written over the file after a run of 0.2.0.

**Limit.** After a power failure during a commit there is no marker, and the file cannot be told from a restored one. Its values then wait for a current record.
`TestPowerFailureDuringACommitDoesNotMakeTheDatabaseACopy` is expected to fail.
