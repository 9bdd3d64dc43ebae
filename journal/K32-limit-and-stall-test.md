# K32: the stall test, the limit per version and the count of requests were written twice

**From** the project's earlier records. No disagreement was observed.

**Fix.** `lease.HasStalled` and `lease.GetStallTime`, `schedule.ComputeVersionLimit` and `Ledger.CountRequests` replace the copies in the core and in `batch`. The behavior is unchanged, so the existing tests cover them.
The lease code of the TypeScript poller keeps its own stall test.
