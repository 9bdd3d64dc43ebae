# quota-3: a pause of all peers during a tracker outage stops the mesh until the tracker returns (open)

**Found by** the faults tester (a model), in 4 of 4 runs with five native peers and pauses of 7 or 12 s.

**Cause.** A router that has paused for 5 s forgets its share, because its neighbors may have counted it as lost. If all have paused, none has a share, and only the tracker founds a mesh.

**Attempt, undone.** A router with the whole share and a link to every other router kept a copy of its state if it paused while the tracker was down. It restored that copy once each of them had answered and none was a router.
All tabs were then live after 20 s in 10 of 10 seeds with up to 5 tabs, in 4 with 12, and in none with 24. The tester's script passed.

**rejoin-1,** found by the tester of that attempt (a model). Every router restored the whole share at once, while its neighbors did not yet count as routers. A split 0.3 to 0.8 s after the pause therefore cost no side anything:
five isolated peers made 305 requests for 60 updates, and 30 for one version. The cost limits rank above live time, so the attempt is undone. It also missed a tracker that stops during the pause (rejoin-2).

Letting only the lowest id restore would leave that peer the whole share when it is cut off alone, but only one such side. We did not try it.

**Tests.** `TestSmallMeshResumesAfterACommonPauseWithoutATracker` and `TestLargerMeshResumesAfterACommonPauseWithoutATracker` are expected to fail. `TestSplitJustAfterACommonPauseWithoutATrackerLeavesOneBudget` fails with the attempt.
