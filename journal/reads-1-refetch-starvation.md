# reads-1: a read that is refetched on every block never got a value if the feed stayed behind

**Found by** the reads tester (a model), with wagmi and anvil. A regression from the fix of browsers-1.

**Symptom.** With blocks from a WebSocket, on a fast chain or with a feed one block behind, the displayed value stood still while the status was `live`.

**Cause.** Each read waited for the newest block that the application had seen, and the next block's refetch canceled it before the feed had that one.

**Fix.** The minimum does not rise while the feed is below it, so the read that is pending when the feed arrives gets its value. A log in that state counts as a receipt, because no later refetch may follow.

**Tests.** `reads-1` in `js/test/viem.test.ts`.

**Cost.** While logs arrive faster than the feed follows, the tab's reads go to the provider, as without fetchmesh.

**What remains.** Such a page gets a value only each time that the feed catches up: behind a node that lags by 3 to 4 s, its values were up to 9 s old, against 6 s before the fix of browsers-1.
If a chain idles after several blocks in quick succession, the refetch for the last can have an earlier one's state. Its test is expected to fail.
Treating blocks as logs would fix that, but end all sharing for a page that watches the blocks of a fast chain.
