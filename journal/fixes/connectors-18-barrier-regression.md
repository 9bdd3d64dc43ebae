# connectors-18: after a receipt, a read came from an earlier block than the last block number

**Found by** the connectors tester (a model).

**Symptom.** Block 12 from the provider, then a shared read from block 11, after 13 of 13 receipts on a chain with 1 s blocks.

**Cause.** The barrier opened when the feed had the receipt's block. The reads that had gone to the provider meanwhile could be from later blocks.

**Fix.** The first shared read after such reads asks the provider for its head once, and shared reads wait for that block.

**Option not taken.** Raising the barrier with each block number from the provider: on a fast chain the feed never catches up, so every read stays paid. It also misses `readContract`, whose answer names no block.

**Test.** `connectors-18` in `js/test/viem.test.ts`. That file's mock now answers `eth_blockNumber` with its head, and no longer with the constant that it returns for calls.

**Cost.** One `eth_blockNumber` after each receipt that made a read bypass the mesh.
