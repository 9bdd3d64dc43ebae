# disks-3: an outdated commit marker vouched for a snapshot

**Found by** the disks tester (a model), on real processes. **Fixed for symbolic links, and otherwise if the mesh answers within 4 s.**

**Symptom.** Version 1011 followed 1027 beside a live mesh, after a rollback to a snapshot. The run in between had used another symbolic link, release 0.2.0 or its own `/dev/shm`.

**Cause.** The marker was found by the unresolved path, and a match counted as proof that no later run existed.

**Fix.** There is a marker for the resolved path too. A value of an earlier run that is over 5 s old waits up to 4 s for the mesh even if the marker matches.

**Tests.** `TestMarkerCoversARunUnderAnotherSymbolicLink`, `TestOldValueThatSeemsIntactWaitsForTheMesh`.

**Cost.** Up to 4 s of `loading` after a restart, if the mesh has no current record.

**What remains.** A run of 0.2.0 or of another container leaves nothing outside the volume, so after the rollback the disk and the marker are those of a plain restart. An unbounded wait would leave every restarted peer on a side that cannot fetch without a value, as before the marker. `TestSnapshotThatSeemsIntactIsNotShownWithoutTheMesh` is expected to fail.
