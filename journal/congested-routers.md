# Tabs with many feeds

All figures are **simulated**, from one run each unless stated. Two runs of one build differ by about 4 points of the live share.

**Not measured by itself:** the slots on existing links apart from dropping standbys; the limit on backups, the end of moves and the coarser reports; the lists apart from their increments; the best listed slot, the moves and the wait for the uplink; the numbering of subscriptions.

## Problem and limit

In `power-users.yaml`, 6,000 tabs each subscribe to about 150 of 2,000 feeds. 17% of the subscriptions were live at the end of the warmup, 36 s after the growth had ended.
In `order-books.yaml`, with 52 fast feeds per tab, books had a p99 of 5.9 s at 397 kbit/s.

On average a tab sends as many copies as it receives. For 150 feeds that is about 200 kbit/s with headers and acknowledgements, and 275 with keepalives and elections (*computed*). The mesh used over 600.

Following each stale subscription up its tree showed a peer that was not a child of its supposed parent, in 60 to 71% of all subscriptions. We took that for the cause, and planned one acknowledged set of feeds per link.
Counters refuted it: in a mesh of 1,500 tabs, 38 subscriptions timed out in a queue, 42,000 without watchers were declined by congested routers, and 590,000 were sent. The loss was a symptom of the load:

- **Nothing was placed:** 2 of 150 feeds per tab. Only placed leaves and roots offered slots, and no root had the uplink, so no tree could start. A router relayed up to three times what it watched.
- **Backups** and their routes were nearly half of the routers' children, although the root itself had no update.
- **Standbys** added 60 to 78 copies per router, and were requested and refused 13 times a second.
- The leaves sent 150 kbit/s and had 10 links, while the routers were full.

## Each change

`A` has 1,500 tabs with 120 of 500 feeds, and `B` 2,500 tabs with 120 of 1,000. Each row includes the changes above it.

| change | mesh | live, % | kbit/s |
| --- | --- | --- | --- |
| before | A, 16 s and 26 s after the growth | 68, 93 | 533 |
| slots on existing links, also at routers and on routes; no standbys | A | 61, 91 | 564 |
| **and few backups at once, no moves, reports only of large changes** | A | 78, 98 | 382 |
| that row without the new slots | A | 59, 91 | 461 |
| the lists choose whom to ask, and have increments | B, 18 s and 28 s after the growth | 30, 69 | 540 |
| **a loaded router defers first subscriptions** | B | 48, 85 | 477 |
| **searches may overdraw the repair budget** | B | 49, 87, against 47, 84; leaves have 26 links against 14 | 521 |

Before the last row, `power-users` itself was 75% live at the end of the warmup and 96% 30 s later. It was 3.8% stale in all, against a target of 2%, at 451 kbit/s. All promises held.

| `order-books`, 400 to 1,000 tabs | spread of books, p50 / p99, ms | kbit/s |
| --- | --- | --- |
| any slot, no moves | 703 / 1,530 | 275 |
| **the best listed slot, moves, and the wait for the uplink in a slot** | 450 / 976 at 400 tabs; 517 / 1,749 and 542 / 2,680 at 800 | 270 to 277 |
| **copies for single watchers wait for those of subtrees, and for deltas** | 477 / 1,237 and 496 / 1,404 | 270 to 275 |
| **fewer moves as a tab ages** | not separated from the noise | 260 to 268 |

At its full size, on a new seed, the scenario meets its targets for upload (248 kbit/s), stale time (0.02%), tickers (p99 1.6 s) and books on time (99.95%). **The p99 of the books is 3.8 s, against 2,** and 2.0 to 4.2 s in the reduced runs. The request alone has 1.5 to 2.9: the model's provider needs 360 ms for each lost segment of 22, and a slow response can delay or skip the next round.
The spread of the books at full size has a p99 of 3.2 s in the first 30 s and 1.6 s later. Its largest cause is a slow first hop, to a root or a holder, which is not traced.

## Two faults that the load exposed

- **An unsubscription could overtake a later subscription** and remove the child for good. These messages are now numbered.
- **A window took a longer path for its own queue.** A test added 140 ms to one tab's packets for good. Its window then stayed at the minimum, with a third of the uplink in use, and the full window kept a silent link from being probed.
  We first blamed the neighbors' queues, in which acknowledgements wait. Leaving those out only made the test fail less often, and 2,000 tabs with 120 feeds recover later (50% live against 62%).
  The window now stops at the bandwidth-delay product of a measured uplink. The test then failed under none of 12 salts, against 1 of 4. With 78 feeds in place of its 60 it fails under 1 of 6, which is not traced.

## What failed

| attempt | result |
| --- | --- |
| Routers report the use of their uplink. Admission counts bytes, and routes avoid a router that is far fuller than its neighbors | 78% live against 89%. Each moved link interrupts its trees |
| No subscription times out, an unanswered one is repeated without a token, and there are no backups under load | 3.7% stale against 7.9% at 900 tabs, but 10% live against 17% at 6,000 |
| No slots at a router whose measured use is over 60% | 90% live against 93%. A slot there replaces a route through it |
| Congested routers pass searches on | 83% live against 87% |
| Twice the gain for a move | nearly as many queries and moves |
| The rules apply to a tab with many feeds whatever its neighbors watch | In `peak` at full size such tabs lost their standbys, and 0.03% of all time was `loading`. The rules now hold between two such tabs |

## What stands in the way

Since [the savings are counted once](savings-for-blind-feeds.md), and with other changes, `power-users` is 3.1% stale (seed 85022): 1.2 points are first values, and most of the rest blind feeds, at 14%. Timed feeds cost 1.39 per update there, which leaves them little.

Routers multiply for 90 s after the growth, until three quarters of the tabs are routers, and each promotion moves roots and routes. Later routers route through the earlier ones, so a fifth of them stay congested meanwhile, with three times the
subscriptions from routers that the others have. Two thirds of the stale time is a deferred first value of a rare feed, which no neighbor has.
