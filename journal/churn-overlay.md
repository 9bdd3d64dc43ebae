# Routers under churn, in a reload and after a surge

All figures are **simulated** single runs with seed 1, unless they say otherwise. Other parts of the core changed between the sections, so only the columns of one table compare.
*Visits* is `full-short-visits.yaml` with 5,000 tabs and 400 feeds, and *reload* is `full-redeploy.yaml` at that size. Both are much milder than the full size. Pairs are p50 / p99.

## Problem

Snapshots of all peers in `full-short-visits` (8,000 and 60,000 tabs) and `full-redeploy` (10,000) showed:

- Routers with 1 Mbit/s carried as many feeds as those with 5, and used 53 to 66% of their uplinks against 14 to 18%. Tickets and routes ignored both the rate and the path.
- The number of routers followed leaves, links and roots, but never bytes.
- 28 to 65% of the routers believed that the mesh was growing, because three joining neighbors are normal under churn. That withholds the confirmation of roots.
- A dial that cannot connect held its place in the table for 5 s, and 15 to 45% of all dials cannot.

## Design

All of it applies only from about 150 routers, or in a crowd. A smaller mesh needs every router, and loads none.

| choice | alternative | why |
| --- | --- | --- |
| An unfit router keeps its keys, and loses its leaves and transit routes | It steps down | A step down moves roots, which is what churn already does too often. |
| Fitness is a class of the measured rate, or a long path | the current load | Load would move routes back and forth. It decides only the number of routers. |
| The tab at the long path reports it | Each neighbor judges the link by its lowest round trip | That minimum outlives a change of the path: it found half of the long paths after 45 s, and the report finds all. |
| A penalty in bits of the distance, except next to the key | a second class of avoided links | A route then takes a weak router that saves a whole hop, and does not circle an unfit root. Every hop still makes progress, so the root is unchanged. |
| The class and the load are spare bits of the load report | new fields | Release 0.4.0 ignores them, and its zero means unknown, which is never unfit. |
| Growth is the joining neighbors beyond the lately lost routers | a higher threshold | A reload loses 3% of the routers a second, which no fixed threshold separates from a surge. |

A neighbor can claim a fast uplink, and so get more of the routes on which it makes progress, from a leaf nearly all. It can do no more with them than before: backups go around a parent that withholds.

## What each step gains

| *visits* | before | fitness, load and growth | and reported paths, short dial timeouts |
| --- | --- | --- | --- |
| busy routers | 27% | 5.7% | 7.2% |
| uplink in use on routers with 1 Mbit/s | 49% | 24% | 26% |
| routers that see growth | 11% | 0.1% | 0% |
| subscriptions of leaves that are placed | 67% | 71% | 75% |
| prices, ms | 803 / 3,635 | 822 / 3,425 | 700 / 3,333 |
| stale | 3.9% | 2.4% | 2.4% |
| first live value, p99 | 8.8 s | 8.3 s | 8.7 s |

| *reload* | before | both steps |
| --- | --- | --- |
| routers that see growth | 44 to 51% | under 0.4% |
| feeds without a confirmed root, two thirds through | 24% | 12% |
| prices, ms | 508 / 4,073 | 502 / 1,948 |
| stale | 1.2% | 0.39% |
| routers at the end | 1,981 | 2,326 |

All uplinks in *reload* are equal and few dials fail, so that gain is from the rules on growth and load.
`peak-500-feeds` at 4,000 tabs (seed 7) had prices of 440 / 732 ms and 78 kbps before all of the work on churn, and 437 / 753 ms and 78 kbps after.

**Not measured by itself:** any one rule within a column. The last four rules were derived from snapshots at 150,000 tabs, and no smaller run has the state that they address:

