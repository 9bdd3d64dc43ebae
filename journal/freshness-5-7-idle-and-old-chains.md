# An idle fast chain was stale, and an old node without Date is live

Ids: freshness-5, freshness-7. Found by the freshness tester (a model), in the fix of field-2.

**5.** A chain that makes blocks only on demand looks like a stalled node, until its next block: a stalled node resumes with old timestamps or many blocks, and an idle chain with one block and a new timestamp.
Such a pair suspends the block time for an hour. `Date` also counted against a chain whose blocks arrive 3 s after their timestamps; it now does only beyond 5 s.
Tests: `TestStalledOrLaggingNodeOfAFastChainIsNotLive`, and two shared cases. Cost: the first gap is still stale, a stall of a chain that idles is not marked, and a node that has always lagged by under 5 s is late by as much.

**7** has no fix that keeps a device with a fast clock live. `field-2-stalled-fast-chain.md` has the pair of executions and the test.
