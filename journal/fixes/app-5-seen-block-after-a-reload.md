# app-5: after a transaction and a reload, the block number and the reads went back

**Found by** the application tester (a model).

**How it showed.** `getBlockNumber` was 30 and the supply 4 after a receipt, and 29 and 3 after a reload, while a second tab kept the feed live.

**Cause.** Only the feeds' blocks were stored. What the provider had shown was in the barrier's memory.

**Fix.** Each of the barrier's sets keeps its highest block in `localStorage` for the same minute, and a page that loads or returns from the
back-forward cache takes them in. So does the fact that the provider has answered a read, whose block is unknown.

**Test.** `js/test/viem.test.ts`: "after a receipt and a reload", and the reloads of `js/test/viem-differential.test.ts`.

**Cost.** A page that loads within a minute of such a block or read sends up to two more requests: for the head, and to compare the feed's block.
