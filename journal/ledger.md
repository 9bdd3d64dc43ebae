# The request ledger

## Problem

In 0.1.0 the bill followed from tuned delays: a poll gap that stopped at 8 s, a table of retry delays, a budget for 8 providers. Any provider outside
the tuning broke the promise: 2.0 requests per update for gaps of 2 to 30 s, 1.99 for a ninth provider, 14 requests for one version after 12 crashes.
All figures here are simulated. "Model" is the single-feed model in `schedule/model_test.go`.

## Design

A token bucket cannot give "any 10 minutes": its burst comes on top of its rate. With a burst small enough to fit, a side of 30% is stale within seconds
of a split. So the ledger is a sliding window of 11 buckets of one minute. Only the newest bucket's start is a time. A merge aligns buckets by
rounding and compares sums from the newest bucket back, so that neither clock noise nor a request on a boundary is counted twice.

An update pays 1.46. A share of 0.7 costs 1.43 per update, which had to fit. A further 0.02 is usable in proportion to the share: without it a feed
leaves a split with a balance of zero, and every bucket that expires stalls it again.

## What failed

| first version | effect | now |
| --- | --- | --- |
| A feed in debt waited for old spending to expire. | It found no updates and so earned nothing. Model, gaps of 20 to 100 s: 0.41 requests per update, median delay 145 s. | The overdraft grows with the updates that are overdue, and the first request for a due version is always allowed: 1.15 and 29 s. |
| That request was capped by the overdraft of 8, for a tidier invariant. | In `mainnet.yaml` a feed at the cap stopped for 4 minutes after a missed slot. | Not capped. It lowers the average unless the feed is quiet, and then the limit per version applies. |
| That request was allowed once. | After the split in `outage.yaml` it met the provider's outage, and feeds stopped for 5 minutes: 29% stale at 1,000 tabs. | It recurs at doubling intervals, and the failure backoff no longer waits for a surplus. |
| Overtaken versions were credited when they were found. | The income of an outage lasted 10 minutes too long. 189 of 1,500 random worlds exceeded 1.5 per update plus 8. | They are credited to the time of publication. 15 remained after this and one smaller fix, most of them windows in which the feed had stopped. |
| A merge took the lower balance. | Every update that one peer had missed was lost to all, and a new member's short history erased the surplus. `mainnet.yaml`, 600 tabs, seed 2: 97.9% on time, 7.0% stale. | Spending is merged, and income is each peer's own: 99.95% and 5.2%, together with the next row. |
| A peer charged others' requests at its own share, also while that was zero. | Eight times the cost, spread by merging. | Such a peer charges 1. |

We first blamed the last two on the cost of probing. Printing every merge that lowered a balance by more than one request showed 2,632 of them in one run.

## Debt after a split

`outage.yaml` at 600 tabs, seed 1, each row adding to the one before. The targets are 9% stale and 93% on time.

| change | stale | on time |
| --- | --- | --- |
| a feed that has stopped gets no request while it is in debt | 9.5% | 91.2% |
| it gets one every 2 minutes | 8.6% | 92.2% |
| it can save those up, one for each 90 s, so that another feed can wake it | 8.3% | 92.4% |
| a feed offers savings only above a surplus of 8, and a request costs its fetcher's share in every ledger (not measured apart) | 6.9% | 94.1% |

With few routers and 1,500 tabs, three runs were 8.5 to 8.7% stale and 92.1 to 92.2% on time, which misses the target; a kept surplus of 4 or 8 made no difference, and it is now 4.
Most late updates follow the provider's outage and its throttling. One of the three runs bought a version 9 times, when four members on the degraded network started together twice.

The surplus of a quiet feed leaves the window while the split's spending stays, so its balance fell to -24 without a single request, and it waited 4 minutes after it had resumed.
One request per 60 s exceeded the quiet allowance in 1 of 1,500 random worlds. For a feed without a declared longest interval, saving up cost 1.6 per update in 2 of 1,000 steady worlds, so it cannot.

## Limits

- The check is made at each request, on the 10 minutes before it. If a feed then stops, later windows hold its last spending and fewer updates.
- Requests without an answer expire by the contract. If the feed has also stopped, and its fetchers keep crashing, a version can be bought more than 8 times:
  up to 11 in 8 of 1,500 random worlds, with 28 to 59% of the requests lost. Counting them for 10 minutes would instead stop a healthy feed for that long.
- A feed that stops during an outage, or while its fetchers crash, cannot be told from one that goes on. Its unanswered requests can exceed the average by about 8 more.
- A request is allowed if fewer than 8 have returned the current version. A lagging replica can still answer it with the previous one, which may have had 8.

## Pooled budget

`peak.yaml` needs blind feeds at 1.8 requests per update, which only the timed feeds' savings pay for. Moving them tab by tab is exact, but the same tab is
rarely a fetcher of both. So the sums are gossiped, and can be forged. The bound is the fetcher's own watch list: a feed gets no more than that tab sees its
other feeds save, at most twice its need. With no such feed, forged sums change nothing. In a mixed deployment they can raise blind feeds to the gap that keeps them fresh, and no further.

Gossip is push-sum, which needs no matching reply. Each message carries 8 providers in rotation, so their number is not limited.
