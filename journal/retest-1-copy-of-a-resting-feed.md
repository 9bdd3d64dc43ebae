# retest-1: after a restore, two kinds of healthy feed have no value (open)

**Found by** the tester of the disk fixes (a model). It is what remains of disks-1, a regression from the fix of upgrade-3.

**Symptom.** No value in 120 s for delayed data whose stored value is from a rest, and for a resting feed whose `as_of` stays at its last publication. An empty directory shows both in 0.4 s.

**Cause.** `mayPrecedeLostRun` needs the delay to be within 20 s of the stored one in both directions, and accepts a rest only without `as_of`. The second case has the responses of a stuck replica.

**Not tried.** The fix of upgrade-3 stays, because it prevents a version from going backward. `TestCopyShowsARestingFeedWithAConstantAsOf` is expected to fail.
