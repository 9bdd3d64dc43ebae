# app-13: a block watcher reported a block before a receipt's

**Found by** the application tester (a model).

**How it showed.** A watcher that started after `waitForTransactionReceipt` was called with a block one or two below the receipt's.

**Cause.** A receipt sent reads to the provider, but did not count among the seen blocks that a watcher used. The watcher also kept the
bound that it had begun to wait for, so that a provider that stayed ahead could not silence it.

**Fix.** A receipt's block is a seen block. A watcher reports the higher of the feed's block and the seen one, so it need not wait.

**Test.** `js/test/viem.test.ts`: "a watcher that starts after a receipt", and the watchers of `js/test/viem-differential.test.ts`.

**Cost.** None.
