# K20: batched blind feeds had gaps of 19 s with no fault

**Found in** the project's earlier records.

**Symptom.** `watchlists` with seed 9333 had updates that took 19 s.

**Cause.** A version's fifth early poll could arrive up to 120 ms before its longest interval ended. The plan took the unchanged answer for an overdue one, and backed off for 18 s with its two remaining requests.

**Fix.** Such a poll is repeated when the version must exist, as a declared feed's already was.

**Test.** `TestBlindBatchedFeedsHaveNoLongGapWithoutAFault`. Uniform intervals showed the gap in one of eight runs, so a fifth of its intervals are the longest.

**Result.** With that seed at 10,000 tabs, the longest delay of a blind feed fell from 19.4 to 8.1 s, and its updates on time rose from 99.916% to 99.975%.
