# flow-4: a tab without a reference clock showed a stream that was 30 s behind as live

**Found by** the streams tester (a model). 0.4.0 had it in the mesh, and was always stale in `direct` mode.

**How it showed.** With publish times and no period, such a tab measured no lag. In the mesh it kept the connection that the others had given up.

**Cause.** A message that could not be dated counted as one without a time.

**Fix.** The wall clock stands in, as for polls, and can only shorten a lease.

**Test.** `TestWallClockShowsLagWithoutAReferenceClock`, and "is stale while versions arrive 30 s late in a page without a reference clock".

**Cost.** Without a reference clock, a device whose clock is fast takes that for lag. One whose clock is slow misses that much (U2).
