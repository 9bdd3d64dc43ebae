# A stalled node of a fast chain stayed live

Id: field-2. Found by the field tester (a model); the clients tester (a model) confirmed it for `call`, `balances` and wagmi.

A block time under 2 s became the timing `sampled`, which has no longest interval, and sampled feeds were exempt from every proof of lag.

The parser now passes the block time with each result, so no feed id changes: only a fetcher computes leases, and it has the declaration. The latest block is current for that long after its timestamp,
by the earliest arrival of any block or by `Date`. `safe` and `finalized` are exempt, because their timestamps are old by design.
We rejected using the timestamp as `as_of`: that would change how records are ordered in a reorg, and cost a second of each lease for rounding.

Any feed without a period or a hint now also measures its lag when a new version's publish time refutes the answer before (`lease/publish_lag.go`).
The first refutation shortens only its own lease, so one lagging replica does not make a feed that rarely changes stale.

Tests: `TestStalledOrLaggingNodeOfAFastChainIsNotLive`, `TestPublishTimesShowTheLagOfASampledSource`, `TestResultsOfASampledChainHaveItsBlockTime`, six shared cases.
Cost: a chain that makes blocks on demand is stale in its first gap (`freshness-5-7-idle-and-old-chains.md`). Without `Date`, a device whose clock is fast is live from the second sample.

## What remains

| | execution A | execution B | choice |
| --- | --- | --- | --- |
| no `Date` | The node is current, and the device's clock is 10 minutes fast. | The device is right, and the node has always been 10 minutes behind. | Live once blocks advance. `TestNodeThatAlwaysLagsWithoutDateIsNotLive` is expected to fail. |
| a sampled HTTP source without `maxIntervalMs` | The market has closed. | The provider has stalled. | Live, until a later publish time refutes it. |

`TestStalledSampledSourceWithoutMaxIntervalIsNotLive` is expected to fail for the second row.
