# ops-5, keep-1, again-6: the log of a crash was replayed over a newer restored database

**Found by** the operations tester (a model).

**How it showed.** A peer crashed at version 503 and ran on from a standby, whose directory was later copied back over the first. It started with 503 in place of 512, and showed 509 from a lagging replica.

**Cause.** A database without a marker needs no log, but got every frame that was beside it.

**Fix.** Such a log may only add (`writelog.Options.SelectAdditions`): floors and a start epoch that are higher, and held entries that are missing. It deletes and replaces nothing else.

The first fix ordered two floors by their epochs. An epoch counts the history of one directory, so the log still won if its peer had once followed a restart or renewed a token (keep-1, found by the tester of the storage fixes, a model).
Ordering floors with different epochs by the times of their writes let a later log win that had both the lower epoch and the lower version (again-6, found by another tester, a model). The times now decide only where epoch and version disagree.

**Options.** Ignoring the log would lose the floors since an older backup, and the last writes to a held database that was rebuilt, which has no marker either.

**Test.** `TestLogOfACrashLowersNothingInARestoredCopy`, with an older and a newer copy, `TestLaterLogOfACrashWithALowerEpochAndVersionDoesNotLowerACopy`, and `TestLogOfACrashWithMoreEpochsDoesNotLowerALaterCopy`.

**Cost.** After such a start, versions that the log had deleted are held until they expire again.
