# K21, K28: late deliveries in and after splits

**Found in** the project's earlier records. **Open, and not traced.**

K28: seeds 13, 69, 75, 235, 285 and 312 of `TestRandomSplits` passed when they were run again. Nothing was changed for them, and every change to the protocol shifts a seed's trace, so that shows no fix.
Seed 385, with an overloaded tab, has failed in every build that was tried. `TestMeshWithAnOverloadedTabConvergesAfterItsFaults` runs it, and is expected to fail.

K21: the audit's run was not repeated. In the core's simulation, batched feeds behind lagging replicas lack a version on the largest side for 41 to 57 s, on the first seed.
`TestBatchedFeedsReachTheLargestSideOfASplitInTime` is expected to fail. Its cause may differ from the audit's.
