# open-18: the second user of a private feed never loaded

**Found by** a model that tried to break the [five rules](../five-rules.md) (B11). It had been excused as assumption U9. **Partly fixed.**

**How it showed.** A private source had no `owner`, and its user was in a cookie or in `fetch`; or an earlier release had stored its version. The next user stayed `loading` until their version or publish time passed the first user's.

**Cause.** The floor was taken for the current user's without limit, because a stuck replica gives the same responses.

**Fix.** Such a floor yields once it is 10 minutes old, which no replica is taken to lag by, and the feed has had no value for 20 s.
It does not yield to a version that is over half of it, or to an earlier `asOf`. A floor with the same `owner`, or the same `Authorization` header, holds as before.

**Options.** Yielding after 20 s is what 0.3.0 did, and it followed stuck replicas (lag-11). Yielding to any version after 10 minutes would follow a replica that is stuck a few versions behind, which is the likeliest way to be stuck.

**Tests.** `js/test/owners.test.ts`, `TestOldFloorOfAnUnknownUserYieldsOnlyToAVersionFarBelowIt`.

**Cost.** Without `owner`, a replica that is over 10 minutes behind is now followed, in a new epoch, if it lacks half of all versions or the source has only publish times.

**What remains.** A second user whose version is between half of the first user's and that version waits until it passes. The test `open-18` is expected to fail.
