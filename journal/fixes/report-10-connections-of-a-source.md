# report-10: the mesh opened two connections for feeds that fit on one

**Found by** the tester of public reports (a model). **Fixed for up to 20 feeds, and open beyond.**

**How it showed.** With 12 feeds, a `batch.limit` of 20 and a provider that allows one connection, one feed was live.

**Cause.** A group had room for 10 versions a second, whatever the limit, and nothing said so.

**Fix.** It has room for 20. The manual states that, and `doctor` prints the number of connections.

**Options.** `streams.yaml` at 2,000 tabs for 2 minutes, simulated, with the p99 in ms against targets of 1,100:

| versions a second | seed | fast feeds | prices | requests per update |
| --- | --- | --- | --- | --- |
| 10, in 0.4.0 | 1 | 1,024 | 1,094 | 1.028 |
| 10 | 1 | 1,020 | 1,000 | 1.028 |
| **20** | 1 | 1,031 | 1,168 | 1.045 |
| **20** | 2 | 965 | 1,057 | 1.041 |
| 40 | 1 | 1,542 | 1,067 | 1.040 |

At 40 a holder's uplink of 1 Mbit/s queues, and one group exceeded the deployment's cap by 11% in a minute with a takeover. A whole `batch.limit` on one connection needs a holder that is chosen by its uplink.

**Test.** `TestTwentyFeedsShareOneConnection`. `TestAllFeedsWithinTheBatchLimitShareOneConnection` is expected to fail.

**Cost.** 0.015 requests per update, because a takeover repeats more feeds.
