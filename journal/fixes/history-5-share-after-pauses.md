# history-5: without a tracker, short pauses lowered the share for good

**Found by** the history tester (a model).

**How it showed.** With the tracker down, 12 peers were paused in turn for 7 s, about three at a time. A minute after the last pause all were linked, and none delivered a version. Simulated, the share was 0 to 0.19.

**Cause.** Averaging conserves the sum of the routers' deficits, so each loss has to be undone by the router that recorded it. Three things broke that, and only a claim through the tracker repaired it.
A paused router forgot its losses. It replaced its own deficit by a neighbor's, which added to the sum. And a resumed router closes links, so the links of its neighbors' losses never answered.

**Fix.** While its tracker connection fails, a router follows the routers of its losses by id for 35 s, and undoes a loss when any link or a lookup reaches one. A paused router keeps what it has taken from the sum,
and its losses, and restores both once it routes again and every router that it had a link to has answered. Otherwise it keeps the neighbor's deficit, which is then all that it knows of a split.

**Attempts.** Restoring the sum alone changed nothing, because the links that it waited for had closed. Dialing those routers again left shares of 0.47 to 0.83: some dials gave no link.
Letting a router's deficit decay while all its links answer was rejected, since the rare such router on a real side would drain that side's deficit.

**Tests.** `TestOverlappingPausesLeaveTheWholeShareWithoutATracker` fails on all 8 seeds without the fix. `TestPausesDoNotRaiseTheShareOfASide` runs the same pauses on one half of a split, whose share ends at 0.32 to 0.49.

**Cost.** One lookup or ping per lost router every 2 s, for at most 35 s, and only during a tracker outage.

**Large meshes.** Most of their routers have not tried the tracker, and followed nothing: 100 tabs ended at 0.54 and 0.64. They now learn of the outage [by gossip](K16-K26-shares-without-tracker.md#the-fix-of-k16).
Test: `TestOverlappingPausesLeaveALargeMeshTheWholeShareWithoutATracker`.

**A fourth leak.** A router that paused between its request for an average and the reply dropped its half of the transfer. That half now goes into its correction. With the decay of deficits switched off, the highest
sum of 12 deficits in 24 seeds fell from 1.40 to 0.50; from 0.77 the share is under 1.

**A fifth.** A router that undoes a loss gets a negative deficit, which decayed before slow links had carried it to the others. In `islands` at 30 tabs the share so ended at 0.67, and no tab was joined.
During an outage it now stays while an exchange is pending or a neighbor lacks the whole share. `TestScenariosHoldThePromises/islands/tabs=30` failed without that.
We first blamed the 5 s after which an outage counts as known to all. With 3 s `islands` still failed, and K16 came back.

**Limit.** A reply whose link has closed is still lost. After 60 pauses, 1 of 48 seeds ended with a share of 0.90, which stays live. Pauses of over 35 s are not covered.
