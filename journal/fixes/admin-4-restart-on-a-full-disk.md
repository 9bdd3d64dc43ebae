# admin-4: after a restart on a full disk, a feed had no value

**Found by** the operator tester (a model), on real processes. **Fixed while the commit marker exists.**

**Symptom.** A peer whose stored value was over 5 s old reported the write error and no value, for as long as the disk was full. Without a mesh it showed the stored value.

**Cause.** The mesh's record replaced the restored one in the core before that was shown, and the node withheld it until it was written.

**Fix.** After a failed write, a feed without a value shows its stored one as stale, if the marker shows that to be intact and it is not hidden.

**Test.** `TestIntactValueShowsWhileItsSuccessorCannotBeWritten`.

**Cost.** The marker misses a run of 0.2.0 or of another container (disks-3). After a rollback over such a run, a failing disk now shows the snapshot's value even if the mesh answers.

**Limit.** Without the marker the feed still has no value, because the mesh is ahead and the directory may have been rolled back.

`TestFeedHasAValueAfterARebootOnAFullDisk` is expected to fail.
