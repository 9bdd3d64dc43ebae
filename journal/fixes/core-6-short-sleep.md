# core-6: a sleep of under 1 s made stale marks late

**Found by** the core tester (a model).

**How it showed.** After a sleep of 0.9 s a native peer read timed feeds as live up to 5.3 s after the next publication.

**Cause.** The wall clock had to gain 1 s on the monotonic one to count as a sleep, and a lease's margin is 130 ms.

**Fix.** The threshold is 100 ms. A gain that only undoes the previous call's loss does not count: a thread that is preempted between its readings of the two clocks causes both.

**Test.** `TestSleepMakesFeedsStaleAtTheNextRead` now has a sleep of 300 ms too.

**Cost.** A forward step of the wall clock by 0.1 to 1 s makes a native peer's feeds stale for a moment. A Worker keeps the threshold of 1 s, because browsers coarsen both clocks; a page's leases end on either clock.
