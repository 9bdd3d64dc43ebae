# load-3: a healthy batched feed cost up to 3 requests per update while its watcher restarted

**Found by** the load tester (a model), with one peer that restarted every 15 s.

**Cause.** Only one version's count was stored. Each run's group had a new ledger, its first request passed as a new feed's, its first answer earned an update, and it searched for the phase again.

**Fix.** A member stores its group's ledger like a feed's, and continues from it unless the mesh has kept the group's round. A feed with a restored count is not new, and its stored or displayed version earns nothing.
While the group has overspent, such a feed waits until its version must have been replaced, before its first request and before its second.

**Failed attempts.** The stored ledger alone left 10 of 36 cases over the limit: a group in debt still gets two requests per version, and a version that the last run had seen but not stored earned an update again.
A watcher now stores the first four versions of a run. Delaying the whole group until its stored due time was rejected by reasoning, because a new feed would wait too.

**Test.** `TestLonePeerThatRestartsKeepsTheAverageOfAHealthyBatchedFeed`; 26 of its 36 cases failed.

**Cost.** Two writes per own request of a group, and three more per watched feed in each run. A tab that keeps reloading is stale for longer.
