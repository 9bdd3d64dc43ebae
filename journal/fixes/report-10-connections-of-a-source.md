# report-10: the mesh opened two connections for feeds that fit on one

**Found by** the tester of public reports (a model). **Fixed for up to 20 feeds, and open beyond.**

**How it showed.** With 12 feeds, a `batch.limit` of 20 and a provider that allows one connection, one feed was live.

**Cause.** A group had room for 10 versions a second, whatever the limit, and nothing said so.

**Fix.** It has room for 20 feeds with at most one version a second, and for 10 versions a second of faster ones. The manual states that, and `doctor` prints the number of connections.

**Options.** `streams.yaml` at 2,000 tabs for 2 minutes, simulated, with the p99 in ms for each seed, against targets of 1,100:

| room of a group | fast feeds | prices |
| --- | --- | --- |
| 10 versions a second, in 0.4.0 | 1,024; 990; 1,016 | 1,094; 1,071; 1,019 |
| **20 slow feeds, or 10 versions a second** | 1,084; 953; 1,012 | 1,057; 1,048; 1,064 |
| 20 versions a second | 1,063; 1,132; 2,319 | 1,220; 1,214; 1,054 |
| 40 versions a second | 1,542 | 1,067 |

At 40 a holder's uplink of 1 Mbit/s queues, and one group exceeded the deployment's cap by 11% in a minute with a takeover. A whole `batch.limit` on one connection needs a holder that is chosen by its uplink.

**Test.** `TestTwentyFeedsShareOneConnection`. `TestAllFeedsWithinTheBatchLimitShareOneConnection` is expected to fail.

**Cost.** 1.04 requests per update in place of 1.03, because a takeover repeats more feeds.
