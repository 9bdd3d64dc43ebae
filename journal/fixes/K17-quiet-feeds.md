# K17: new and quiet feeds exceed 1.5 requests per update (open)

**From** the project's earlier records.

**No fix removes the allowance.** A window without an update allows no request, and only a request shows whether there is an update.

**The allowance of 8 can also be exceeded.** A feed that stops gets its 8 on top of what it has just spent. In the model, of the worlds whose only fault is a pause, one in ten has a window that is 9 to 16 requests over.
If the pause meets an outage or a split, in which the feed spends its surplus, that was up to 83. Random crashes, failures or missed slots alone gave 9 to 17 in under 2% of the worlds.

Taking the [excess](../excess.md) from the last version's 8 would remove the first case. Built with a floor of three requests, that left 81 of the 145 failing worlds, and the worst window fell from 53.5 over to 38.
But a healthy feed without a contract then stopped for 10 minutes (`TestHealthyFeedWithoutAContractDoesNotStopInDebt`), and five other tests of the plan failed. It was undone.

A new feed behind a stuck node costs up to 1.53 per block in its first 10 minutes, which is within the allowance: `TestChainWithAStuckNodeCostsAtMostOneAndAHalfRequestsPerBlock` is expected to fail.

**Tests.** `TestFeedThatNeverChangesKeepsTheAverageWithoutAnAllowance` and `TestEveryWindowKeepsTheAverageWithPausesAndLostRequests` are expected to fail.
