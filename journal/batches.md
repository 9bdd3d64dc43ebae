# Batches in the mesh

All figures are simulated, on `scenarios/watchlists.yaml`, unless they say otherwise. [batch-sources.md](batch-sources.md) covers the declaration and the drivers.

## Problem

One request per update is 30 million a day at peak, while providers sell hundreds of feeds in one request. A request must serve feeds that its fetcher does not watch,
and each feed must keep its own lease and its limit of 8.

## Design

| question | chosen | rejected, and why (not measured) |
| --- | --- | --- |
| the number of groups | A binary trie. A feed stays in the first group on its hash path that had a vacancy, so no state moves as the source grows. | A declared count: wrong at both 100 and 2,000 feeds. Splitting full groups: each split needs two new elections and moves every feed's count. |
| who knows that a feed is watched | Its root enrolls it when it is overdue, and withdraws it in answer to a publication. A healthy feed sends nothing. | Periodic renewals: 7 messages per feed and interval. |
| the election | A group is a feed with no tree, so volunteers, ranks, fallbacks and shares are the same code. | One shared shortlist with a round per feed: 40 results to 7 peers for each request. |
| each feed's schedule and lease | The unbatched `Plan`, `Evidence` and `Ledger` entries, in a table. Each item is encoded as its difference from the one before: 70 to 110 bytes. | One plan per group: it fails for unaligned and quiet feeds. |
| the holders | Each feed's own. | Those of the group: one uplink would start 40 trees. |

The trie does not compact. After a peak, a deep group lasts for as long as its feeds are watched.

## Group size

3,000 tabs, 100 s, seed 3, with `batch.GroupSize` changed for each run. Latencies are p50 / p99 in ms. One run each: the p99 of blind feeds varies by about 500 ms between seeds.

| size | requests per update | prices | chain_state | blind | on time | upload, kbps |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 0.113 | 873 / 1,706 | 754 / 1,458 | 1,761 / 3,133 | 99.98% | 61 |
| 24 | 0.088 | 1,051 / 2,145 | 889 / 1,562 | 1,906 / 3,575 | 99.99% | 61 |
| 32 | 0.060 | 1,162 / 2,075 | 1,062 / 2,039 | 1,913 / 3,555 | 99.97% | 61 |
| **40** | 0.051 | 1,214 / 2,509 | 1,125 / 2,123 | 2,065 / 4,411 | 99.96% | 63 |
| 64 | 0.031 | 1,583 / 2,849 | 1,408 / 2,361 | 2,097 / 4,807 | 99.83% | 65 |
| 100 | 0.030 | 2,019 / 3,917 | 1,646 / 3,193 | 2,385 / 5,299 | 99.77% | 74 |

Sizes 32 and 40 meet the targets for both cost (0.08) and timeliness (99.9%). At 40, 100 feeds form 3 groups. At 32 they form up to 7, which can exceed 6 requests per period.
Timed feeds therefore use 40. Blind feeds use 32, because their fetchers upload twice as often: on seed 12 that took their p99 from 4,895 to 3,463 ms, and all feeds from 99.86% to 99.98% on time.

## Missed speed targets

At 10,000 tabs (60 s, seed 11) the bill is 0.051 requests per update, and the promises hold. Prices have a p99 of 2,529 ms against a target of 1,500, blind feeds 3,845 against 2,800, and the mean upload is 60 kbps against 55.

| stage of a price, at 3,000 tabs and size 32 | p50 | p99 |
| --- | --- | --- |
| request to response | 345 | 1,109 |
| request to the feed's root | 822 | 1,787 |
| publication to display | 1,170 | 2,111 |

A response of 30 feeds has about 15 TCP segments, and the link model charges each lost one a round trip plus 200 ms. The records then wait for the fetcher's uplink and cross the overlay, where an unbatched fetcher has direct links to the tops.

1. **Smaller groups.** Size 16 costs 0.113 and still misses both latency targets.
2. **A lighter round.** At first the table went with the result to 7 peers, each record was sent twice, and any watcher could join any number of groups. Prices had 1,287 / 3,291 ms at 3,000 tabs, and the upload was 95 kbps.
   The table now goes to 3 peers, records go once, and volunteers are preferably routers with no other group. Together these gave 1,215 / 2,251 ms and 67 kbps at 5,000 tabs; they were not measured apart.
3. **Six polls per blind version** in place of five gave a p99 of 3,723 ms at 1,200 tabs, and broke the limit of 8; see below.

### The table went first

The most watched record of a batch should leave first, but waited 142 ms in the fetcher's uplink at the median. A log of the fetcher's packets showed why: the table's fragments, 15 to 30 KB for seven to nine peers, overtook the queued records.

| change, each added to the one above | prices | first hop, median | requests per update |
| --- | --- | --- | --- |
| before (5,000 tabs, 500 feeds, seed 51) | 806 / 1,586 | 267 | 0.067 |
| the records leave before the table | 699 / 1,506 | 145 | 0.067 |
| the same at 20,000 tabs and 2,000 feeds (seed 84202) | 754 / 1,830 | | 0.068 |
| a fast feed takes two places from 8 watchers, not 32, so that most responses fit TCP's initial window | 663 / **1,509** (target 1,400) | | 0.071 |

Lost segments are still half of the slowest 1%: one response in a hundred loses two. Four places from 256 watchers gained 70 ms before the first change, and cost 0.080, which is the limit.
A second fetcher would remove most of that tail, but the limit pays for it in only about a quarter of the groups (*computed*), and it was not built. In the last run the blind feeds, whose groups did not change, were 98.4% on time against 99.7%; that is not traced.

## Failures

| symptom | cause | rule |
| --- | --- | --- |
| 17 requests for one version at 600 tabs | The first tabs of the mesh were members of every group, and their results waited behind their own uploads. | A load limit per tab, and a result of one packet. |
| 9 to 11 requests, also without faults | A second group or component polled a blind feed that already used 7. | 5 polls in place of 6; none for a feed's first version in a group or within a minute of a split; a root that gets no answer repeats its enrollment only once it is confirmed. |
| blind feeds stale for 10 minutes | Duplicates used all 8 requests before the next version. | One more request once the contract says that the version is replaced. |
| a feed without a value for 3 minutes | A new member had the round and an empty table, which called for no request. | A member that lacks the table reads it. |
| two groups for one feed after an outage | The group's root did not pass on a withdrawal that it had already applied. | It passes on every one. |
| chain_state 99.3% on time | Most likely a record lost with a router, which only the next version replaced. | An enrollment with an older record makes a timed feed due. The same seed then gave 99.98%. |
| a blind p99 of 4.5 s | A clock error counted as a pause, and a share of 0.88 as a split. Both turn the polls off. | A margin of one spacing, and a threshold of 0.75. |

With the events of `winner-crash`, the promises hold at 30 tabs, and at 3,000 until `crash_holders`. That event crashes 800 holders of a mesh with about 300 routers, and the mesh collapses with or without batches:
37 and 39 probes failed in 90 s, and 94% and 66% of the last 10 s were stale. Crashing winners costs more with batches, because the winners are routers: 5% of the time is stale at 3,000 tabs.

## A ninth request after a split

A paused blind version had 7 requests before a split, one from the minority 0.75 s into it, and one 25 s after it. The majority's count of unseen requests was part of one group's table, and the record suggests that the feed
then joined another group with its tree's count of 7. An enrollment whose count predates a split now gets the same allowance. The test for that found a second case: a majority with a share of 0.9 counted nothing,
although the smallest side can make one request before it notices the split. The price is that more paused batched feeds stop for 10 minutes.
