# ledger-17: a healthy feed with the default timing stopped for 2 minutes

**Found by** the ledger tester (a model), while one of three peers was killed every 30 s.

**Cause.** Without a longest interval, a feed in debt counted as stopped after an unchanged answer one mean interval after its last version. About half of all intervals are longer than that.

**Fix.** It takes four mean intervals, as it takes four longest ones with a contract. The further requests are bounded by the [excess](../excess.md).
A sample of the mean interval is also limited to 8 times the mean: after a pause, a young feed had polled minutes apart.

**Test.** `TestHealthyFeedWithoutAContractDoesNotStopInDebt`.

**Cost.** A feed in debt that has really stopped makes up to two of its 8 requests sooner.

**Failed attempt.** Using the excess's measure of a version's age here let a merge allow an earlier request, which `TestMergeNeverAllowsMore` forbids.
