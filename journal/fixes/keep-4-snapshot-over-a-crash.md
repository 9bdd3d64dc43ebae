# keep-4: a snapshot of 0.4.0 did not open over a crash of this release

**Found by** the tester of the storage fixes (a model). The new names of the log's files (state-1) caused it.

**How it showed.** The snapshot was copied over the directory of a killed peer. Every start then called the log damaged.

**Cause.** The directory had both pairs of files, and the start read the pair with the new names, which belonged to the replaced database.

**Fix.** The start reads the pair that has the database's marker. A log without it only adds, also for `held-1.db`.

**Test.** `TestSnapshotOfRelease040OpensOverACrashOfThisRelease`.

**Cost.** None.
