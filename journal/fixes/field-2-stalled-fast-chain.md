# A stalled node of a fast chain stayed live

Id: field-2. Found by the field tester (a model); the clients tester (a model) confirmed it for `call`, `balances` and wagmi.

A block time under 2 s became the timing `sampled`, which has no longest interval, and sampled feeds were exempt from every proof of lag.

The parser now passes the block time with each result, so no feed id changes: only a fetcher computes leases, and it has the declaration. The latest block is current for that long after its timestamp,
by the earliest arrival of any block or by `Date`. `safe` and `finalized` are exempt, because their timestamps are old by design.
We rejected using the timestamp as `as_of`: that would change how records are ordered in a reorg, and cost a second of each lease for rounding.

Any feed without a period or a hint now also measures its lag when a new version's publish time refutes the answer before (`lease/publish_lag.go`).
The first refutation shortens only its own lease, so one lagging replica does not make a feed that rarely changes stale.

Tests: `TestStalledOrLaggingNodeOfAFastChainIsNotLive`, `TestPublishTimesShowTheLagOfASampledSource`, `TestResultsOfASampledChainHaveItsBlockTime`, six shared cases.
Cost: a chain that makes blocks on demand is stale in its first gap (`freshness-5-7-idle-and-old-chains.md`).
That file also covers a node that has always lagged and sends no `Date`.

## A sampled HTTP source without `maxIntervalMs`

A closed market and a stalled provider give the same responses, and we had picked live. Stale for every rest would fail the feeds that change rarely, for which `sampled` is meant too.
So the feed's history decides (`lease/activity.go`): after eight versions with publish times that were each replaced within 5 s, no lease starts later in a version's life than any of those lasted.
A version that proves to have lasted longer suspends the rule for an hour.

Tests: `TestStalledSampledSourceWithoutMaxIntervalIsNotLive`, two shared cases. Cost: the first rest of a busy feed is stale until its next version, unless `maxIntervalMs` allows that rest.
The stall of a feed that has rested, or has no publish times, remains. `TestStalledSampledSourceThatHasRestedIsNotLive` is expected to fail.

`TestStalledSampledSourceWithoutPublishTimesIsNotLive` is also expected to fail.
