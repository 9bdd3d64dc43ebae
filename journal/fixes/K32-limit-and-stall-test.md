# K32: the stall test, the limit per version and the count of requests were written twice

**From** the project's earlier records. No disagreement was observed.

**Fix.** `lease.HasStalled` and `lease.GetStallTime`, `schedule.ComputeVersionLimit` and `Ledger.CountRequests` replace the copies in the core and in `batch`. The behavior is unchanged, so the existing tests cover them.
`Evidence.Observe` had kept a copy of the condition with the same constants, which could not disagree; it now calls `HasStalled` too. The lease code of the TypeScript poller keeps its own stall test.

**Go against TypeScript.** The shared table did not cover that test: all lease tests passed with it disabled in TypeScript. `testdata/lease-cases.json` now has a case on each side of both thresholds.
Their lease ends were recorded from TypeScript, so they show that the two implementations agree, and not that either is right.

**Open.** Leases, parsing and feed identity are still written in both languages, because `direct` mode must work without WebAssembly. `js/test/duplicate-logic.test.ts` is expected to fail.
