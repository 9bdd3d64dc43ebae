# Short visits and a redeploy at 150,000 tabs

Figures are **simulated** single runs with 150,000 tabs and 2,000 feeds, unless marked. Pairs are p50 / p99. The simulator has no CPU or disk time.
Each change's own gain is in the entries for the [overlay](churn-overlay.md), the [trees](churn-trees.md), the [elections](churn-elections.md), the [transport](churn-transport.md) and the [bill](churn-cost.md), from smaller runs. No change was run alone at full size.

## The time beside the limit

| | 0.4.0 | now | target | limit (*computed*) | p99 over the limit |
| --- | --- | --- | --- | --- | --- |
| short visits: prices, s | 2.5 / 51 | 0.72 / 3.10 | 3 | 0.47 / 0.9 | 3.4 |
| first live value, s | 4.1 / 57 | 2.9 / 8.5 | 7 | 1.85 / 7.3 | 1.2 |
| stale; requests per update; most per version | 26%; 1.54; 16 | 1.7%; 1.27; 5 | 4%; 1.4; 8 | | |
| redeploy: prices, s | 0.62 / 15 | 0.62 / 6.4 | 2.5 | 0.44 / 0.8 | 8 |
| first live value, s | 2.8 / 20 | 2.7 / 10.0 | 6 | 1.85 / 2.7 | 3.7 |
| stale; requests per update; most per version | 6.7%; 1.19; 6 | 2.5%; 1.21; 5 | 1.5%; 1.35; 8 | | |

The runs of 0.4.0 had seeds 91003 and 91001. The new ones are 7688b58e with seed 92101, and 32343610 with 92102. Both kept all promises, the warmup included.

The other scenarios at full size kept the promises too (18a7e860, seeds 92103 to 92106):

| prices, ms; first live value p99, s | 0.4.0 | now |
| --- | --- | --- |
| `peak` | 520 / 930; 3.5 | 509 / 877; 3.6 |
| `spike` | 542 / 1,766; 6.3 | 511 / 1,383; 5.5 |
| `cold-start`, 4 minutes | 550 / 6,000; 25 | 535 / 3,927; 22.9, against a target of 12 |
| `full-faults` | 540 / 20,000; 62 | 568 / 20,111; 63 |

