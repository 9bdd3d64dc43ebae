# freshness-10: an often invalid item left its batch with one member

**Found by** the freshness tester (a model). The first fix of operations-13 caused it.

**How it showed.** With two items that were invalid in a third of the responses, every group had one fetcher, and healthy items were stale for up to 9 s after its crash.

**Cause.** Each member that met an invalid item left the shortlist for 1 to 8 minutes. The limit of five failures started again with each success, and only a permanently invalid item had been tested.

**Fix.** Such a member only ranks last. That is enough for a member with other checks to go first, and the shortlist keeps its size.

**Test.** `TestOftenInvalidItemLeavesItsGroupSeveralMembers`. The test of operations-13 passes unchanged.
