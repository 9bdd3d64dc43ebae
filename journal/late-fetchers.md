# Late fetchers

All figures are **simulated**, from one run each, in ms.

**Not measured by itself:** the term of 20 minutes; the short step after a deadline apart from dropping the reservation after a crash; at 10,000 tabs, the shorter wait of members that no fetcher has listed.

## Problem and limit

At 150,000 tabs, a late request or a fallback was [half of the slowest 1%](where-the-time-goes.md) of prices. The limit is a request at the due time for every version whose fetcher is alive at that time.

We logged each request that found a new version, with the members ahead of its sender and what had become of them (8,000 tabs, 300 price feeds):

| why a version's request was over 250 late | % of versions |
| --- | --- |
| the first request came too early, by the estimate of the provider's clock | 1 to 2.5, and 17 in new feeds |
| the provider's TCP tail | about 2 |
| the first member had resigned, or the members' lists differed | 0.3 to 1.4, most in a young mesh |
| the first member had crashed | about 0.5 |

The first belongs to the [schedule](scheduling.md). The last two cost a step, which was 400 to 800, because a message between two members crossed about four links.

## Options

| option | result |
| --- | --- |
| A shorter step on the same routes | Not built: an announcement that arrives after the step is a second request. |
| **Messages through the root**, which has a link to every member | Prices 520 / 1,203 to 505 / 1,161 (p50 / p99), and 1.038 to 1.023 requests per update. A tab gets half the result packets. Chosen, with one copy on its own route, and own routes for all once a copy is missed. |
| **The first member reports that it is ready**, about a second before the due time, and the steps of silent members pass before that time | 509 / 1,126. Lateness by members fell from about 1.2% of the versions to 0.15%. Chosen for feeds with 32 watchers or more. |
| The same, without ranking a member by its report | 1.062 requests per update in a young mesh against 1.036: members whose lists differed each went first. |
| Links between the members of the feeds that have two fetchers | With 20% of the fetchers crashing, a p99 of 15,327 in its one run: the other feeds keep the long step. |
| **Links between the members of all timed feeds with 32 watchers or more**, and a step of 1.25 round trips | The wait after one crash fell from 700 to 1,100 to quartiles of 537, 567 and 737, for 0.2 links per tab and 13 dials per tab-hour (4,000 tabs, 100 feeds). Chosen. |

A member now stays for 20 minutes, not 4, because each new one dials the root, the members and up to 20 relays. We did not measure that by itself.

## Constant crashes

In `winner-crash` a fifth of the fetchers crash for two of its five minutes: 4% of those versions have two crashes in a row, and 0.8% three. A crash shows only as a missing result, which takes 185 to fetch and up to 180 to arrive behind the first-hop copies.
At 490 per crash, the p99 of the five minutes is at best about 1,500, and the target of 1,300 needs 390 (*computed*).

| change, each added to the one above | versions fetched over 800 / 1,300 late, % | duplicates without crashes, % |
| --- | --- | --- |
| before (4,000 tabs, 100 feeds, crashes throughout; 2,000 tabs without) | 9.0 / 3.0 | 0.5 |
| the short step after an announced deadline needs no link to all those ahead, and crashed requests call for no [reservation](reservations.md) | 6.7 / 1.7 | 0.7 |
| a deadline of 1.25 times the usual response time, not 1.5: 440 per crash | 6.0 / 1.5 | 1.0 |

A still shorter wait would expire before the root's copy of a lost result, and each percent of duplicates takes a twelfth of the second fetchers.

The ledger also spaced requests by 3 s after the third crash. Without any such wait (*Let the next member request at once after three crashes in a row*, reverted), versions over 4 s late fell from 0.24 to 0.11%.
But members that withhold their results then used up the limit before the root could replace them, in 11 of 32 runs. The wait now starts at the fourth crash, with which none of 48 runs fails.

| crashes after the fetch throughout | prices p99 | blind feeds stale |
| --- | --- | --- |
| 0.3.0, 5,000 tabs, 200 feeds, 150 s | 2,977 | 3.6% |
| the same with the two changes of the table | 2,383 | **13%** |
| those at 150,000 tabs, in the first minute after the growth | 6,251 | 17% |

All five minutes at 150,000 tabs (seed 84301, with the wait from the fourth crash) have prices at 509 / **2,225**, of which 1,676 are to fetch, against 2,627 in 0.3.0. They are 99.64% on time and 2.93% stale, both barely within their targets, and blind feeds have most of the stale time.

## A reload of all tabs

In `redeploy` at 10,000 tabs prices had a p99 of 3,167 (target 2,500), and 93% of the slowest waited for a fetcher. Many lists then have only members that no fetcher has listed, and those waited two steps for a fetcher that might not know them.
With reservations they need to wait only beside a ranked member. At 3,000 tabs, on two seeds, the versions fetched over 1,300 late fell from 2.3 and 2.1% to 1.4 and 1.0%; the p99 went from 2,185 and 2,859 to 2,507 and 2,145. At 10,000 tabs the same seed then had **3,859**, of which 2,967 are to fetch, and 0.58% of stale time against 1.03%. Other changes lie between those two runs, and the tail at that size is not traced.

## What stands in the way

- **The pool paid blind feeds nothing while fetchers crashed** ([corrected since](savings-for-blind-feeds.md#under-churn)). A round with a crash counts as overdrawn at once, and a feed with a small surplus offers nothing, so the net offer is about a third of the true savings. Crashed fetchers' requests also reach no sum, so the mean looks like 1.14 while it is 1.36.
- **`short-visits`** has a p99 of 3.2 to 3.7 s to fetch at 1,500 tabs. Its members' steps are 0.8 to 1.8 s, because a fifth of the links are slow. Keeping tabs with slow links from volunteering lowered the cost from 1.34 to 1.29, and not the tail; it was not kept.
