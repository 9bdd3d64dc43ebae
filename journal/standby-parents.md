# Standby parents, and the rest of the spread

All figures are **simulated**, with churn, in ms. The *spread* is the time from a version's first fetch to its display, which leaves out the provider's TCP tail.

**Not measured by itself:** the standbys apart from the feed lists, the number of first-hop relays apart from sending to the root first, and the preference for volunteers with free links.

## Problem and limit

At 150,000 tabs the spread of prices was about 430 / 706 (p50 / p99). Ideal trees on the same links have 307 / 470 ([where the time goes](where-the-time-goes.md)), and a p99 of 800 from publication leaves about 650.

A temporary log of every acceptance, with its sender and the receiver's state, gave each delivery's path. We blamed a delivery over 600 on its slowest hop or, if no hop took over 270, on the route or the depth.
At 10,000 tabs and 500 feeds, 2.1% were that late:

| cause | % of deliveries |
| --- | --- |
| a retransmission or a crash between placed watchers | 0.85 |
| a hop on the route: a new subscription, an orphan, or a tab without free links | about 0.8 |
| the root or a replica got the version late | 0.2 |
| a deep tree | 0.1 |

The first two rows have one thing in common: the watcher has a single source.

## Each change by itself

`A` is `bench/scenarios/peak-500-feeds.yaml` at 10,000 tabs. `B` has half its feeds at 20,000 tabs and `C` at 14,000, so a feed has about as many tabs as at full size. A cell covers the time from 30 s after the warmup, in one run
of seed 1. Upload, links and dials cover the whole run of 60 to 80 s, so they include the young mesh. Each pair of rows is from one build, and later pairs include the earlier changes. Differences under 20 at p99, or 25 dials, are noise.

| change | mesh | spread p50 / p99 | over 600, % | kbps | links | dials per tab-hour |
| --- | --- | --- | --- | --- | --- | --- |
| before | A | 316 / 661 | 2.08 | 52.6 | 24.3 | 238 |
| **feed lists and standbys** | A | 308 / 529 | 0.39 | 57.4 | 24.8 | 219 |
| before | B | 345 / 555 | 0.50 | 53.8 | 23.3 | 202 |
| **tabs with few feeds become routers** | B | 343 / 550 | 0.43 | 52.8 | 23.7 | 177 |
| before | B | 338 / 548 | 0.46 | 51.7 | 23.7 | 178 |
| **up to 20 first-hop relays, and the root first** | B | 322 / 532 | 0.33 | 52.7 | 23.9 | 196 |
| **and no acknowledgements under a standby** | B | 322 / 534 | 0.40 | 50.2 | 23.6 | 173 |

- The lists also cut a new subscription from 461 to 179 at the median, and a new tab's first live value from 2,395 to 2,255: its router asks an attached leaf, and not the route.
- Routers have few links for parents. Choosing them by their feeds halved those on the route, from 0.51% of the deliveries to 0.25%.
- **Standby copies of up to three packets** took the spread of `chain_state` from 615 / 1,203 to 614 / 967 (C), for 1 to 2 kbps. An earlier attempt with parity had failed because it delayed the later children. A standby is usually a leaf with an idle uplink.
- **As many relays for batched feeds** took their spread from 365 / 889 to 343 / 689 (12,000 tabs, 300 feeds). Most of that p99 is a few late publications, which vary from run to run.
- **Grants that return along the search.** In a tenfold surge half the grants were lost, because a leaf without a router has no address. The spread of that surge went from 360 / 968 to 326 / 903 (1,200 to 12,000 tabs).
- **Each of two fetchers starts with half of the relays:** 312 to 309 at the median, and nothing at p99 (8,000 tabs, 60 feeds, 1.3 requests per update). We had expected 15. Half of 20 copies take only 45.
- **Twice the slack for phones** took those on a cellular link from 14.5 to 12.6 kbps and from 9.7 to 8.5 links, with the same spread (`field.yaml` with 270 feeds, 12,000 tabs).
- Volunteers with room for the links to the relays are preferred. That was not measured alone.

## Options

