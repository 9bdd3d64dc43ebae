# history-8, ledger-15: a feed that slowed down cost 1.7 to 2.1 requests per update

**Found by** the history tester and the ledger tester (models). Intervals went from 2 s to 11 s, within the contract.

**Cause.** The surplus of the fast minutes had no bound, and was spent in the slow ones.

**Fix.** The [excess](../excess.md) ignores that surplus, and is repaid within the window. That file has the cost and the failed attempts.

**Tests.** `TestIrregularProvidersKeepTheAverageInEveryWindow/slowdown`, `TestFeedThatSlowsDownKeepsTheAverageInTheNextWindow`.

**Batches.** A group of one feed that went from 2 s to 12 s made 91 to 103 requests for 50 updates, because a group had no excess. One for the whole group would let the retries of quiet feeds throttle a healthy one.
So each feed has its own (`schedule/item_excess.go`). The feeds that a request finds updated share its cost, or else all that it names, so their balances add up to the group's. The gap only keeps a feed from calling for a request; it still joins those of the others.
This also covers [skipped slots](ledger-14-skipped-slots.md). Tests: `TestBatchedFeedThatSlowsDownKeepsTheAverageInTheNextWindow`, `TestBatchWhoseFeedsSlowDownKeepsTheAverageInTheNextWindow`. Cost: up to about 12 bytes per feed in a table.

**Failed attempt.** The first version credited one update per answer, and let held answers measure the age. A feed whose times are always wrong was then live for 2% of the time. With the rules of unbatched feeds it is over 50%, where it was 39%.

**A fault that the change exposed.** A member whose own ledger keeps it silent is unranked for the others, while it still ranks itself first. Two members then made a quiet version's eighth request together, in a batch with a healthy feed.
Any batch with a version's last request is now declared ahead. `TestHealthyFeedLoadsBesideQuietOrUnknownOnes` shows it.
