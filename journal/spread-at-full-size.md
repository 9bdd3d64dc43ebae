# The spread at full size

All figures are **simulated**, in ms, from one run each. The *spread* is the time from a version's first fetch to its display.

**Not measured by itself:** the delegates apart from the second copies on routes.

## Problem and limit

With [standby parents](standby-parents.md) the spread of prices had a p99 of about 510 at 14,000 tabs, and 681 at 150,000. A p99 of 800 from publication leaves about 650.
A temporary log of every acceptance gave each delivery's path, for the last 14 s of one minute of `peak` (seed 83002). The limit is the greedy postal tree for each version's size and watchers, without loss or a limit on links (*computed*).

| watchers | share of deliveries, % | p50 / p99 | limit | over 650, % | with a standby, % |
| --- | --- | --- | --- | --- | --- |
| under 256 | 8 | 268 / 681 | 208 / 279 | 1.2 | 7 |
| under 1,024 | 24 | 291 / 766 | 239 / 334 | 2.3 | 9 |
| under 4,096 | 24 | 338 / 731 | 296 / 389 | 1.9 | 27 |
| under 16,384 | 20 | 395 / 632 | 340 / 466 | 0.8 | 69 |
| more | 24 | 436 / 619 | 393 / 500 | 0.5 | 93 |
| all | | 363 / 688 | 305 / 481 | 1.36 | 46 |

We expected the deepest trees to be the tail. **Three quarters of it were watchers on their routes,** which have 6 to 8 hops at this size:

| cause of a delivery over 650 | % of deliveries |
| --- | --- |
| on the route, without a free link: mostly tabs with many feeds | 0.37 |
| on the route for over 5 s, although it has one | 0.14 |
| on the route in its first seconds, as a new watcher or an orphan | 0.23 |
| a retransmission or a failure on a route | 0.17 |
| a retransmission or a failure between placed watchers | 0.23 |
| a deep tree | 0.08 |

## Each change by itself

| change | mesh | spread p99 | late, % | kbit/s | links |
| --- | --- | --- | --- | --- | --- |
| before | 16,000 tabs, 60 feeds of 800 B | 629 | 0.73 over 650 | 38.6 | 17.6 |
| **less slack for deeper trees** | the same | 599 | 0.42 | 40.7 | 18.5 |
| before | 10,000 tabs, 200 feeds | 513 | 0.56 over 550 | 43.8 | 21.0 |
| **a second copy for small subtrees without a standby** | the same | 504 | 0.44 | 44.7 | 21.0 |
| a second copy for every watcher without one; not kept | the same | 502 | 0.49 | 47.6 | 21.1 |
| before, with the new slack | `peak`, seed 83003, after 86 s | 650; 745 and 686 in the trees of middle size | 2.01 over 600 | 70.2 | 30.4 |
| **delegates, and second copies for small subtrees and on routes** | the same | 643; 696 and 648 | 2.05 | 75.7 | 30.6 |

- In the last pair, deliveries to a leaf without a free link fell from 0.70 to 0.47%, and late ones after a loss on a route from 0.08 to under 0.03%. One version of the largest tree was slower, which hides that in the total.
  Tabs with over 60 feeds did not use delegates in that build, and do now. The 5 kbit/s are more than we expected, and were not divided between the two changes and the number of routers.
- **Delegating after three failed searches too** made 26,000 delegations during the growth of 12,000 tabs, which added searches where those were scarce: 85 kbit/s against 73, and no gain.
- A departure of 30% at 10,000 tabs has a p99 of 900 from publication, before the delegates. `mass-departure` was not run at full size.

| for a watcher without a free link | result |
| --- | --- |
| more links | Keepalives are the largest part of the upload, and of a browser's CPU time. Not tried |
| a standby for the routers on its route | They have one where a neighbor watches the feed, which is seldom for these feeds |
| **a neighbor that carries the feed for it** | One hop and one link. It needs no new message: the neighbor gets a placed child, and searches like any subtree. Chosen |

## What remains

From publication, those two runs have 548 / 1,109 and 538 / 1,152 over their 100 s, so **the target of 510 / 800 is missed**. The fetch alone has a p99 of 530 to 540, and the spread 825 to 855 over the whole time, which includes the young mesh.

- A new watcher or an orphan spends about 4 s on its route: a tick, a search, a grant, and a dial through the routers. An offer that travels with the search would save about a quarter of that. It is not built.
- The tree of 97,000 watchers has a limit of 503 / 533 with the content of that seed, and reaches about 545 / 685. Only more first-hop relays or links would lower it much.
- Of the placed watchers in trees under 4,096, four fifths have no standby, and wait for a retransmission.
