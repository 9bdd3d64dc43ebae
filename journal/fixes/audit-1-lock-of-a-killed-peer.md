# audit-1: a restarted peer found its state directory locked

**Found by** the audit's `no_exit` check in `unreliable`. Two clients that started 1 s after SIGKILL for their predecessors exited 1 s later with "in use by another peer".

**Cause.** The start waited 1 s for the lock. A killed process keeps it until its pending sync has ended. The record shows no other user of either directory, and syncs of about 0.5 s each throughout; the exits themselves were not traced.

**Fix.** The start waits 10 s. **Cost.** A second peer on a directory that is in use gets its error that much later.

**Test.** `TestStartWaitsForTheLockOfAnExitingProcess`.
