# Shortcuts: links past idle relays

This is the design of release 0.1.0. [trees.md](trees.md) replaced it.

All figures are simulated, on `peak.yaml`, seed 1. Short runs measured 40 s, in which one late fetch of a hot feed moves the p99 by 50 ms or more, so only large differences mean anything.

## Problem

At 150,000 tabs prices took 753 / 1,321 ms (p50 / p99) against targets of 700 / 1,100. A route took 5.4 hops of 88 ms, and a tab carried 2.4 feeds for each that it watched.

## Options

| option | verdict |
| --- | --- |
| look two hops ahead in the routing table | on paper about 6.3 bits in two hops, which greedy routing already gets |
| the fetcher sends to the 16 closest routers, not 3 | on paper 0.8 hop fewer, less 30 ms of queueing, for 13 more links per member |
| one link per bucket, and all other links as shortcuts | a sixth of all pairs are on tabs with too many feeds for that, and would take 8.5 hops. They would set the p99 |
| each update advertises an ancestor with room | thousands of descendants would dial it at once |
| **a query climbs the tree while the subtree is at most 32 times the asker's** | built |

The ratio does two jobs. An ancestor can gain only about 32 children, and a query never reaches the root of a hot feed. The new link needs no rule of its own: the ancestor is closer to the
feed, so it becomes the parent, and the overlay is still there when it fails.

## Measurements

30,000 tabs:

| | prices p50 / p99, ms | upload, kbps | links, mean |
| --- | --- | --- | --- |
| no shortcuts | 685 / 1,360 | 80.8 | 38.3 |
| shortcuts from depth 3 | 604 / 1,173 | 78.2 | 46.1 |
| from depth 4 | 621 / 1,162 | 77.7 | 44.5 |
| ratio 16, 64 and 128 | 620 / 1,187, 615 / 1,177, 607 / 1,232 | 77.2, 79.1, 80.2 | 46 |

So each link buys about 10 ms at the median and 24 ms at p99, and its keepalive is paid for by the relays that drop out. The ratio hardly matters.
Feeds carried per feed watched fell from 2.4 to 1.6. Counting a subtree's size as extra depth, so that heavy subtrees go first, took 643 / 1,230 to 634 / 1,166 at 40,000 tabs with 0.4 links fewer; a third variant gave 646 / 1,362, which shows the noise.

At full size the first setting gave 674 / 1,223 ms with 49.7 links and 76.0 kbps, just over two targets. We gave up some links, and duplicates for subtrees of 8 to 11, to meet both. Over three seeds that gave 679 to 686 / 1,220 to 1,247 ms
and 47.5 links, but 75.7 to 76.4 kbps: the relays that came back cost as much as the keepalives had.

Counting who sent each message showed one more saving. After a long poll's result, the next news is a heartbeat 2 s later, but the update said that it was due at once. Every relay then
pinged, subscribed again and took a backup: an estimated 3 kbps per tab from 5% of the feeds.

## Where the rest goes

60,000 tabs, one-packet feeds, from the provider's reading of its clock:

| depth below a holder | share | p50 | p90 | p99, ms |
| --- | --- | --- | --- | --- |
| 1 | 3% | 320 | 440 | 750 |
| 2 | 15% | 410 | 580 | 860 |
| 3 | 30% | 500 | 700 | 1,030 |
| 4 | 35% | 590 | 800 | 1,270 |
| 5 | 15% | 670 | 890 | 1,340 |
| 6 | 2% | 750 | 990 | 1,430 |

A hop costs 88 ms against a floor of 84.5. The tail is three things: a lost packet (200 ms, a tenth of pairs), a lost segment to or from the provider (360 ms, 4%), and a parent, root or
fetcher that has crashed unnoticed (a second or more, an estimated 0.4%).

Two fetchers at once for the hottest 1% of feeds would remove the provider's tail from 40% of pairs for 1% more cost, and we estimate 60 ms at p99. We did not build it. If such a feed stops, its last version
has been bought twice and asked for twice before the backoff starts, and the limit of 8 has no room for that. A second request by the same fetcher would wait behind the same lost TCP segment.

`chain_state` (200 feeds of 2 to 8 packets, all at one instant) has a median 390 ms above that of small feeds at depth 4, which is queueing at relays. Ratios of 1, 3, 6 and 12 for large content, caps of 3 to 20 bits
on a hop's progress, and a first window of 3, 4 or 8 fragments gave a p99 of 2,135 to 2,973 ms with no order. We kept ratio 8 and window 8, near the best run. Parity packets were not tried, because loss is the smaller part.
