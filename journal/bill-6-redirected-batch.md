# bill-6: a redirected batch of one irregular feed costs over 1.5 requests per update

**Found by** the bill tester (a model): 1.7 to 1.8 in the first 640 s. It is open.

**Cause.** A group's hops count only toward its balance, and a ledger in debt still allows one request per update. On the core's test network the first 10 minutes cost 1.66, and later ones 1.3 to 1.4.

**Failed attempt.** The leaky bucket of unbatched feeds ([field-11](field-11-redirect.md)), while the group is in debt. The first window of a hinted feed still cost 1.66.
Later windows fell to 0.6 for declared and sampled feeds, so that they skipped 70% of their updates, and `TestRedirectedFeedKeepsTheAverageCost` failed.

**To try next.** Charge the hops to `ItemExcess`, and find out why the first window's balance allows them.

**Test.** `TestRedirectedBatchOfAnIrregularFeedKeepsTheAverageCost` is expected to fail.
