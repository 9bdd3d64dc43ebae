# T2: the simulator's limit of 8 left out failed requests, and its warmup was not billed

**Found by** reading the checker.

**Cause.** `max_fetches_per_version` counted the requests that the provider answered with a version. An abandoned or failed request has none, and both cost keys started at the measurement.

**Fix.** A request without a version counts for the version that was current when it arrived, as in the audit. The limit of 8 covers the warmup, and `warmup_excess_requests` bills the warmup against the average and the 8 requests of each new feed.

**Wrong guesses.** We had expected every outage of over a minute to fail the stricter limit. The provider goes on publishing in an outage, so the retries spread over its versions.
The first bill of the warmup used `updates`, which is only counted with pairs and so was 0: eleven of twelve scenarios failed it. It now counts the versions between a feed's first and last request.

**Tests.** `TestFailedRequestsCountTowardTheLimitPerVersion`, `TestWarmupIsBilled`. `TestCostKeys` had expected that its 429s did not count.
