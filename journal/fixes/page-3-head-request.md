# page-3: after a receipt, shared reads failed for as long as the app's own transport did

**Found by** the page tester (a model). The fix of connectors-18 caused it.

**Symptom.** 20 of 20 reads failed in 81 s while the mesh was live.

**Cause.** Every shared read waited for one successful request for the provider's head, with no time limit.

**Fix.** If that request fails, shared reads wait for the feed's next block. Reads that failed, or are over a minute old, need no such request.

**Test.** `page-3` in `js/test/viem.test.ts`.
