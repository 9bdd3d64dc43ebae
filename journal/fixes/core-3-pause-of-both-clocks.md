# core-3: after a pause of its virtual machine, a peer showed timed feeds stale for 10 minutes

**Found by** the core tester (a model).

**How it showed.** Both clocks of a native peer stood still for 3 s. Every provider time then led its reference clock, which gives no lease.

**Cause.** The reference clock was read every 10 minutes, and after a sleep. A sleep shows as a wall clock that outruns the monotonic one, and here neither ran.

**Fix.** Between two series a native peer takes one sample every 20 s, and starts a series if the server's clock has passed the known bounds.

**Options.** A signal from `lease` when provider times contradict the reference would need no requests while all is well. It misses feeds that get no message, and a provider whose clock is ahead would need a backoff.

**Test.** `TestBoundsFollowSoonAfterBothLocalClocksHaveStoodStill`.

**Cost.** Three `HEAD` requests a minute per native peer. A page still reads its clock every 10 minutes: 150,000 tabs would send 7,500 such requests a second. It has the fault only in a paused virtual machine whose wall clock is not corrected.