| rule | what the snapshots showed |
| --- | --- |
| An ample uplink admits leaves three times as fast | Arrivals and lost routers need about 1.1 admissions a second from each fit router (*computed*), against a limit of 1.25. 15,000 tabs had no router. |
| 13 leaves per router under churn, not 19 | Fit routers had 58 of 64 links, 9 of them in setup and 8 silent. |
| An unfit tab abandons a promotion that a crowd has drawn, unless the mesh grows | Those arrivals formed a permanent crowd, and a third of the routers were still weak. |
| A reload promotes only newcomers, and load promotes only down to 7 leaves per router | With 5, the routers overshot to 48,000. |

Promotion by load at first also slowed `peak` at full size: the placement after its warmup took the routers from 20,000 to 34,000, and prices to 631 / 1,881 ms against 578 / 1,520. It now needs lost routers, or 40 s of load after the last growth.

## The first step shattered the overlay of a surge

We had tried it on churn only. At 150,000 tabs the warmup's surge then left 45 roots per feed, against 7 before, and 34,000 routers. A surge to 24,000 tabs in 33 s showed the same: 24 to 48% of the routes ended at the root.

| cause | change |
| --- | --- |
| Leaves could fill a router down to 10 free links, but it answered a table's dial only with 12. Those dials walked up to 12 hops, and up to 70% got no answer in time. | A growing router keeps 24 links from leaves, and answers tables down to 6. An answered offer that has not connected after 2.5 s gives way. |
| Each false root invited more routers, which made more gaps. We had just allowed that with a reduced share too. | Reverted, and no such invitations while the neighbors grow. |
| Links that fell silent in full queues counted as lost routers, and hid the growth. | They count a third while the neighbors grow, and not at all if joining neighbors are two thirds of the table. |
| The short dial timeout may have ended handshakes that only waited in queues. | It is off during growth. |
| The estimate of the routers was four times too low. | Joining peers follow their lookups while their routers grow. |

At the same time the transport put lookups and offers first again, and the changes were not measured apart. With all but the last row, at 150,000 tabs, a router was the root of 8.3 feeds at 60 s (6.1 before the first step, 35 after it), and of 0.43 at 75 s (0.95 and 5.2).

### What failed: admitting tables

The router closest to a joining peer's id answered two such peers at a time, and a peer routed only after a lookup had found nobody new.

| surge to 16,000 tabs in 36 s, 11 and 19 s after it | routers | routes that end at the root | stale, 24 s after it |
| --- | --- | --- | --- |
| all build at once (kept) | 1,577 and 3,180 | 44 and 68% | 14% |
| with admissions | 263 and 281 | 82 and 75% | 40% |

The few routers stayed full, so half of the offers went unanswered, and the admitted tables were never completed. Only more routers end that state, and a wrong overlay that grows repairs itself within about 20 s.
Without the strict completion, admissions changed little (24,000 tabs), because routers with gaps admit peers of other routers' regions.

We also kept routers with many failed connections off the tracker. It did not separate symmetric NATs (33% failures against 13%, with few samples), and the first live value stayed at 7.8 s.

## What stands in the way

- **Crashes.** In *visits*, 93% of the routes end at the root, and 4 to 5% meet a router that has crashed unnoticed. Only 2 to 3% end at a gap, so better tables have little left to gain.
- **The first live value with short visits** is 7.8 s at p99 in *visits*. A fifth of the tabs have the long path, and need about 6 s at their median: 1.5 s for the tracker, 1.1 s for signaling, 1.9 s for the handshake, 0.6 s for the hello and 1.1 s for the update. The p99 of all is their p95, which has two lost packets. Only fewer round trips would help.
- **`cold-start`** still takes 24 s at p99 (its first 25,500 tabs). 290,000 subscriptions meet 1,000 to 4,000 routers, of which 79 to 88% are busy and up to a third congested, and the routers grow by only about 10% a second. The slowest 1% wait 16 s for their first update.
- **In a reload the routers' load hardly falls with their number,** because placement takes what is free: 63% with 31,000 routers at full size.
- **More routers return than left.** In a reload of 12,000 tabs, 2,500 resumed their role, 600 were invited as successors and 940 were drawn by crowds.