| for | option | result |
| --- | --- | --- |
| finding a second source | asking every neighbor, as for slots | 0.7 queries a second before any standby, and a round trip before a first value. Not built |
| | **lists that each tab pushes** | 0.5 packets a second, and they made most queries unnecessary. Chosen |
| independence of the two sources | the parent's id, and a guess by arrival times about descendants | It covers only the last hop. Not built |
| | **the branch: one byte in each update** | The two paths share only the fetcher. Chosen |
| when it sends | on a pull at the update's deadline | A margin and a round trip, which is what a retransmission costs. Not built |
| | **always, when its uplink is idle** | It is first for 10% of the prices and 20% of `chain_state`. Chosen |
| watchers on the route | a dialed standby, or more links for routers | Both cost links. A standby at any router on the route shortens it as well, and under 0.2% of the deliveries are now late for a route |
| number of relays | one per doubling of the watchers, up to 8 | the rows above |
| | one per 48 or 64 watchers, up to 24, the root last | The median gained 5 to 12, and the young mesh lost: 690 against 607 at p99, because the root's copy waited for 24 others |
| | **one per 96, up to 20, the root first** | A doubling saves each watcher the same time in any tree, and costs links per watcher that fall with the tree. So the best count is proportional. Chosen |

## Failures and wrong guesses

- **Tighter placement** (12% of slack for reuse, a search from 25% late) gained 1 at p50 and nothing at p99, for 1.2 links and 2 kbps.
- **Looser placement was needed in small trees.** With more exact trees, no slot of the next level was within 28% of the frontier, and a subscription took 0.85 to 0.92 links in a test where it had taken 0.7. We first blamed outdated lists; sending them sooner changed nothing, and was removed.
  The slack is now at least that of a tree three hops deep, which gives 0.55 to 0.65.
- **Unacknowledged unsubscriptions** left relays subscribed for good when the last watcher's was lost, because no further update prompted another. Only those to a standby or a stray sender are unacknowledged now.
- **No ping ahead of an update under a standby** failed when both had crashed during a long period. Such a subtree now pings like a single watcher.
- **Members lacked 5% of their links to the relays and the root**, although they had room: they dialed only when a round ended, with the view of the round before. They now check on each tick.
- **A root that repeats an old record** made a sampled oracle stale in 14 of 300 small meshes, because its children pinged it before they took a backup. Treating the notice as proof of the failure left 2. One was a stagger of 6 ms that disabled the rule, and one a former root that no fetcher sent to.
- **Two unacknowledged copies are both lost once in 2,500 times,** and the staggered repair then took over 2 s. Such a watcher now subscribes again as soon as the update is overdue.
- **The root's two copies shared one packet,** because the transport bundles what waits for one link. A test of the fetcher's recipients showed it; no figure had. The rows above were measured with that fault.
- **Probing the parent earlier** (1,350 before the update in place of 900) made a departure of 30% worse, 0.99% over 700 against 0.78%: more parents crash after the ping. A second ping at 450 only won that back (0.84 and 0.72 against 0.78 and 0.67, on two seeds).
  Only subtrees, which need the time, now probe earlier.
- **A replica of large content waited 2 s for it** when the root trusted its report that fetchers send to it directly. The root knows what each fetcher did, and now decides by that.

## What remains

The limit is the greedy postal tree for each version's own size and watcher count, from one source with unlimited links and no loss (*computed*). At 8,000 tabs and 60 feeds:

| watchers | spread p50 / p99 | limit |
| --- | --- | --- |
| 64 to 255 | 271 / 553 | 212 / 272 |
| 256 to 1,023 | 291 / 521 | 244 / 355 |
| 1,024 to 4,095 | 331 / 526 | 294 / 393 |
| more | 339 / 465 | 313 / 337 |
| all | 313 / 518 | 277 / 386 |

- **The median** is 25 to 60 above the limit, most in small trees. An ideal fetcher serves 30 to 40 watchers itself, and each would need a link to every member.
- **The p99 belongs to trees of middle size,** whose watchers seldom have a neighbor with the same feed, and so wait for a retransmission. The same watchers are the tail of a mass departure, in which 0.7 to 0.9% of the deliveries take over 700.
  A dialed standby would cost them a link each. An offer that travels with the search would shorten an orphan's time on the route by a third; it is not built.
- **Upload** in C is 50 kbps, of which keepalives are 14 and acknowledgements with their transport's about 7. The standbys' copies and the lists cost about 7.
  An update's head could lose some 8 bytes, which is 2 of the median (*computed*).
- **A batch** has no second fetcher, and its response loses a segment in about a quarter of the rounds. That sets the p99 of `watchlists.yaml`.
