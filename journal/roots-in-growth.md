# Roots and shortlists while the mesh grows

All figures are **simulated**, from one run each, with 2,000 feeds. *Surge* is 600 to 6,000 tabs in 10 s, and *cold* is 150 to 6,300. Both are far smaller than `spike.yaml` and `cold-start.yaml`, so each router has more feeds than at full size.

**Not measured by itself:** the hand-over, the quota apart from the smaller lists, and routing only once the nearest routers are linked.

## Problem

In a surge, election messages took about 200 of a router's 666 kbps, and newcomers were live after 14.4 / 24.7 s (p50 / p99). We expected that new routers take over roots, and that each one rebuilds a shortlist.

A count of every message by type, sender and time showed otherwise. The traffic peaked *before* the roots changed:

| cause | measured | limit |
| --- | --- | --- |
| Registrations. A call's threshold fits the watcher count that the root knows, which a crowd has outdated, and it widens while registrations are slow. | 14,000 to 19,000 in 5 s | the 1,000 to 1,500 that were accepted |
| Each feed's root confirmed itself with lookups of its own, and read the other holders after each. | 415 to 560 kbps per router, with 150 feeds per tab | one lookup per router |
| A promoted peer routed before it had links to its nearest routers, so it was the root of feeds that had another. | | none |
| A new root knew no members until they renewed, and called for five more. | | one message |

## Options

| option | result |
| --- | --- |
| Keep a feed at its old root until it hands over | Not built. Every route would need a forwarding record at the closest router, and that record's loss makes two roots. It would also not have touched the first two causes. |
| **The closest router stays the root, and the former one sends it the shortlist, the round and the ledger** | Chosen. The message is a holder's reply, which can only add to a list and a ledger, so its loss or a forgery costs nothing new. We did not measure it by itself. |
| **Two members for a feed with under 32 watchers while its root is under load, and calls with a quota** | Chosen. The smaller lists alone took claims and replies from 196 to 88 kbps, and the stale time from 6.8 to 3.6%. With the quota, there are about 2,500 registrations in 5 s. |
| **One lookup per router**, for a key that differs from its id in all its empty buckets | Chosen: 40 to 45 kbps. |
| **Route only once the nearest routers are linked** | Chosen; measured only with the others. |
| **The next call with a quota follows an answered one after four steps**, not 5 s | Chosen. Stale time 4.6 to 3.8% in the surge, and 0.8 to 0.2% in `redeploy.yaml` at 2,000 tabs, where every member leaves within 30 s. |
| A router takes a unit of the quota only as often as any other watcher | No gain in that redeployment. |
| Promote at most 3% more routers a second | No gain. |
| No wait at all for a new root in a growing neighborhood | A version got 9 requests, because successive roots each started a shortlist. Now only a feed that has never been fetched starts at once. |

| mesh | build | first live p50 / p99, s | stale |
| --- | --- | --- | --- |
| surge | 0.3.0 | 14.4 / 24.7 | 17.2% |
| surge | newcomers subscribe at once | 2.9 / 11.4 | 6.8% |
| surge | and two members under load | 2.8 / 10.1 | 3.6% |
| surge | all of the above (seed 2) | 2.7 / 11.4 | 3.4% |
| cold | before | 8.5 / 24 | 52% |
| cold | all of the above | 4.0 / 22.5 | 30% |

The shared lookup stalled small meshes twice before it was right: when the only onward route of a lookup was its own origin, and when all distant routes ended at one router whose only link toward the key was the asker. Both have tests.

## A root that replaced its members too soon

At 150,000 tabs a feed with 27,000 watchers had no request for 29 s. Its root's queues delayed every handshake by seconds, and it dropped each new list as overdue after its own steps of 0.7 s, and called five more.

| change, by itself (100 to 6,000 tabs in 25 s, 800 feeds, three seeds) | lists dropped | requests per update | on time |
| --- | --- | --- | --- |
| none | 2,226 to 2,428 | 1.26 to 1.30 | 89.9 to 91.2% |
| more time for each further list without a result | 2,042 to 2,369 | 1.27 to 1.28 | 90.3 to 91.6% |
| **three times the steps under load** | 484 to 613 | 1.22 to 1.24 | 91.2 to 92.2% |

The rule that was kept applies only to a congested root or a growing mesh, since routers among short visits are often busy while their members have really left. On two seeds, at a later commit, that form dropped about 1,200 lists, cost 1.25, and was 88.7 and 93.3% on time. No run at full size has tested it.

## What stands in the way

A redeployment at 10,000 tabs left a quarter of the feeds without a member, before the faster calls. And the p99 of a cold start: its feeds wait for a share, and congested routers drop subscriptions, as with [many feeds per tab](congested-routers.md).
