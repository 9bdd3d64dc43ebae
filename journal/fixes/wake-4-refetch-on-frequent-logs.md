# wake-4: a refetch on frequent logs costs more than plain viem (open)

**Found by** the wake tester (a model), with anvil, in both modes. It is a cost of the fixes of browsers-1 and reads-1, which stay because such a refetch had the state from before its log.

**Symptom.** A page that refetched on a log every second, on a chain with blocks of 1 s or 250 ms, sent 1.1 to 1.5 times the requests of plain viem. Blocks of 2 s did not show it.

**Cause.** Its reads go to the provider while the feed is still polled, and each return to shared reads adds an `eth_blockNumber`.

**Fix.** None was tried. Such a page can leave those contracts out of `contracts`.

**Test.** `wake-4` in `js/test/viem.test.ts` is expected to fail.
