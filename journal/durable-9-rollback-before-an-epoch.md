# durable-9: a record of release 0.1.0 brought back a withdrawn numbering

**Found by** the durable tester (a model), on real processes.

**Symptom.** After 0.2.0, a rollback to 0.1.0, and 0.2.0 again while the provider lowered its numbering, this release showed the withdrawn number from storage, marked stale.

**Cause.** The migration moved the higher version unless 0.2.0 had listed a successor, which it does not for a feed that already has a record.

**Fix.** If the feed has an epoch, a record of 0.1.0 with an earlier publish time, or else `as_of`, is not moved. Browsers already compare the times of writing.

**Test.** `TestRecordOfARollbackThatPrecedesAnEpochIsNotMoved`.

**What remains, and why.** 0.1.0 writes no time. For a source with neither time, the two entries are the same whether 0.1.0 ran before the epoch or after it.
In the second case the higher version is the floor (`TestRecordOfARollbackToRelease010RaisesTheFloor`), so it is moved in both. `TestRecordOfARollbackWithoutTimesThatPrecedesAnEpochIsNotMoved` is expected to fail.
