# ledger-14: a feed that skips slots cost 2.0 to 2.7 requests per update

**Found by** the ledger tester (a model), with a period of 2 s and a version in every second or sixth slot.

**Cause.** In debt, one request was allowed a quarter period after the last version and another 1.5 periods later. The first missed, and the second found a version and renewed both.

**Fix.** The [excess](../excess.md) spaces requests until most of them find a version. Such a feed costs 1.34 per update in the model, and is stale while it waits.

**Tests.** `TestIrregularProvidersKeepTheAverageInEveryWindow/skipped_slots`, `TestFeedThatSlowsDownKeepsTheAverageInTheNextWindow`.

**Cost and failed attempts** are in [excess.md](../excess.md). One more: a feed with a version in every sixth slot then counted as stopped, and waited 87 s. That judgment now also uses the mean interval.
