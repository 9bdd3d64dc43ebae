# disks-11: after a restore, a private feed's epoch goes backward

**Found by** the disks tester (a model), on real processes. **Fixed while the commit marker exists.**

**Symptom.** (0, 1020) followed (1, 1015), and all later versions stayed in epoch 0.

**Cause.** The epoch is a count in `state.db`. A copy takes the missed epochs from the mesh, which knows nothing of a private feed.

**Fix.** A file beside the commit marker in `/dev/shm` has each feed's last saved epoch, and no restore affects it. A copy continues from at least that epoch. This also covers the signed feeds, the feeds with reorgs and the lost storage of upgrade-4.

**Tests.** `TestCopyContinuesFromTheEpochOfTheLastRun`, `TestEpochFileIsRemovedOnlyWithItsMarker`.

**Cost.** 16 bytes of memory for each feed that has had an epoch, and one write of the file when an epoch changes. Earlier releases ignore the file, and do not update it.

**Why nothing more is possible after a reboot, in another container or on another machine.** Take two executions with the same backup. In one the provider withdraws versions after it and then passes them again, and in the other it only advances to the same version.
The restored peer gets the same file and the same responses in both. The first needs a higher epoch, and the second forbids one, because no version was contradicted.
`TestCopyOfAPrivateFeedCountsTheEpochsThatItHasMissed` has no marker, and is expected to fail.

**Limit.** The file has no versions, which would need a write for every update. If the provider withdraws the lost run's last version while the peer is stopped, a lower one can follow in the same epoch, as before.
