# disks-11: after a restore, a private feed's epoch goes backward

**Found by** the disks tester (a model), on real processes. **Open.**

**Symptom.** (0, 1020) followed (1, 1015), and all later versions stayed in epoch 0.

**Cause.** The epoch is a count in `state.db`. A copy takes the missed epochs from the mesh, which knows nothing of a private feed.

**Why no fix is possible.** Take two executions with the same backup. In one the provider withdraws versions after it and then passes them again, and in the other it only advances to the same version. The restored peer gets the same file and the same responses in both. The first needs a higher epoch, and the second forbids one, because no version was contradicted.

**Test.** `TestCopyOfAPrivateFeedCountsTheEpochsThatItHasMissed` is expected to fail.
