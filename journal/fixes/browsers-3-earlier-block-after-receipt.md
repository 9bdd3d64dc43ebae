# browsers-3: after a receipt, `watchBlockNumber` reported a lower number than `getBlockNumber` had

**Found by** the tabs tester (a model), with viem and anvil, in both modes.

**Cause.** After a receipt `getBlockNumber` goes to the provider, and a watcher reported the feed's block regardless.

**Fix.** Watchers leave out the numbers below one that the provider has returned that way in the last minute. A watcher that waits keeps its minimum, so a provider that is always ahead cannot silence it.

**Test.** `browsers-3` in `js/test/viem.test.ts`.

**Cost.** A watcher that starts after a receipt is first called when the feed has that block.
