# resume-3: a redirected batch of several feeds went stale far below the cost limit

**Found by** the resume tester (a model), as a regression of the fix for [bill-6](bill-6-redirected-batch.md): 5 feeds were live 76% of the time at 0.63 requests per update. In simulation, a new batch of 20 feeds without a longest interval had no request for 57 s.

**Cause.** That fix charged hops twice in a group's first window and paced requests with several hops, whatever they found. A group's ledger credits at most one update per spacing, and a new one assumes a mean interval of 20 s.

**Fix** (`AddGroupExtraRequests`). Neither rule applies to a request whose updates pay for it and its hops, and a group is paced only while it is in debt. Hops are charged twice only if one update of each watched feed would not pay for a request.

**Test.** `TestRedirectedBatchOfSeveralFeedsIsNotPaced`. The tests of bill-6 are unchanged.

**Cost.** None measured. A batch of one or two feeds without a longest interval, whose every request has several hops, still slows to a request in minutes, like an unbatched feed.
