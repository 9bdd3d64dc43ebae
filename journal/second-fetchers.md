# Second fetchers

All figures are simulated.

**Not measured by itself:** the three changes for the first minutes at full size, the audit by only the member that pays, and the margin of 12 ms apart from the faster decay of the shift.

**The problem.** 4% of the provider's responses lose a TCP segment and come 360 ms late, for every watcher at once. With one fetcher even ideal trees have a p99 of 899 ms at 150,000 tabs; with two for the most watched sixth of the prices, 668 (both computed).

**The design.** The two lowest tickets request together. The last fetcher decides that for the next round, from [the threshold](priority.md), and the second member checks it against its own copy.
The request costs nothing in its feed's balance, and the provider's other feeds give up that much of their savings, so the sum of the ledgers still bounds the bill when a split spends every surplus.
Charging the hot feed itself and granting it the savings is the same sum, but needs a bound on the grant that a tab can check, and a tab watches mostly hot feeds.

| change, by itself | run | prices p50 / p99 | requests per update |
| --- | --- | --- | --- |
| none | 1,500 tabs, 200 feeds, 10 minutes, seed 507 | 416 / 851 | 1.125 |
| budget 1.15 | | 410 / 805 | 1.140 |
| **budget 1.25** | | 402 / 766 | 1.232 |
| budget 1.35 | | 399 / 759 | 1.270 |
| none | 3,000 tabs, 500 feeds, 100 s, seed 504 | 417 / 859 | 1.113 |
| budget 1.25, at a later commit | | 406 / 758 | 1.227 |
| before the clock samples below | 1,000 tabs, 500 feeds, one fetcher, seed 502 | 415 / 909 | 1.118 |
| clock from the fastest samples, those of watched feeds too | | 419 / 951 | 1.115 |
| that, a margin of 12 ms for all feeds and a faster decay of the shift | | 404 / 912 | 1.131 |

The clock samples lowered the cost of hinted feeds from 1.013 to 1.008, and gain no latency beyond the noise. The shorter margin gains 11 ms of waiting, but 1 to 4% more requests come too early, so only feeds with two fetchers have it: 6 ms over all deliveries of a mesh of prices.

**What failed.**

- The excess counted a round twice when the optional request was answered first. Short mixed runs hid it. In a mesh of prices alone the hottest feeds were held back after two minutes, at a p99 of 2,447 ms; it is 754 now. Two fixes that assumed an order of the announcement and the result were incomplete.
- A small mesh has so few candidates that all fit, and its level of zero doubled every feed after a surge. The level is now never under the lowest candidate's.
- Sums over a minute kept a new mesh's first requests for so long that the budget was unused for 140 s.

**The first minutes at full size.** With 1,500 tabs the budget was used from the start, and with 150,000 hardly at all for 100 s. We guessed that the blind feeds held it back, and logged each decision of `peak` (seed 74121). There were three causes:

| cause | measured | change |
| --- | --- | --- |
| The duplicates of the growth had overdrawn the pool | no optional request from second 60 to 120, although the mean allowed 14 to 39 a second | The top 2% of the updates need no savings. That fits between the ledgers' 1.46 and the promise. |
| The threshold came with the periodic refresh | 21 s old at the fetcher | A change of a factor of 2 is passed on at once. |
| With 40,000 routers and 2,000 feeds, a router's audit has about four feeds | 17% of the fetchers refused, at a true cost of 1.11 | Those 2% need only the routers' median estimate of their level. |

From second 80 to 160 of `peak` at full size, the share of the timed deliveries with a second request was 7, 2, 0 and 29% per 20 s before, and 38, 34, 56 and 61% with all three (another seed). They were not measured apart.
Only the member that pays now audits, so a refusal no longer counts twice; that came after this run.

**Early requests** were 30% of the slowest prices at 8,000 tabs. A log of each first request against the provider's clock showed two causes (2,000 to 2,500 tabs, 200 feeds):

| cause | measured | change |
| --- | --- | --- |
| the shorter margin of two fetchers | both came too early for 1.2% of the hinted deliveries | Removed. The p99 of balances fell from 755 to 668, and that of prices from 770 to 760. |
| a member's first response had lost a segment, and was taken for its round trip | the next request left 180 ms early; 9 of the 13 early requests with one fetcher that we read | One sample counts only up to the other members' delay. |

**A hedged request** from the second member, when the first reports that its response is late, would arrive after 475 ms in place of 545, for 12% of a request. With 2,000 feeds, second fetchers already cover about three quarters of the deliveries,
so it would gain 10 to 15 ms at p99 (*computed*). Not built. A hedge by the first fetcher itself would share its TCP connection, and gain nothing.

## Forged thresholds

One router on the way can give every feed a second fetcher, at 2.0 per update. A bucket per tab would be a proof, but at full size a member has one feed, so its ratio is 1 or 2. The audit uses what holders see instead.

That audit alone is diluted, because few routers hold a feed and every liar claims to. So each router also derives, from the feeds that it watches, the level above which 30% of all updates lie,
and a feed under the agreed level gets no second fetcher. A feed stands for the inverse of its watchers, which makes a tab's popular feeds a sample of all.

| 50 tabs that all watch 6 feeds, a tenth lying; 3 or 4 seeds | requests per update |
| --- | --- |
| the holders' counts alone (1.40 with 2% lying, 1.46 with 4%) | 1.59 to 1.79 |
| and the median level | 1.14 to 1.28; with a fifth lying 1.18 to 1.30 |
| the same, if the liars also report one watcher for each feed that they relay | 1.49 to 1.55 |
| the 75th percentile of the levels | 1.15 to 1.21 |
| **the 67th, weighted by each router's number of feeds** | 1.16 to 1.23; with 200 tabs 1.18 to 1.27 |

With honest peers at full size, the level admits the top 290 of 2,000 feeds at nine peers in ten with the median, 100 with the 75th percentile, and 240 with the last rule (computed). At 1,000 tabs the first changed neither the cost nor p99.

The first audit counted fetchers' own reports and dropped the best one: 1.81 at 10%, because a lying leaf spoils its router. With honest peers the audit stops 0 to 2.5% of the tabs (3,000 tabs, 40 feeds).

**What stands in the way.** The slowest 1% are still mostly lost segments, of feeds under the threshold. Blind feeds take half of the budget.
