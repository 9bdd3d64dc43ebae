# T2: the simulator's limit of 8 leaves out failed requests, and its warmup is not billed (open)

**Found by** reading the checker.

**Cause.** `max_fetches_per_version` counts the requests that the provider answered with a version. An abandoned or failed request has none, and both cost keys start at the measurement.

**Not tried yet.** Counting every failure toward the current version would fail each outage of over a minute, in which a feed retries every 5 to 10 s. A request that the provider answered and the tab abandoned should count; the trace would need its version.

**Test.** `TestFailedRequestsCountTowardTheLimitPerVersion`, expected to fail.
