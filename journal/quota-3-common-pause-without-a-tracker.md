# quota-3: a pause of all peers during a tracker outage stopped the mesh until the tracker returned (partly fixed)

**Found by** the faults tester (a model), in 4 of 4 runs with five native peers and pauses of 7 or 12 s.

**Cause.** A router that has paused for 5 s forgets its share, because its neighbors may have counted it as lost. If all have paused, none has a share, and only the tracker founds a mesh.

**Fix** (`resumeWholeMesh`). A router that has the whole share, and by its estimate a link to every other router, keeps a copy of its state if it pauses while the tracker is down.
It restores that copy once each of them has answered, none is a router, and it has no other way into a mesh. They are then on one side of any split, and none is paying.

| tabs; simulated, pauses of 6 to 24 s | 1 to 5 | 8 | 12 | 24 |
| --- | --- | --- | --- | --- |
| seeds of 10 in which all are live 20 s later | 10 | 7 | 4 | 0 |

The tester's script passed in one run: all five peers were live 4 s after the pause.

**Tests.** `TestSmallMeshResumesAfterACommonPauseWithoutATracker`, `TestSplitDuringACommonPauseWithoutATrackerLeavesOneBudget`.

**Cost.** If a newcomer has reached the tracker during the pause and this mesh still cannot, both pay, as they would without the pause ([K16](K16-K26-shares-without-tracker.md)).

**What remains.** The mesh still waits for the tracker if no router has a link to all others, if a router has left or the share was partial, or after a pause of 35 s, which closes the links.
A router that has heard from only some of the others cannot rule out a split, whose losses the pause has erased. `TestLargerMeshResumesAfterACommonPauseWithoutATracker` is expected to fail.
