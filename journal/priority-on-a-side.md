# What a side of a split spends its share on

All figures are simulated, from single runs.

## Sides from a quarter to two thirds

Such a side cannot pay for one request per update. Each feed spent its own surplus, and was then stale in turn, whatever its watchers.

**The limit.** A lease lasts 5 s beyond the next version, so a feed with a period of 2 s stays live with every third one. For periods of 2 to 12 s that is about 0.75 requests per update (computed), and a half may spend 0.73.

| 200 tabs, 100 prices: stale time once the surplus is spent | 50/50 | 65/35 | highest cost |
| --- | --- | --- | --- |
| each feed by its own balance | 36% | 17% | 1.47 |
| the most watched feeds get every version, and the others every tenth | 38% | | 1.15 |
| the same, but they skip the versions that no lease needs | 14% | 8% | 1.38 |
| **that, with the level that resists hidden watchers** | 17% | | 1.32 |

The line between the two is not the controller's threshold, which any router on its way can forge: every side would then follow every feed. It is the [audit's level](second-fetchers.md#forged-thresholds), for another fraction.
With a tenth of the tabs lying in thresholds, votes and watcher counts, the halves cost at most 1.44.

The order starts when the surplus is about spent, so a short split loses nothing. Any start keeps the bill, because the ledgers hold until then and the side spends less afterward.

Blind, sampled and batched feeds keep their own balance. If the less watched feeds stop while the others go on, the level follows only after 20 of their intervals.

## Sides under a quarter

Four anchors in six sides should cover 52% of them. They covered 37%: 5 s into the split the new roots refused a third of the anchors, and later listed members that could not pay.

| `six-sides`, 600 tabs: stale time from 10 to 60 s into the split | |
| --- | --- |
| before | 63 to 66% |
| a refused anchor registers first at the next call | 60 to 63%; the calls wait 15 s for the overlay's repair |
| **an anchor needs no holder's confirmation, because it has a budget of its own** | 52 to 58% |

Dividing the feeds by the sides' ranks on the tracker would cover 67%. It was not built: each change of the ranks gives a stopped version two more requests.

Four anchors that each make one useless request use up a version's 8. Blind feeds therefore had none at first, and anchors spread their requests over 5 minutes while the provider fails. That took one random schedule from 8% stale after its faults to 2%.

An anchor's request is charged 4, and about 2.7 sides make it. That spent the savings from which blind feeds stay live: from 6 to 10 minutes after a split of a minute, 3 to 5% of the time was stale, at a cost of only 1.0 to 1.1.
[savings-for-blind-feeds](savings-for-blind-feeds.md#after-a-split-into-small-sides) has the remedies.