The limits start from [those of `peak`](where-the-time-goes.md#the-time-beside-the-limit): 435 / 615 to 670 ms for a price, and 1.85 / 2.7 s for a first value.

- **Short visits.** A fifth of the tabs have a path of 250 ms, so an ideal tree makes them its leaves and adds 170 ms and 30 ms of jitter at p99. A second copy hides each crash.
  Their join is the same 11.5 round trips, or 5.8 s. The p99 of all joins is their p95, which has two lost packets of 0.75 s each. **So the target of 7 s is under the limit** of this handshake.
- **Redeploy.** Tabs close gracefully, so the slowest 1% pay one more round trip for a new parent.

## Where the time goes

Prices, in ms from publication, when half, 90% and the last of the sampled deliveries had passed each phase. *Before* is 652e28cd, which has the fixes of the ledger, the queue and the record cache.
Its short visits are only the first 30 s (seed 92003), which cuts off the tail. Its redeploy has 30,000 tabs (seed 92002), because the breakdown of the full size did not fit in 64 GB at that time.

| phase | short visits, before | now | redeploy, before | now |
| --- | --- | --- | --- | --- |
| the request leaves | 264 / 10,542 / 29,995 | 54 / 119 / 55,486 | 51 / 144 / 24,297 | 59 / 154 / 26,112 |
| the fetcher has the version | 510 / 10,542 / 29,995 | 155 / 280 / 55,559 | 159 / 329 / 24,407 | 167 / 308 / 26,222 |
| the first hop has it | 715 / 10,542 / 29,995 | 250 / 440 / 55,672 | 264 / 486 / 24,517 | 278 / 461 / 26,326 |
| displayed | 4,188 / 12,955 / 29,995 | 720 / 1,363 / 60,687 | 543 / 2,077 / 26,715 | 614 / 2,164 / 27,378 |
| displayed, p99 | 22,612 | 3,094 | 10,164 | 6,348 |
| hops, p50 / p90 | 9 / 16 | 6 / 10 | 4 / 8 | 4 / 9 |
| **up to the 90%:** propagating | 24% | 77% | 63% | 61% |
| queueing, and sending | 14% | 11% | 22% | 24% |
| waiting for the due time and the provider | 2% | 10% | 11% | 11% |
| waiting for a later version, or a connection | 38% | 0% | 0% | 0% |
| waiting for a repair, a retransmission or another fetcher | 22% | 3% | 4% | 4% |
| **the slowest 1%:** the tab had no live value yet | 51% | under 1% | 1% | 1% |
| no tab had fetched the version, or one did late | 12% | 37% | 96% | 94% |
| it had not arrived, or came by a repair | 37% | 42% | 4% | 4% |
| a router's send window | 0% | 14% | 0% | 1% |

| a first live value, p50 / p99 in each phase | short visits, before | now | redeploy, before | now |
| --- | --- | --- | --- | --- |
| tracker | 527 / 2,279 | 527 / 2,280 | 505 / 900 | 505 / 890 |
| signaling | 504 / 1,790 | 504 / 1,878 | 496 / 878 | 496 / 875 |
| first link | 800 / 3,337 | 804 / 3,231 | 588 / 938 | 589 / 940 |
| subscription | 2,081 / 20,778 | 281 / 882 | 240 / 557 | 267 / 501 |
| first update | 484 / 11,607 | 600 / 3,549 | 690 / 5,978 | 705 / 5,667 |
| lease | 0 / 15,657 | 0 / 914 | 0 / 10,758 | 0 / 5,070 |

## What the baseline showed

Snapshots of every peer showed a feedback loop in the routers, which no phase names. With short visits at 60,000 tabs, routers were 13% of the tabs and carried 87% of the subscriptions.
Each had 316 children, a third of them without a watcher, and 15 of its 128 repair tokens. So repairs waited, placement stopped, and the load stayed.
At 150,000 tabs the warmup's surge also left 7 roots per feed, and a sixth of the feeds had several confirmed ones, which is where the excess requests came from.

Runs of 5,000 tabs showed each cause, but hid two effects. The first changes together cut their p99 and shattered the overlay of the full-size surge, and promotion by load slowed `peak` only at full size.
The first 48 s of a full-size run cost seconds, because few tabs have arrived, and already show whether routes end at the root.

## What stands in the way

- **Short visits miss 3 s only in their first 30 s.** The p99 of prices in each 10 s is 4.7, 4.2, 3.3, 2.9, 2.6 and 2.9 s, and then 2.1 to 2.4 s. The warmup's last 75,000 tabs arrive within 3 s, 36 s before the measurement, and their trees are still being placed.
  What remains later is a watcher with one source, six hops, and a crash that takes two timeouts to notice.
- **A redeploy's tail is the fetch at the end of the reload.** The p99 in the four intervals from its start is 2.7, 6.3, 11.9 and 7.6 s. In an earlier run of this work, only 5% of the subscriptions were placed by then, 85% of the routers were busy, a feed had 1.9 roots, and 6% had no member.
  An empty shortlist waits for a confirmed root, and a new member for a reservation, because a tab that may not be alone must not pay.
  That run (a8a42a1b, seed 92004, first 70 s) had a p99 of 5.6 s, and 6.9 s for a first live value, so **the later changes made a redeploy slower.** It started with 35,000 routers and not 20,000, and lacked the rules that keep the limit of 8. The two were not separated.
- **`cold-start`** has 290,000 subscriptions on 1,000 to 4,000 routers, which grow by only a tenth each second.

Reaching 2.5 s in a redeploy probably needs roots that outlast a reload, such as a router that keeps its id, or subscriptions that bypass the routers from a tab's first second. Neither was built.

## Attempts at full size that were not kept

| attempt | run | result |
| --- | --- | --- |
| In a reload, routers invite newcomers at once, down to 4 leaves each | redeploy, seed 92102 | In the worst 10 s all feeds took 2.4 / 11.2 s against 2.9 / 12.1, and the most stale time was 9.5% against 13.3%. First live values took 9.4 s against 10.0. It left 50,000 routers against 37,000. |
| Newcomers hold back their subscriptions for 6 s, not 20 | `cold-start`, first 75 s, against 100 s | First live values took 18.8 s against 23.5, and prices 6.2 s against 10.6. |
| the same | `peak`, first 40 s | Prices took 631 / 1,881 ms, against 598 / 1,552 on a later commit without it, and 41% of the routers were congested after the surge against 14%. |

## Real WebRTC

**Measured** with `fetchmesh cluster bench/scenarios/NAME.yaml`: 300 processes on 32 cores, 7296ca5c and the new commit alternately, on three seeds. All 18 runs kept the promises. A mesh of that size has few routers, and does not use most of the overlay's new rules.

| | `real-short-visits`, 1390ed64, seeds from 92100 | the same, 32343610, from 92106 | `real-reload`, 7688b58e, from 92103 |
| --- | --- | --- | --- |
| prices p50, ms: 0.4.0 | 927, 679, 643 | 654, 761, 717 | 504, 476, 485 |
| new | 688, 606, 574 | 612, 624, 549 | 496, 475, 472 |
| prices p99, ms: 0.4.0 | 3,315, 2,815, 2,133 | 2,753, 3,883, 3,391 | 1,219, 1,031, 1,251 |
| new | 3,699, 2,371, 2,569 | 3,475, 3,671, 2,535 | 2,059, 1,019, 963 |
| stale, %: 0.4.0 | 1.43, 1.80, 2.25 | 2.94, 3.36, 2.85 | 0.53, 1.04, 0.04 |
| new | 1.04, 0.46, 1.68 | 0.50, 1.42, 0.65 | 0.18, 0.30, 0.07 |
| requests per update: 0.4.0 | 1.43, 1.41, 1.32 | 1.31, 1.34, 1.34 | 1.21, 1.17, 1.21 |
| new | 1.22, 1.20, 1.22 | 1.26, 1.22, 1.23 | 1.18, 1.18, 1.19 |
| first live value p99, s: 0.4.0 | 6.4, 6.7, 5.9 | 6.4, 7.0, 5.9 | 3.1, 3.1, 3.0 |
| new | 6.5, 6.9, 6.5 | 5.9, 6.3, 6.3 | 3.0, 3.0, 3.1 |

**The p99 shows no gain at this size,** and is higher on four of the nine seeds. With short visits the median, the stale time and the bill are better on all six, and tabs make up to a tenth more links.
The host was overloaded in both runs of seed 92100. Timers ran over 100 ms late in six runs of 0.4.0 and two of the new code, which may favor the latter.

## Mixed releases

The tester of mixed releases (a model) ran native peers as processes, on a contended machine, with 7688b58e unless stated. The meshes of 12 had nearly full uplinks. Mixed meshes kept one bill, and no run had a false content or a failed `get` by hash.

| mesh | requests per update; most per version | failed checks |
| --- | --- | --- |
| 12, with 0.4.0, no fault | 1.03; 4 | 20 of 3,691 versions unsaved, and one unconfirmed `get` |
| the same, with b5d1b0a1 in place of the new code | 1.02; 4 | 126 of 3,785 unsaved |
| 12, with 0.4.0, all faults and upgrades | 1.02; 4 | 865 of 11,428 unsaved, 104 stalls, 3 outdated first values |
| 12, kills, closes and pauses | 1.01; 5 | 165 of 7,299 unsaved, 21 stalls, 3 outdated first values, one incomplete `get`; 53 late leases, because the starved provider published early |
| 42, with 0.4.0, fetchers killed | 1.31; 7 | none |
| 42, 32343610, fetchers killed | 1.24; 7 | none |

The outdated first values are `mixed-1`. Two leads are not traced: with full uplinks one fetcher's results reached nobody for a minute, and during a pause one `get` without a hash omitted a saved content that two reachable holders had.

## Random mixes

Twelve seeded scenarios mixed short visits, surges, reloads, slow phones, order books and 2,000 batched feeds. Nothing was tuned on them. Each [ran once](churn-mixes.md) on b5d1b0a1 and on 18a7e860, with 1,000 to 2,000 tabs.
The new code kept the promises in all, and the old code in 11. Stale time and the median of prices fell in all, and their p99 in 10. Order books were slower in one, and blind feeds are polled more.
**A reload with 2,000 batched feeds is still 32 to 68% stale,** with first live values of 41 to 50 s. That is not traced.
