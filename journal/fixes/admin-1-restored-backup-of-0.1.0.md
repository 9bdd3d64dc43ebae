# admin-1: a restored backup of 0.1.0 was not taken for a copy

**Found by** the operator tester (a model), on real processes. **Fixed while the commit marker exists.**

**Symptom.** After an upgrade from 0.1.0 and a restore of its backup, a peer without a tracker or provider showed the backup's version, below one that it had shown.

**Cause.** The marker revealed the rollback, and `detectCopy` stored the time of the last save as the end of the copy. 0.1.0 records no such time, and zero means no copy.

**Fix.** That time is at least 1 if the database has a record. A new database after a deletion is still no copy.

**Test.** `TestBackupWithoutTimesIsACopyAndANewDatabaseIsNot`.

**Cost.** None beyond that of any copy. Without the marker, a backup of an earlier release is still not recognized, which is K5.
