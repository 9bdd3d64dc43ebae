# Trees of watchers

## Problem

In 0.1.0 a parent was the next hop toward the feed's id, with [shortcuts](shortcuts.md) on top. With [few routers](routers.md) that rule sends every
update through the routers. All figures here are simulated.

## Decision

A watcher takes the earliest free *slot*: the time at which a new child of some peer would get an update. Slots come from measured arrival times, so no
rule needs to know a link's latency or an uplink's speed. Each peer reports its subtree's earliest slot, and a search follows those reports.
In a model with exact reports the mean arrival time is within 10% of a global optimum, for at most 6 hops per search (`TestSearchesFillTheEarliestSlots`).

## Each change by itself

`peak.yaml --tabs 6000 --duration 2m --seed 7`, with its churn, on a build between d3447fd and f97709c. One run each: differences under about 40 ms at p99 are noise.

| variant | prices p50 / p99, ms | chain_state p50 / p99, ms | upload, kbps | links | dials per tab-hour |
| --- | --- | --- | --- | --- | --- |
| **chosen** | 502 / 1,087 | 699 / 1,723 | 70 | 26 | 230 |
| parent rule: the route, by key distance | 647 / 1,530 | 1,025 / 3,547 | 72 | 11 | 124 |
| parent rule: earliest slot, no reuse of links | 495 / 1,135 | 642 / 1,657 | 73 | 28 | 264 |
| no tops: fetchers send only to holders | 559 / 1,128 | 779 / 2,051 | 69 | 24 | 222 |
| loss: retransmission only | 512 / 1,121 | 679 / 1,851 | 71 | 26 | 246 |
| loss: every update twice | 513 / 1,103 | 674 / 1,754 | 85 | 25 | 254 |

The chosen rule for loss sends an update twice to subtrees of 12 watchers or more. It costs nothing measurable, and sending everything twice gains nothing more.
Reuse saves 2 links where the static model promised 8. The model gives each tab the best parent of the whole tree for several feeds; a tab can only ask the dozen neighbors that it has.

## Failures and wrong guesses

- **The frontier**, the slot that a newcomer should expect, was first 1.1 times the tree's mean arrival. Neighbors then offered ever later slots, and the mean followed them:
  608 / 1,643 ms at 10,000 tabs. Taking it from the subtrees' earliest slots gave 587 / 1,327.
- **A new root pushed its whole tree down a hop**, and every late subtree searched again. Tops fix that: fetchers send to them directly, so only their fallback parent changes.
- **Routers took parents by slot too.** A route could then pass through a leaf's own subtree, which needed a flag up the tree and a second subscription to stay free of loops.
  Routers spent 8 links on parents and 12 on children, were full, and so invited more routers: 27% of 10,000 tabs. We put them back on their routes, which removed the flag and gave 18%.
  That was the wrong half to remove; see the next section.
- **Every search then went to the root.** A router then passed on one per 500 ms, and sent the others to a watcher that had searched a few seconds before. That held up to 30,000 tabs.
- **Placing watchers before their first value**, to use the idle time of a cold start, gained nothing (544 / 1,384 against 544 / 1,317 ms) and cost 12% more dials.
- **2.5% of rounds lost their first member**, against 0.65% with routers only. We blamed the longer routes between leaves. A quarter were volunteers that one holder had listed and that had withdrawn,
  and most of the rest followed from lists that differed by those names. A fetcher now ranks only members that it has heard itself.
- **The first tabs of a mesh kept every popular feed's shortlist**, were routers, and had no links left for the tops: 56% of the links from fetchers to tops existed. Such members now give way early: 83%.
- **A crashed child attracted searches for 25 s**, until its link closed, and a crashed top was not replaced. Reports now leave out a child whose link fails.
- **A modified root had one long poll bought 15 times**, also before these trees. It called all watchers to volunteer, the honest holders were too busy to answer, and silence counted as consent.
  It now counts only if the tree shows that nobody fetches. Its unannounced results also used up the ledger; for long polls they are now ignored. At 5% such tabs: 4.4% stale before, 0.18% after.

## The design failed at full size

`peak.yaml --duration 2m --seed 9101`, 150,000 tabs, at 382c938: prices 719 / 2,993 ms, worse than 0.1.0, and one feed never on time. Runs up to 30,000 tabs had settled within 30 s, and we had expected the same.
Counters in a run of 60,000 tabs showed four causes:

