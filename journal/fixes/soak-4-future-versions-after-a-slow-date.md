# soak-4: after a restart with a slow `Date`, an unversioned feed's versions were up to 63 s in the future

**Found by** the tester who repeated the load record (a model), in 4 and 5 of 12 feeds with the timing `none`. No version decreased. **Fixed.**

**Cause.** The first response after the restart is dated by `Date`, and so below the restored version. `rebaseOnRestored` renumbered it and kept `notice.recordAge`, as `rebaseOnStorage` did before
[its fix](audit-1-version-after-a-slow-date.md). The fetchers continue the feed's clock from a version and its age, so the clock advanced by the difference of the two versions.

**Fix.** `rebaseOnRestored` also calls `redateRebased`.

**Test.** `TestVersionAboveARestoredValueIsNotInTheFuture`, in which versions were up to 47 s ahead without the fix. The earlier test missed this code, which we reached only with a `Date` that is 70 s slow, and not with 13 s.
The tester's script is lost, so the fix has not run on real processes.

**Cost.** None.
