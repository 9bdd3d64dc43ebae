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

The floor for p99 is set by the provider's TCP tail: 360 ms on top of the upper quartile of the rest.

## The tail of fragmented content, and fewer links

Unless noted, runs are of `bench/scenarios/peak-500-feeds.yaml`, and a cell has seeds 1 and 2. A few versions of the hottest feed decide a run's p99, so we compare the *spread*: the time from a version's
first fetch to its display. A temporary log of every accepted update with its sender gave each late delivery's path, and we blamed the step that lost the most time.

`peak.yaml --tabs 30000 --duration 65s --seed 3` at b14810c had 2.1% of chain_state deliveries over 1,500 ms:

| largest loss on the path | share of deliveries | it cost, ms |
| --- | --- | --- |
| a replica, in which many routes end, got the content late | 0.76% | 750 |
| a lost TCP segment from the provider | 0.46% | 410 |
| a lost parent, replaced through the route | 0.31% | 900 to 2,100 |
| a first member that did not fetch | 0.12% | 980 |
| the root got the content late | 0.08% | 840 |
| a slow hop between placed watchers: lost fragments and queues | 0.08% | 570 |

We had expected the last row to be the first. Each row below adds to the one above; 100 ms of chain_state's p99 is noise, and 50 ms of its p97.

| change | prices spread p99, ms | chain_state spread p97 | p99 | links | upload, kbps |
| --- | --- | --- | --- | --- | --- |
| b14810c | 758, 682 | 1,077, 1,247 | 1,377, 1,475 | 28.0, 28.1 | 54.7, 53.4 |
| the root no longer waits for a copy that the fetcher never sent to the replicas | 701, 680 | 1,067, 1,118 | 1,248, 1,376 | 28.1, 28.1 | 54.0, 52.8 |
| links are merged, and a neighbor's slot may be 28% late | 697, 682 | 1,160, 1,103 | 1,398, 1,622 | 24.6, 24.9 | 52.7, 52.3 |
| subtrees ping a quiet parent before an update; a replica forwards what it stores at once | 675, 659 | 1,083, 1,090 | 1,314, 1,330 | 24.8, 25.0 | 53.5, 51.9 |
| a replica is an ordinary child for fragmented content | 676, 648 | 1,000, 1,111 | 1,277, 1,352 | 24.8, 24.9 | 53.6, 51.8 |
| tops and holders measure their first hop | 667, 659 | 984, 994 | 1,170, 1,381 | 25.0, 25.1 | 54.2, 53.2 |
| the fetcher's copies go first (on seed 1 also the ping of single watchers) | 660, 643 | 910, 910 | 1,054, 1,077 | 24.8, 24.9 | 53.7, 52.1 |

The last row without the fifth gave 1,194 and 1,239 at p99. All changes together (7abdd90), from publication to display, one run each:

| run | prices p50 / p99, ms | chain_state p50 / p99, ms | upload, kbps | links | dials per tab-hour |
| --- | --- | --- | --- | --- | --- |
| 6,000 tabs, 6 minutes, seed 4: before | 476 / 981 | 664 / 1,528 | 52.1 | 29.3 | 180 |
| after | 467 / 967 | 627 / 1,354 | 50.6 | 26.2 | 180 |
| `peak.yaml`, 30,000 tabs, 65 s, seed 3: before | 553 / 1,178 | 762 / 1,782 | 58.7 | 28.9 | 259 |
| after | 551 / 1,164 | 727 / 1,630 | 59.9 | 26.8 | 280 |

In a young mesh the repeated queries (0.9 kbps) and more moves cost more upload than the closed links save. [speed-misses.md](speed-misses.md) has the runs under churn, and [large-content.md](large-content.md) those with larger content.

**Keepalives are not the protocol's.** It sends none on an idle link. The 0.7 kbps per link are the browser's own connectivity checks, which a page cannot configure, so only fewer links lower them.
Of the 28.9 links at 30,000 tabs, 19.3 carried placed subscriptions and 6.7 were other links between routers, which the warmup had made 23% of the tabs.

Tried and not kept, on seed 1 unless two figures are given:

