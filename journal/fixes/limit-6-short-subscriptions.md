# limit-6, sweep-4: short subscriptions cost 2 requests per watched update

**Open.** Found by the limits tester (a model) and by random simulations.

**How it shows.** Ten tabs page through 60 feeds without timing, each for about 6 s. Ten minutes cost 1.9 to 2.0 requests per update as the report counts them, and 0.72 per version that the provider published.

**Cause.** The ledger credits versions that were published while nobody watched, and each new subscription needs a request. The report counts only updates that a tab has watched.

**Why it is open.** The ledger, the checker and the promise must count the same updates: those published while a feed is watched, and once the one that was current when its first watcher came. That changes a checker as well as the ledger, and has not been tried.

**Test.** `TestShortSubscriptionsKeepTheAverage` is expected to fail.
