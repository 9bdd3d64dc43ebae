# tabs-10: an overdue version was live for about 4 s after entering `mesh` mode

**Found by** the tabs tester (a model). It is pages-8 for the mesh.

**Symptom.** A feed with a period of 20 s and no times had been stuck for 45 s. After a change from `direct` to `mesh`, or a reload of the only tab, it was live again for 4 s.

**Cause.** A new round took the stored version for a new one.

**Fix.** The lease of a restored version without `as_of` starts no later than the longest interval after it was stored (`restored_lag.go`), which covers native peers too. The page applies that limit to a polled version, which the core does not know.

**Tests.** `TestRestoredVersionIsNotLiveOnceItIsOverdue`, and `tabs-10` in `js/test/stuck-replica.test.ts`.

**Cost.** If the device's clock is set forward, the stored version can be stale until the next one.

**What remains.** The Worker stores the version again after each reload, with a new date, so a second reload within the interval shows it live again. That test is expected to fail; no fix was tried.
The limit leaves out content without versions, which can return, and a polled version with a hint and a publish time, because the page does not store the hint.
