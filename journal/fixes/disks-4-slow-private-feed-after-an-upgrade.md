# disks-4: after an upgrade, a slow private feed's version fell

**Found by** the disks tester (a model), on real processes. **Fixed.**

**Symptom.** With a version every 60 s and a replica one version behind, (1, 1009) followed (0, 1010) after 40 s. The fix of web-4 caused this.

**Cause.** `checkCatchUp` required progress in every 20 s.

**Fix.** For up to 10 minutes the floor also stays while the responses could reach it in 10 minutes if the next version arrived now. The publish times give the rate, or else the progress so far.

**Test.** `TestHiddenValueStaysTheFloorWhileAReplicaOfASlowFeedIsOneVersionBehind`.

**Cost.** Another user whose version is just below the stored one can be `loading` for up to 10 minutes, in the first run after the upgrade.
