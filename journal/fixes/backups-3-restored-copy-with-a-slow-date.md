# backups-3: after a restore, a feed without versions showed a lower version, live

**Found by** the tester of the restore fixes (a model), in 10 of 12 feeds whose provider's `Date` was 13 or 70 s slow.

**Cause.** A slow `Date` makes the first response look old, and its version is that time. It was above the backup's version, so nothing renumbered it, and below those of the run that followed the backup.

**Fix.** A copy renumbers its own record to its start time, once a response has shown the record to be current after that. Another peer's record keeps its version, which the lost run saw too.

**Test.** `TestRestoredCopyNumbersItsOwnResponseAfterItsStart`. The tester's script passes.

**Cost.** If such a peer's first value is its own new version in a running mesh, the feed's versions jump by the lead of its wall clock.
