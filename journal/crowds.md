# Crowds and reloads

All figures are **simulated**, from single runs while other parts of the core were changing, so only the rows of one table compare. Pairs are p50 / p99.
[Founding together](founding.md) covers the case in which no router is left.

**Not measured by itself:** the stored role, the invitation of a successor, the further offers after unanswered ones, and the deferral apart from counting waiting leaves as load.

## Problem

In `spike`, 95% of the slowest prices went to tabs that were still joining, and the first live value took 24.6 s at p99 ([where the time goes](where-the-time-goes.md)).
A newcomer deferred its subscriptions for up to 20 s while the routers multiplied, because routers that serve and build tables at once do neither. In `redeploy` every router came back as a leaf, the mesh collapsed, and saved versions were out of reach.

## Limit

A first live value needs 1.85 s of round trips, and 2.7 s at p99 with 2% loss (*computed*). The uplinks force no wait if leaves relay: a newcomer needs about 11 KB, and brings an uplink of its own.
Routers alone cannot do it, since 200 of them stream to at most 15,600 tabs, and they only double every 4 s.

## Design

Capacity has to come from the crowd itself, and routers can then grow slowly. [Protocol](../docs/protocol.md#crowds) has the rules.

| choice | alternative | why |
| --- | --- | --- |
| An upstream neighbor is a hop of the route | a placed parent, as in the prototype | Placement then replaces it like any hop. The prototype kept such chains, and its steady upload rose from 61 to 96 kbps. |
| More offers only when the first go unanswered | five first offers | A newcomer has no estimate, so at 150,000 tabs every tracker looks crowded to it. The outcome tells them apart, and costs nothing otherwise. |
| The list names feeds that are flowing | also those that the answerer only watches | A feed that flows without the newcomer cannot be part of a loop through it. |
| A feasibility condition and a hold-down | counting to infinity, limited to 12 hops | With counting, routes outlived the last router by 7 s, and each step resubscribed every feed. |
| The stored role expires after 10 minutes | no expiry | Every visitor that was ever a router would stay one. |
| A successor only while routers leave faster than leaves | on every close | With the stored role, a reload would double the routers. |
| A new id after a reload | the former id | Tabs of one browser share their storage. The prototype gained 0.2 s by it. |

## What each change gains

The first three rows are from the prototype of 6a2397b, with one change removed (20,000 tabs in 20 s, first live value p99, 5.4 s with all). We did not repeat them.

| change | without | with |
| --- | --- | --- |
| every member answers | 23.1 s | 5.4 s |
| feed lists in the hello | 16.2 s | 5.4 s |
| slow promotion | 7.3 s | 5.4 s |
| all of these, `push-notification` | 10.7 / 20.2 s; prices p99 8.9 s | 2.3 / 3.8 s; 1.3 s |
| the stored role and the above, `redeploy` at 10,000 tabs | 57 s at p99, 46% stale, late `get` calls | 5.2 s, 0.8% of the first minute, none late |
| the watched feeds in the first hello; 2,000 settled tabs, about 200 arrivals | p50 2,211 ms | 2,119 ms |
| outside a surge, 4,000 tabs, 60 s after a warmup that is one | 56.5 kbps, prices 465 / 982 ms | 59.3 kbps, 475 / 1,069 ms |

The last row also includes one minute of other changes to the core, and has the tail of the warmup's promotions, which now come later. It does not show that the cost is zero.

With 2,000 feeds on 600 routers, `push-notification` saturates them. Over its first 30 s:

| routers under load | first live value | stale |
| --- | --- | --- |
| as before | 2.8 / 12.5 s | 5.7% |
| take subscriptions while congested, send no duplicates, and get no repeats of first subscriptions | 2.8 / 10.8 s | 4.2% |
| and second routers wait, indirect leaves do not search, busy routers drop searches and forwarded offers | 2.7 / 9.2 s | 2.5% |

We kept all but the last two rules and the limit on duplicates of later updates. Searches are what takes lasting load off a router.

## A crowd that outgrows the routers

We had tested up to 15,000 tabs. At 150,000, `peak` ended its warmup (22% more tabs each second) with 4,851 routers, 74% stale and prices at 30.6 s p99.
Busy routers declined indirect leaves, so their leaf counts showed no load and they invited nobody. Full routers also build tables slowly, so a higher rate alone changed nothing.

| `peak`, 150,000 tabs, first 20 s after the warmup | routers | prices, ms | stale |
| --- | --- | --- | --- |
| promotion at 0.45 a second, not 0.15 | 5,955 | | 70% |
| waiting leaves count as load, and newcomers behind full routers defer the feeds that no upstream neighbor lists | 35,500 | 763 / 2,617 | 0.17% |
| and no repeated subscriptions or backups on such a route, and no wait for near dials | 41,800 | 599 / 1,364 | 0.007% |
| the same with a weight of 2, not 3, and only leaves without any router | 31,200 | 638 / 1,737 | |

We took the third row, with growth by demand only from 800 routers or a far higher demand. From 400 on, `push-notification` took 5.4 s, against 4.2 s; with a trigger at half of the uplink, 10.7 s.
At 40,000 tabs, demand without the deferral was still 1.3% stale after the warmup, against 0.13%.

**So a deferral is back, as a backstop,** and a crowd that triggers it waits up to 20 s for its rarer feeds. The routers also overshoot: about 15,500 are needed, and the 41,800 raise the mean upload to 108 kbps in those 20 s. Demotion takes about 10 minutes.
[A later design](crowd-routers.md) replaced the promotion by demand, and narrowed the deferral.

## Wrong guesses

- **We expected the results at 15,000 tabs to hold at ten times that.** A growth rate that the routers cannot follow needs time to show.
- **We expected the tail of `redeploy` in the trees.** It is in the fetches: 2.7 s of 3.2 s at p99. Every feed's root changes several times in 30 s, its members close too, and a new root of a growing neighborhood waits 8 s before it calls for others. Three variants of the load rules gave 3.2 to 8.8 s on one seed, decided by one or two stalled feeds each.
- **A test with withholding uplinks failed because they became routers.** A leaf whose two routers both withhold has no way out but a standby. That is not particular to crowds.

## Random days

`TestRandomDays` mixes a surge with departures, a reload, a carrier that drops its customers three times, strict NATs and 2,000 batched feeds. Seeds 1 to 16 held every promise and converged, at 80 to 400 tabs. Larger days were not run.

## What stands in the way

- In a surge a router's uplink carries about as many bytes of acknowledgements as of updates (140 against 130 kbps in `redeploy`), so combined acknowledgements are the largest saving left.
- `redeploy` at its full size holds the promises at 2.0% stale, but misses both speed targets: 6.4 s for the first live value, and 4.5 s for prices.
- When all tabs reload within about 12 s, tables are built through routers that are closing, some closes count as losses, and the share falls to 0.4 for a whole claim. The first live value takes 22 s at p99.
