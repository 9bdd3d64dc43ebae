# durable-9: a record of release 0.1.0 brought back a withdrawn numbering

**Found by** the durable tester (a model), on real processes.

**Symptom.** After 0.2.0, a rollback to 0.1.0, and 0.2.0 again while the provider lowered its numbering, this release showed the withdrawn number from storage, marked stale.

**Cause.** The migration moved the higher version unless 0.2.0 had listed a successor, which it does not for a feed that already has a record.

**Fix.** If the feed has an epoch, a record of 0.1.0 with an earlier publish time, or else `as_of`, is not moved. Browsers already compare the times of writing.

**Test.** `TestRecordOfARollbackThatPrecedesAnEpochIsNotMoved`.

**Without times.** 0.1.0 writes no time. For a source with neither time, the two entries are the same whether 0.1.0 ran before the epoch or after it, and in the second case the higher version is the floor.
So it is moved, but marked, and shows only once a response confirms it. Cost: that feed is `loading` until it has a current record. Test: `TestRecordOfARollbackWithoutTimesThatMayPrecedeAnEpochIsHidden`.

A move also deletes the owner tag of the record that it replaces, which would have made the moved one another user's, and so no floor.
