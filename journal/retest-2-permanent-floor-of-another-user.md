# retest-2: after an upgrade, a subscriber without credentials stays `loading` behind another user's value (open)

**Found by** the tester of the disk fixes (a model). Before the fix of disks-5 it was shown that value.

**Cause.** `separateForeignValue` hides the record because it may be another user's, but keeps it as a floor without a timeout. If the subscriber's own content rests below it, nothing replaces it.

**Not tried.** A timeout would let a stuck replica lower the version for the same user. `TestHiddenValueOfAnEarlierReleaseHasATimeoutForAFeedWithoutCredentials` is expected to fail.
