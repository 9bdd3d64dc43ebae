# reads-1: a read that is refetched on every block never got a value if the feed stayed behind

**Found by** the reads tester (a model), with wagmi and anvil. A regression from the fix of browsers-1.

**Symptom.** With blocks from a WebSocket, on a fast chain or with a feed one block behind, the displayed value stood still while the status was `live`.

**Cause.** Each read waited for the newest block that the application had seen, and the next block's refetch canceled it before the feed had that one.

**Fix.** The minimum does not rise while the feed is below it, so the read that is pending when the feed arrives gets its value. A log in that state counts as a receipt, because no later refetch may follow.

**Tests.** `reads-1` in `js/test/viem.test.ts`.

**Cost.** While logs arrive faster than the feed follows, the tab's reads go to the provider, and it pays more than without fetchmesh (wake-4).

**What remains.** Such a page gets a value only each time that the feed catches up: behind a node that lags by 3 to 4 s, its values were up to 9 s old, against 6 s before the fix of browsers-1.

## Those values were shown live

**Fix.** `RefetchMonitor` makes the status stale while a call has a pending read, and its answers have lacked for 5 s a block that was observed before one of its reads. The age of a single read would not do: none waits for 5 s there.

**Tests.** `reads-1: behind a node that is 4 s late` in `js/test/viem.test.ts`.

**Cost.** With wagmi and anvil, a page behind a node that was 4 s late was stale for about 70% of the time. Behind a current node it was never stale.

**What remains.** The 5 s count from the page's first sight of a block. A page that opens behind such a node has not seen the blocks in between, so its first value can be live until it is 9 s old.

## The last block of a burst (open)

If a chain idles after several blocks in quick succession, the refetch for the last can have an earlier one's state. Its test is expected to fail.

When the feed reaches the earlier block, nothing shows whether another block will follow. Each possible reaction is wrong for one of the two futures:

| reaction | result |
| --- | --- |
| wait for the last block | If blocks go on, each cancels the read: this was reads-1 |
| answer, and keep the status stale until the call is read again | If the component has unmounted, no read follows, and a healthy page on a fast chain is stale until the call has left the set |
| send the read to the provider, as for a log | It is right, but a page that watches the blocks of a fast chain shares nothing |
