# browsers-2: after one more read, a node that was 24 s behind showed live

**Found by** the tabs tester (a model), with viem and anvil, in both modes, without a visible `Date` header. It is pages-1 once the lagging node has passed the floor.

**Symptom.** The page was stale after a failover, and then live for 42 s with blocks that had been replaced for 24 s.

**Cause.** A feed notices a lag from its earlier, punctual blocks. That of a new set of calls has none, and takes a lag of under a minute for a fast device.

**Fix.** `BlockClock` keeps a lower bound of the chain's clock from the blocks that were live. By it, another subscription's block answers nothing once its successor has been due for 5 s.
The feed that gave the bound is not judged by it, because it has better evidence. A withdrawn floor discards the bound.

**Tests.** `browsers-2` in `js/test/viem.test.ts`. The test of pages-1 ended by requiring answers from a node that was still 36 s behind, which is this bug. It now requires none until the node has recovered, and then keeps its assertions.

**Cost.** If a timestamp was forged or the chain's clock was set back, a tab that changes its set of calls is stale for up to 10 minutes.

**What remains.** After those 10 minutes, and after a reload, the node is one that has always been behind (freshness-7). A sampled chain has no longest interval, so the bound does not show its blocks to be overdue; a test of that is expected to fail.
