# audit-1: an unversioned feed's version after a restart with a slow `Date`

**Found by** the audit's `version_rule` check in `restart`, in 3 of 3 runs. After all clients restarted, one version was 12 s before its request, and the later ones were 1.7 s ahead of theirs. Versions still only rose.

**Cause.** The provider's `Date` is 13 s slow and counts as age, so the first response after the restart is dated before the stored version. Once a later request had confirmed its content, the root renumbered it to the stored version plus one.
The notice's record age still referred to the old version. The fetchers, which continue the feed's clock from a version and its age, therefore advanced by the difference, and returned by only 2 ms a second.

**Fix** (`redateRebased`). New content that is renumbered takes the time of the request that confirmed it, if that is above the stored version, and the age refers to the new version.
A watcher that renumbers above its restored value had the same bug, [soak-4](soak-4-future-versions-after-a-slow-date.md).

**Test.** `TestUnversionedFeedWithASlowDateIsDatedByItsRequestsAfterARestartOfAllPeers`. The audit was not run again.

**Cost.** None. A fetcher whose wall clock is behind the stored version still continues from that version, as it must.

**Wrong guess.** `GetRecordAge` returns zero for a negative age. Allowing a negative one changed nothing.
