# disks-6: a holder never loaded the versions that it could not read at its start

**Found by** the disks tester (a model), on real processes. **Fixed.**

**Symptom.** After a transient read error of `held-1.db`, `Get` returned 0 of 20 saved versions until the next restart.

**Cause.** A write opened the file again, but nothing passed its entries to the core.

**Fix.** Before the next write, and every 10 s, the node reads the file and restores the entries that the core lacks.

**Test.** `TestVersionsThatWereUnreadableAtTheStartAreRestoredLater`.
