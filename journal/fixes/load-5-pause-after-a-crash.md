# load-5: after one peer's crash, a pause of 35 s left batched feeds stale for 4.5 minutes

**Found by** the load tester (a model), with six peers, of which one that watched nothing was killed.

**Cause.** A crash looks like a split until the next claim, so a paused version was charged with two requests of the other side. Its plan did not know that, and spent its fifth request after 20 s. The last one then waited for 5 minutes.
A version that was overdue when first seen was also charged with the side's whole limit.

**Fix.** The charge stays, because a side that has left may have made those requests. With three quarters of the share or more, the last request but one now waits until the version is 50 s overdue.
A group with that share which has seen the version before within 20 s assumes no earlier requests.

**Test.** `TestCrashOfAnIdlePeerDoesNotLengthenAShortPauseOfABatch`: the delay after the pause fell from 268 s to under 20 s (simulated). `TestOverdueVersionIsChargedOnlyIfTheGroupMayLackItsRequests` has the second rule.

**Cost.** After a crash, a pause of 10 to 20 s is found after about 55 s in place of 25 s.

**Open.** A pause of over 55 s just after a crash still lasts until 5 minutes after its version, as for a blind feed. See [K19](K19-last-request-of-a-paused-batched-feed.md).
So does a shorter one if the version has had six requests before the charge. In the original script that left 1 of 12 batched feeds stale, where 10 had been. `TestCrashOfAnIdlePeerDoesNotLengthenALongerPauseOfABatch` is expected to fail.

**Why the limit forces it.** The survivors see the same whether the peer has crashed, or is cut off and then watches the feed. In the second case its share allows up to two requests.
With those and the four that find the version and show it overdue, two are left, so two of the three gaps in 10 minutes cannot both be short. A later run of the script had 2 of 12 feeds stale.
