# tooling-8: `peer` did not exit while its log was blocked

**Found by** the tooling tester (a model), in the fix of operator-3.

**Symptom.** With both outputs in one full pipe, the process still ran 15 s after SIGTERM.

**Cause.** The wait for standard output had a timeout, but the last log line and the error message did not.

**Fix.** Every command writes standard error through a writer that waits 2 s, and then drops lines until that write has ended. A stalled log reader can therefore not stop a running peer or tracker either.

**Test.** `TestPeerStopsWhileItsLogIsBlockedToo`.

Its first version signalled the peer while a goroutine was still filling the pipe, and failed once when the peer got its last lines through. It now fills the pipe first.
