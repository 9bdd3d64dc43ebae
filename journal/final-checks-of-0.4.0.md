# Final checks of 0.4.0

[Performance](../docs/performance.md) has the figures of every run that ended. This entry has the rest. All runs are simulated, and none was repeated for a better result.
They are of 1d110686 and d7f14d59. The later changes of the core are small fixes of `get`, of a root's links and of throttled retries, and no scenario was run again after the last two (a79caae8, 7e6e9bf4).

## A million tabs

| attempt | outcome |
| --- | --- |
| the full size at 79cdb226, on 24 shared cores, with `GOMEMLIMIT=80GiB` | It reached the limit after 6 minutes. We ended it after 16, and 176 core-minutes, without a result. |
| 30,000 to 300,000 tabs, on 32 cores and 64 GB | 525 s, and at most 23 GB of live heap. The promises held, and 8 of 9 targets. |

We chose the second size from the first attempt's resident memory, at 120 KB per tab. That was wrong: the live heap is 77 KB per tab, so the same machine had room for about 600,000.
The full size probably fits in 128 GB and half an hour of 32 idle cores. **So 300,000 is the largest size that ran, not the largest that fits.**

At 5,000 tabs the same scenario misses two targets by far: 20,000 feeds are then too many for the routers.

## What got worse

| run | before | now | what is known |
| --- | --- | --- | --- |
| `peak`, prices p99 | 899 ms at 8180ad49 | 1,174 | [One feed stalled.](latency-misses.md#a-stall-of-the-hottest-feed) The seeds differ, so neither a regression nor chance is shown. The p99 of the spread alone is 689. |
| `short-visits`, requests per update | 1.28 | 1.37 | Half of it is the price of [counting savings once](savings-for-blind-feeds.md), which took the stale time from 6.7 to 3.9%. |
| `mainnet`, on time, on one seed | 99.98% at 79cdb226 | 98.93% | All feeds recovered late from one empty slot, at 420 to 440 s. Two commits between had 99.71 and 99.90%. Not traced. |
| `no-leader`, worst feed | not run at this size | 56% on time | Feeds without timing are 5.5% stale, and all others 0.01% or less. At 1,000 tabs 79cdb226 and this release both have 100%. Not traced. |
| `field`, order books p99 | 4.1 s | 6.7 s | Other size and seed; 4.5 s of it is the fetch. Not traced. |
| `islands`, late or failed `get` calls | 37 to 39 at 300 tabs | 85 at 3,000 | Links have 4 s of latency, which is a known issue. |

**A replay of the stall did not stall.** It had the same commit and seed, but print statements, another worker count and another processor. We did not find out which of those changed the run.
