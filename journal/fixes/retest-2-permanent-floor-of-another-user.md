# retest-2: after an upgrade, a subscriber without credentials stays `loading` behind another user's value

**Found by** the tester of the disk fixes (a model). Before the fix of disks-5 it was shown that value. **Fixed for a feed whose `as_of` advances.**

**Cause.** `separateForeignValue` hides the record because it may be another user's, but keeps it as a floor without a timeout. If the subscriber's own content rests below it, nothing replaces it.

**Fix.** The timeout of a feed with credentials also applies if the lower response has an `as_of` after the stored record's times, which no lagging replica has. The feed then starts a new epoch after 40 s, or once the responses can no longer reach the stored version within 10 minutes.

**Test.** `TestCurrentAsOfEndsTheFloorOfAnEarlierReleaseForAFeedWithoutCredentials`, which also has a stuck replica.

**Cost.** If a gateway puts a current `as_of` on a stuck replica's response, that starts an epoch, as it already does for a feed with credentials.

**Why no fix is possible without such an `as_of`.** The stored record is version 1010 and names no owner, and every response is version 7. Either the record is another user's and the feed rests, or it is this user's and a replica is stuck.
The peer has the same inputs in both. The first needs version 7 shown, and in the second that lowers the version although the provider has withdrawn nothing.
`TestHiddenValueOfAnEarlierReleaseHasATimeoutForAFeedWithoutCredentials` is expected to fail.
