# resume-2: a healthy batched feed with the default timing stopped for 5 minutes after short splits

**Found by** the resume tester (a model): 14 of 240 feeds after three splits of 15 s. The core's test network had 26 of 120.

**Cause.** Without a longest interval, the plan calls a version overdue once few of its requests are left. With half of the share that is after two or three ordinary polls.
A batched version counts as paused one longest interval later, here at once. It was charged 4 requests for the other side, and its eighth was then kept for 5 minutes.

**Fix** (`isChargeable` in `batch/pause.go`). Such a version is charged only after an answer has shown it to be three mean intervals old. None of the 120 feeds stalls now.

**Test.** `TestHealthyDefaultBatchContinuesAfterShortSplits`.

**Cost.** None measured. Of 128 simulated feeds that stop during a split, 2 had over 8 requests before and 2 after, all where the other side then leaves (K14).
