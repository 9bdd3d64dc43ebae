# pages-1: after one more read, viem's shared reads went back to a lagging node's block, live

**Found by** the pages tester (a model).

**Symptom.** The URL failed over to a node 20 blocks behind, which the tab's feed refused. After a read that was new to the tab, `watchBlockNumber` gave 24 and then 5, with the status `live`.

**Cause.** Another set of calls is another feed, which has no floor. A read's minimum was the highest block that was live at that moment, and none was.

**Fix.** `BlockFloor` keeps the highest block that any feed of the chain has had live. Lower blocks answer nothing, and the status is `stale`, unless the floor was withdrawn:
a lower block has a later timestamp, the floor's own feed has begun an epoch, or the floor's timestamp is over a minute ahead. So a forged or reorganized floor ends with the next block.

**Test.** `pages-1` in `js/test/viem.test.ts`.

**Cost.** After a reorg to a lower block with an earlier timestamp, a tab that has just changed its set of calls waits for the next block.

**After a reload** the floor was gone, and another set of calls had none of its own. It is now in localStorage too, under the id of the chain's feed without calls.
A page takes the stored floor whenever it gets a live block after having none, which also covers a return from the back-forward cache. The same rules withdraw it.
Tests: "pages-1: after a reload" and "pages-1: a tab whose feed was not live". Cost: one write per block, and SHA-256 in `viem.js`. A reload no longer ends a forged floor, which can last a minute.

**tabs-4** (the tabs tester, a model). On a device that was 2 minutes slow every floor was "ahead", and so withdrawn. It must now be over a minute ahead of the lower block too. A lag of over a minute on such a device still passes: on a correct clock, a forged floor that is 2 minutes ahead and an honest node give the same blocks at the same local times. A test of it is expected to fail.
