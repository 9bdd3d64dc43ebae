# A long poll stopped after a split, on the requests of earlier versions

**Found by** `TestRandomSplits` seed 1 at 9fefab1: one long poll had no request in the last 230 s of the run. The next commit changed the packets, and the seed passed.

**Cause.** The ledgers listed 8 answers for a version that had had one request, so the limit stopped the feed for 10 minutes. Every result carries its fetcher's record, so a peer that had missed an update could learn of it from a result that had not found it.

- After a failure or a lagging response, its round had the new version and its ledger the old one's answers. This applied to every timing mode.
- After a heartbeat, it settled the open poll as the request that found the version. It then ignored that poll's real answer, and kept the ledger for one more version. Each new holder of a long poll did that, without any fault.

Merges spread those entries, which made 4. After the split, the members that had only the tree's update added 4 stand-ins for that count, and the merge kept both sets.

**Fix** (`missed_update.go`). Such a result first settles the request that its fetcher's ledger lists as having found the version. The rate at which reports count as updates applies as before.

**Tests.** `missed_update_test.go`. With only this fix added to 9fefab1, seed 1 passes. Seed 4052 had a blind feed with the answers of an earlier version. It passes too, but with a shifted trace.

**Cost.** None measured.

**Two earlier attempts** had the same code, whose packets shift every seed's trace. `TestRandomSplits` passes with it since 69ce059, which shows no fix of either failure.

- Seed 9 had a `Get` that failed in a split: see [get-omitted-from-every-flood](get-omitted-from-every-flood.md).
- At 0206b0f, seed 3 has 98.83% on time after its faults, against 99%. All late updates are in one interval of 10 s, over two minutes after the last fault and 4 to 14 s after a router has crashed in ordinary churn.
  The feeds that were stale in two samples of that time were blind ones, one of them behind a lagging replica. No ledger of theirs was at its limit. The late updates were not traced one by one.

**What remains.** Stand-ins are removed only if a merged request is within 450 ms of them, and clocks can differ by more after a split. Real requests can then count twice. In the trace with the fix, that made a count of 1 into 2.
