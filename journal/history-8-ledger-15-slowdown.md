# history-8, ledger-15: a feed that slowed down cost 1.7 to 2.1 requests per update

**Found by** the history tester and the ledger tester (models). Intervals went from 2 s to 11 s, within the contract.

**Cause.** The surplus of the fast minutes had no bound, and was spent in the slow ones.

**Fix.** The [excess](excess.md) ignores that surplus, and is repaid within the window. That file has the cost and the failed attempts.

**Tests.** `TestIrregularProvidersKeepTheAverageInEveryWindow/slowdown`, `TestFeedThatSlowsDownKeepsTheAverageInTheNextWindow`.

**Still open for batches.** A group of one feed that goes from 2 s to 12 s made 91 to 103 requests for 50 updates, once; the next window had 50 to 74.
A group's answers without news do not feed the excess. Letting them do so would let the retries of quiet feeds throttle a healthy feed of the group, so it was not tried; the spacing has to apply per feed.
`TestBatchedFeedThatSlowsDownKeepsTheAverageInTheNextWindow` is expected to fail.
