# full-1: short visits break both cost limits at full size

**Open.** Found by a simulation of 0.4.0 with 150,000 tabs and 2,000 feeds, whose visits last about a minute, over links with jitter, bursts of loss and pairs that cannot link.

| tabs | prices p99, s | stale, % | requests per update | most per version |
| --- | --- | --- | --- | --- |
| 5,000 | 10 | 6.1 | 1.33 | 6 |
| 15,000 | 12 | 8.7 | 1.39 | 6 |
| 40,000 | 14 | 15 | 1.49 | 6 |
| 150,000 | 51 | 26 | 1.54 | 16 |

These runs predate [limit-5](limit-5-shared-record-pointers.md), which may have flattered them, and the fixes of the ledger, the transport's queue and `get`.

**Cause.** Not traced. The excess requests are successful ones by many tabs, five of them within 70 ms, which suggests several elections for one feed. The busiest uplinks are full.

**Test.** None: no smaller run is known to break a limit.
