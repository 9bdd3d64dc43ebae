# browsers-2: after one more read, a node that was 24 s behind showed live

**Found by** the tabs tester (a model), with viem and anvil, in both modes, without a visible `Date` header. It is pages-1 once the lagging node has passed the floor.

**Symptom.** The page was stale after a failover, and then live for 42 s with blocks that had been replaced for 24 s.

**Cause.** A feed notices a lag from its earlier, punctual blocks. That of a new set of calls has none, and takes a lag of under a minute for a fast device.

**Fix.** `BlockClock` keeps a lower bound of the chain's clock from the blocks that were live. By it, another subscription's block answers nothing once its successor has been due for 5 s.
The feed that gave the bound is not judged by it, because it has better evidence. A withdrawn floor discards the bound.

**Tests.** `browsers-2` in `js/test/viem.test.ts`. The test of pages-1 ended by requiring answers from a node that was still 36 s behind, which is this bug. It now requires none until the node has recovered, and then keeps its assertions.

**Cost.** If a timestamp was forged or the chain's clock was set back, a tab that changes its set of calls is stale for up to 10 minutes.

**What remains.** After those 10 minutes, and after a reload, the node is one that has always been behind (freshness-7).

## Sampled chains

A sampled chain has no longest interval, so the bound does not show its blocks to be overdue.

**Fix.** A block that replaces another within 5 s shows that the chain is not idle. If it arrives over 7 s old by the bound, nothing is answered for 5 s or until a punctual block. Tests: `browsers-2: from its second block` and the next one.

**Cost.** A node that delivers a backlog to a new set of calls, and then idles, is stale for 5 s more.

**What remains.** The first block of the new set is live until the second arrives, for 2 to 4 s with anvil and 1 s blocks. A current node whose chain has stopped at that block gives the same response, and must be live. Its test is expected to fail.
For the same reason the lag does not show while blocks arrive over 5 s apart.
