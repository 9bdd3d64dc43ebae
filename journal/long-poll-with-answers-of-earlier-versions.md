# A long poll stopped after a split, on the requests of earlier versions (open)

**Found by** `TestRandomSplits` seed 1 at 9fefab1: one long poll had no request in the last 230 s of the run. The next commit changed the packets, and the seed passed.

**Cause.** The ledgers listed 8 answers for a version that had had one request, so the limit stopped the feed for 10 minutes. Every result carries its fetcher's record, so a peer that had missed an update could learn of it from a result that had not found it.

- After a failure or a lagging response, its round had the new version and its ledger the old one's answers. This applied to every timing mode.
- After a heartbeat, it settled the open poll as the request that found the version. It then ignored that poll's real answer, and kept the ledger for one more version. Each new holder of a long poll did that, without any fault.

Merges spread those entries, which made 4. After the split, the members that had only the tree's update added 4 stand-ins for that count, and the merge kept both sets.

**Tests.** Both tests of `missed_update_test.go` are expected to fail.

**Attempt.** In `completeRound`, such a result first settled the request that its fetcher's ledger lists as having found the version, and then its own request against a round with that version. Both tests and the core's suite passed, and so did seed 1 at 9fefab1.
It was left out because the changed packets make `TestRandomSplits` seed 9 fail: a `Get` of tab 190 for feed 104 starts 4 s into a split in 12 sides, while the tracker is down, and fails after 30 s.
One holder, tab 7, is on its side and has a path of links throughout. That failure of `Get` is not traced, and must be fixed first.

**A second cause.** Stand-ins are removed only if a merged request is within 450 ms of them, and clocks can differ by more after a split. Real requests can then count twice. In the trace with the attempt, that made a count of 1 into 2.

The fix is 0206b0f, which is reverted: beside 670c62d, seed 3 of `TestRandomSplits` has 98.83% of its updates on time, against 99%. That was not traced.
