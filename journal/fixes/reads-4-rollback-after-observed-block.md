# reads-4: after a chain had gone back, reads failed for a minute with the status `live`

**Found by** the reads tester (a model), with viem and a reverted snapshot of anvil. A regression from the fix of browsers-1.

**Cause.** Reads kept waiting for a block that `getBlock` had returned before the chain withdrew it.

**Fix.** When the live block number falls, the barrier forgets the blocks that it had observed, and pending reads drop their minimum.

**Test.** `reads-4` in `js/test/viem.test.ts`.