- **Seven searches in ten reached the root, and 600,000 were dropped at congested routers.** An entry that had merely searched before was mostly not placed, so it sent the search back up. The origins then backed off for up to 96 s.
- **One late round made every watcher take a backup:** 480,000 subscriptions in 10 s, 1.4 million stray updates, and an unsubscription for each.
- **Routers held a fifth of all subscriptions on their routes.** Those took 420 ms against 240, and their relays added 44% to the update traffic.
- **Reports were as many as searches,** mostly of routes whose watchers were about to leave them.

The missing invariant was that no peer's load may grow with the number of watchers. `peak.yaml --tabs 60000 --seed 5`, first 40 s; each row adds to the one above:

| change | prices p50 / p99, ms | upload, kbps | links | searches dropped for congestion |
| --- | --- | --- | --- | --- |
| d749f27 | 596 / 1,652 | 80 | 23 | 656,000 |
| rate limits toward the root, announced entries, staggered backups, routers placed, reports unacknowledged (a16182b) | 555 / 1,283 | 65 | 27 | 235,000 |
| entry at a neighbor, and late subtrees search from their parents | 550 / 1,239 | 64 | 27 | about the same |

The second row's five changes were made together, but have separate counters: in the 10 s of the most placements, backups fell from 479,000 to 140,000 and reports by 83%; after 120 s, relayed updates had fallen from 42% to 22% of the watchers' own.
The third gains little here. It is for the steady state of a larger mesh, where 100,000 late subtrees searched through the roots in 10 s.

At 150,000 tabs (seed 11, first 50 s) the two rows gave 733 / 3,125 and 701 / 2,489 ms. What remained had three more causes:

| symptom | cause | change | gain |
| --- | --- | --- | --- |
| 6% of deliveries came from late positions, and their number grew | grants and dials returned along the search's path, through the tops; their queues made subtrees late, and those searched | a search loses its path at the top, and peers near it pass up one per 2 s | with the next row, 0.3% |
| the first 20 s were slow for everybody | the routers stopped growing only at 85 s, and subscriptions wait for that | [routers are invited ahead of a growing crowd](routers.md) | prices 614 / 1,503 ms in the first 20 s (seed 5) |
| one hot feed was late for a minute (40,000 tabs, seed 6) | its root changed; new watchers took all eight vacancies before the former tops knew, and filled the new tops with single children, so subtrees of 2,000 hung five hops down | vacancies wait for the former tops; heavy subtrees displace light children | late positions fell from 2.9% of deliveries to 0.02% |

Wrong guesses on the way:

- We expected pacing of fragments to shorten the tail of prices behind `chain_state`. Its own run was dominated by the hot feed above, and showed nothing. It stays for `large-content.yaml`, where prices now take 986 ms at p99.
- Routers that serve each other's small feeds, in a mesh of 250 routers, gained nothing (411 / 935 against 422 / 988 ms, within noise) for 7 more links. For large content it took blocks on time from 80 and 88% to 83 and 99.6% (200 tabs, two seeds), so it applies only there.
- A root listed six members of which four were not: the others were names from an earlier root. It called no volunteers, and the feed stopped for 10 s when the first member left. Holders now drop names that fetchers no longer list.

## What remains at p99

`peak.yaml --tabs 20000 --seed 3`, from 30 s after warmup. An update reaches a top or a holder 252 ms after its request is due at the provider, where two hops and the mean TCP delay make 175, and a watcher 248 ms later.
3.6% of price deliveries take over 850 ms from that due time, which is about a second from publication:

| cause | share of deliveries |
| --- | --- |
| a lost TCP segment from the provider (360 ms), on an ordinary path | 1.1% |
| the same with a missing direct link, or a copy after a repair | 1.0% |
| a watcher that is on its route: a router, or a leaf with no link to spare | 0.85% |
| a late slot | 0.3% |
| a first member that did not fetch; a new parent; lost packets in the tree | 0.14%; 0.1%; 0.1% |

The floor for p99 is set by the provider's TCP tail: 360 ms on top of the upper quartile of the rest. **Two fetchers for the hottest feeds were not built.** They would halve the first two rows, which we estimate at 50 ms
(the static model: 57 ms), for 3% more requests where prices have 2.5% to spare. A feed's own ledger cannot afford two requests per update, so the decision would rest on a watcher count that any peer can forge.
