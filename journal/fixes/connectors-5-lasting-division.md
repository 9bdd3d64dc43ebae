# connectors-5: calls that fit only in two requests stayed stale in the mesh

**Found by** the connectors tester (a model), in the case `native-lenses`.

**Symptom.** Three calls that together exceed the node's gas limit were live for a tenth of the time.

**Cause.** Each success cleared the bisection. Every block then cost a refusal and two requests, which the group's ledger could not pay.

**Fix.** Feeds that are refused together, just after each has succeeded in a smaller request, keep half that size as a limit for a minute. A single refusal sets no limit, so a bad feed or a short outage leaves none.

**Test.** `TestFeedsThatFitOnlyInTwoRequestsStayLive`.

**Cost.** One refused request a minute tests whether the limit is still needed. The table carries the limit.
