# reads-2: after a new read, a node that was one block behind showed live

**Found by** the reads tester (a model), with viem and anvil. The fix of browsers-2 was incomplete.

**Cause.** The limit included the contract's jitter, so a block that was one period late passed it for 9 s. Such a block also replaced the bound after a minute, and no timer told the listeners when the limit had passed.

**Fix.** The limit is one period and 5 s, only a block that is at most 5 s late replaces another subscription's bound, and a timer notifies at the limit.

**Test.** `reads-2` in `js/test/viem.test.ts`.

**Cost.** For a minute after a change of the set, a block that is over 5 s late makes the reads stale.

**Limits.** The bound is low by the delay of the block that gave it, up to a poll interval, and the mark is late by as much. The tester's script still shows that in `direct` mode: live until 8 s after the successor, for about 4 s of 90. In `mesh` mode it passes.
Only the feed's own evidence has the phase more exactly, and no state passes it on. The test of this is expected to fail.
