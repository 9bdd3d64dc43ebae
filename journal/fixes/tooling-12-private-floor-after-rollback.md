# tooling-12: a rollback and the next upgrade cost a private feed its version floor

**Found by** the tooling tester (a model), in the fix of clients-8.

**Symptom.** After 002b095 had shown version 1037, this release showed 1033 in a new epoch, from a replica that was 8 s behind.

**Cause.** An owner tag covers its record. The tag from before the rollback no longer matched, which meant another owner, whose versions are no floor.

**Fix.** The checksum's entry shows that an earlier release has written the record since. Its owner is then unknown, so it stays the floor and is hidden until a response confirms it.

**Test.** `TestRecordThatARollbackHasWrittenStaysTheFloor`.
