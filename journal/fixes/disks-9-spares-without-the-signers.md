# disks-9: an oracle's feed was never saved if its root's closest neighbors lacked the new signers

**Found by** the disks tester (a model). The fix of operations-1 covered only a root that lacks them.

**Symptom.** With 4 updated and 8 outdated routers, 4 to 6 of 16 feeds stayed at one or two holders.

**Cause.** The root kept its two replicas and its two spares although they refused every record, and took no further spare.

**Fix.** In an oracle's feed, a spare that stores nothing although its storage works does not count toward the limit, so the root goes on through its 16 closest neighbors.

**Test.** `TestOracleIsSavedAlthoughTheRootsClosestNeighborsLackTheSigners`.

**Cost.** During a rotation the outdated spares are sent each version too.
