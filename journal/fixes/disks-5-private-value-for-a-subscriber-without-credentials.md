# disks-5: a subscriber without credentials got another user's stored value

**Found by** the disks tester (a model), on real processes. **Fixed.**

**Symptom.** After Alice had run 0.2.0 with a header, or 0.1.0 with her name in the query, the next subscriber got her value.

**Cause.** The fix of web-4 asked whether the reader has credentials, which says nothing about the record's writer.

**Fix.** A record without an owner is hidden from every private feed until its own response confirms it. For a feed without credentials the floor has no timeout, as before.

**Tests.** `TestRecordOfAnEarlierReleaseIsHiddenFromEveryPrivateFeed`, `TestStateOfRelease020OpensWhole`.

**Cost.** After the upgrade no private feed has a value until its provider answers.