| attempt | result |
| --- | --- |
| an XOR parity fragment after messages of 2 to 4 fragments, for tops, holders and subtrees of 12 | chain_state spread p50 519 to 541, p97 1,077 to 1,255. Half a copy more delays every later child, to hide a loss on 4% of hops |
| the same for subtrees of 24, with paced fragments | p50 506 to 550, p97 1,067 to 1,255 |
| paced fragments, heaviest subtree first across feeds | p50 519 to 491, p97 1,077 to 1,162 |
| the same, passing on messages of 2 and 3 fragments as they arrive | p50 506 to 516, p97 1,067 to 1,178 |
| asking all neighbors at once to merge links, at half the tab's age, with 12% of slack | 25.6 links, and no less upload: the queries cost what the links saved. With 28%, 24.5 links |
| 34% of slack, and more frequent queries | 24.8 links against 25.0 |
| a popular feed's search waits for those of the tab's rare feeds | 241, 246 dials per tab-hour against 245, 241 |
| tabs with many feeds are less likely to become routers | 24.9, 25.1 links against 24.8, 24.9; no less latency |

## Two fetchers for the hottest feeds

Commit 233db9f has this design, and the next one removes it. The member of rank 1 sends its request together with the first, if one tab in 12 watches the feed and the feed's own ledger has a surplus.
A forged watcher count therefore breaks no limit. Short runs live on a new ledger's surplus, so they show about the gain of two requests in every round:

| | one fetcher | two |
| --- | --- | --- |
| versions of the hottest price feeds that took over 400 ms to fetch (four runs each) | 6 of 198 | 2 of 207 |
| their mean time to fetch, ms | 181 | 162 |
| prices, requests per update | 1.022, 1.026 | 1.057, 1.055 |
| prices p99, ms | 991, 1,019 | 1,026, 1,100 |
| upload, kbps | 52.7, 52.3 | 54.2, 53.1 |

The p99 of such a run is noise. We therefore computed it from the 30,000-tab run's spreads, with each delivery's fetch time drawn from all versions, or the lesser of two draws. The first and the last row bound the gain:

| second request | more requests for prices | p99, ms |
| --- | --- | --- |
| never | 0 | 1,132 |
| 85 hottest feeds, in the 46% of rounds that a ledger pays for | 3.9% | 1,085 |
| 39 hottest feeds, in every round, which no feed's own ledger pays for | 3.9% | 1,025 |
| all feeds, in every round | 100% | 965 |

**Not kept.** Within the ledger it gains about 45 ms and does not reach the target. It would also spend the surplus on which a side of a split stays live, on the very feeds that most tabs watch.
The third row needs transfers between the ledgers of timed feeds, decided by a watcher count that any peer can forge. It is the one known way toward 1,000 ms: a lost TCP segment is the largest loss in three of four price deliveries over 950 ms.

## Subtrees searched from the root

`headroom.yaml` (seed 9321) was stale 1.2% of the time, nearly all on one feed of about 378,000 watchers whose root kept changing. We guessed at a flood of volunteers after a wrong watcher count, and at loops.
Both were wrong: a count of the root's messages showed at most 11 claims a second, and 900 searches. The routers' limit exempted every search of a peer with children, because an entry might be in its own subtree.
Those searches grow with the watchers. The root was congested, its neighbors found it slow, and its successor got the same load.

Such a search is safe at any entry if it climbs until the subtree is twice its own. It now passes the same limit. Some 30 routes meet at the root, so the last hop passes one search a second while it has entries.
Entries, which serve eight searches each, travel a third as often.

The failure needs many watchers but not many feeds. Simulated, seed 1, with two feeds that every tab watches, sessions of 3 minutes, and two holders of each feed crashed at 30 s:

| tabs | rule | searches a second at the root | p50 / p99, ms | stale, % |
| --- | --- | --- | --- | --- |
| 100,000 | before | 100 to 240 | 701 / 1,481 (prices) | 0.18 |
| | after | 20 to 75 | 691 / 1,453 (prices) | 0.19 |
| 300,000 | before | 400 to 900 | 1,742 / 6,819 | 5.53 |
| | after | 50 to 160 | 744 / 1,823 | 0.19 |

The three parts were not measured apart. `peak.yaml` at 20,000 tabs is unchanged: prices 541 / 1,115 before and 536 / 1,099 after.
