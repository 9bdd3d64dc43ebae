# Few routers

[Crowds](crowds.md) have since replaced the deferral, the forecast of waiting tabs and the passing on of offers by leaves, and [founding together](founding.md) the cold start.

## Problem

In 0.1.0 every desktop tab was a router with 48 links, and 33 of its 75 kbps were keepalives. Trees of watchers need those links for themselves.
All figures are simulated, with a STUN round trip on each side of connection setup, and are single runs unless a seed count is given.

## Design

- **Load decides, not a count.** A router averages its neighbors' leaves and free links, which needs no estimate and has no gossip lag. Only the floor of 300 rests on the estimate, and it acts slowly on old tabs.
- **Routers invite; leaves rank themselves.** A lottery among the leaves needs a threshold that reaches them, and they gossip every 12 s while a mesh can double in 3 s. An invitation goes to the best self-computed ticket, and bounds the tables that are built through one router.
- **Routers with room are the ones on the tracker,** so a newcomer keeps its first links. Handing every newcomer on from 24 bootstrap peers was not built: it costs two more dials per arrival, and waiting tabs would outnumber those peers five to one.
- **Offers are passed on, not answered by leaves.** A chain of leaves would serve first values sooner, but its top link would carry the union of all their feeds.

A mesh with few tabs per feed keeps more routers, because holders fill their links with trees and shortlists: about 930 of 3,000 tabs for 2,000 feeds. That is the rule working; at 150,000 tabs most routers hold nothing.

## Time from page open to first value

| step | ms |
| --- | --- |
| tracker connection; the offers are gathered meanwhile | 480 |
| offer to a router, its STUN round trip, answer | 490 |
| handshake and hello | 720 |
| subscription, median | 330 |
| sum without loss | 2,020 |

| change, 4,000 tabs and 200 feeds | first value p50, ms | subscribe p99 / p99.9, ms |
| --- | --- | --- |
| two offers | 2,253 | 887 / 1,246 |
| a first subscription and its value are sent twice while the uplink is idle | 2,231 | 824 / 953 |
| and three offers, of which the leaf keeps two | 2,161 | 800 / 929 |

The third offer also brings the third report of the provider's clock, which lowered the stale fraction from 0.0011 to 0.0002.

At 20,000 tabs and 2,300 routers, a second link per bucket gave a subscribe p99 of 1,070 ms against 1,156, for 6 more links per router. With 40% of the routers full it also made 90 dials per tab-hour against 6,
because full routers dropped those links and their neighbors replaced them. It is now sought only above 20 free links.

## Growth

`peak.yaml`, whose tabs arrive by 54 s. A table takes about 6 s to build, so at full speed there are more joining tabs than routers, and any rule that sees only the present overshoots.

| rule | tabs | all joined at | routers | congested at the worst |
| --- | --- | --- | --- | --- |
| mean load alone (270 feeds) | 20,000 | 80 s | 12% | 63% |
| invite while offers are refused (270 feeds, arrival by 36 s) | 15,000 | 48 s | 50% | 36% |
| the same, only above 12 leaves per router, and 1.25 admissions a second | 60,000 | 82 s | 22% | 53% |
| invite while the tracker counts 12, 30 or 50 times the estimate | 40,000 | 68, 73, 78 s | 86, 57, 24% | 30, 41, 50% |
| waiting tabs count as load, over a local density that includes joining tabs | 40,000 | 78 s | 20% | 45% |
| and newcomers defer their subscriptions | 40,000 | 68 s | 21% | 10% |
| and open invitations count as routers (chosen) | 40,000 | 68 s | 19% | 6% |

The gossiped estimate is three times too low during growth, which made every threshold on it unstable. Demotion is slow on purpose: one costs about 40 dials, and a holder would have to hand over its ledger, so holders stay.

### Inviting ahead of the crowd

The warmup's crowd triples in 5 s and a table takes 4 to 5 s, so routers could grow 2.4-fold in that time. They grew 1.5-fold, because they were invited for the tabs already counted, and the tracker's count was about 4 s old.
Meanwhile refused offers walked five hops and came back, 590,000 hops in 5 s. Waiting tabs now count 0.4 times the fourth power of their trend, and a newcomer's offer ends silently where the neighbors are full.

| `peak.yaml`, seed 5 or 11 | all joined at | deferral ends at | routers |
| --- | --- | --- | --- |
| 60,000 tabs, before | 68 s | 76 s | 19% |
| with the third power, and short walks | 63 s | 72 s | 21% |
| 150,000 tabs, before | 72 s | 85 s | 21% |
| the fourth power, and the highest recent count (chosen) | 63 s | 73 s | 20% |

We did not lengthen the warmup's ramp, which would have hidden this.

## Cold start, and why the deferral is back

`cold-start.yaml` with 100 tabs, first 45 to 50 s. We removed the deferral first, expecting leaves to make it unnecessary.

| attempt | most requests for a version | first value p99 in that time |
| --- | --- | --- |
| all tabs routers, with the earlier deferral | 6 | 22 s |
| leaves, no deferral | 11 | 32 s |
| every newcomer invited | 33 | 29 s |
| congested routers invite more | 14 | 30 s |
| congested routers open no new feed and drop searches (kept) | 8, and 12 to 14 with faster growth | 30 s |
| a congested root calls no volunteers | 14 | 30 s |
| deferral while the neighborhood grows (kept) | 7 | 28 s |

Two later attempts to start feeds during the growth, over the first 50 s of seed 1:

| attempt | most requests for a version | on time | stale | first value p50 / p99 |
| --- | --- | --- | --- | --- |
| none (kept) | 5 | 0.862 | 0.259 | 4.8 / 25.0 s |
| a growing root needs only five links, no gap and no dial to a closer router | 5 | 0.868 | 0.249 | 4.8 / 24.3 s |
| and no deferral | 11 | 0.814 | 0.255 | 3.6 / 30.3 s |

So the confirmation of roots is not what delays feeds. Without the deferral the stale fraction from 20 to 30 s falls from 0.83 to 0.50, but the 20 s after that are worse and the cost limit is exceeded.

Over the whole 10 minutes, seed 1, 99.74% of updates are on time, 0.64% of the time is stale, and a version costs at most 7 requests. First value p99 is 22 s.

The target of 8 s is missed. Joining is not the cause: tabs wait about 3 s for a link. The median feed has its first request 17 s after its first subscription. The founder's claim takes until 9 s,
and routers then double every 4 s from 20, while the elections and subscriptions of 2,000 feeds fill the uplinks of the old routers, at about 300 messages a second, until there are about 1,000.
Only building the tables among the waiting tabs in parallel could have that many within a few seconds.

## Failures

| symptom | cause | change |
| --- | --- | --- |
| after 90% of 3,000 tabs crashed, leaves stayed without a router for 15 s | probes and subscriptions take one repair token each, so the 12 of a dial never accumulated; and a tab whose links are all silent blames itself for 13 s | a tab without a router dials without tokens, and asks the tracker at once. With lookups through leaves, late `Get` calls fell from 4 and 3 to 0 and 1, and a third seed had 2 |
| 1,500 of 2,000 tabs were routers after a twelve-way split | each side was under the floor, and tabs that rejoined through the tracker counted as newcomers | the floor needs a whole share or a tab under 20 s old: 620 |
| a founder bought 5 versions again as it met the older mesh | a hello gave it the share 80 ms before the link could carry a lookup, and a router without links is a confirmed root | such a router is no longer alone |
| the same, 2 versions, on 1 seed of 16 | a new router's only neighbor was the founder, whose answers confirmed it as a root while it dialed six routers of the older mesh | a router with under five links and more dials than links is not confirmed: 0 of 100 |
| 9 requests for one version after 7 minutes of `cold-start.yaml`, the first five a step apart | probably a root's crash: in the test network 98 of 100 leaves on a shortlist had the root as their gateway, so none heard another's announcement | a leaf with two members ahead pings an unheard gateway, and reads the holders if it is silent: 2.1 requests after a root's crash, from 3.4 |
| a tab that needed 60 s to find its one reachable router stayed a leaf in a mesh of 40, on 1 seed of 60 | its time as a newcomer had passed at the tracker | that time starts at the first join: 0 of 48 |

## Result

`peak.yaml` at 40,000 tabs, in the 50 s after the warmup, while the trees were still settling: 7,100 to 7,500 routers with 30 table links and 9 leaves each, which is 8.6 overlay links per tab.
First value p50 was 2,311 ms, subscribe p99 1,121 ms, and at most 814 tabs were on the tracker. In the last 5 s the overlay made 34 dials per tab-hour, half of them open dials between routers.

## Holders are concentrated

We had checked few routers against random crashes only. `crash_holders` kills the holders of a fifth of the feeds: 800 tabs, which were 8% of a mesh of 10,000 routers and are most of 1,140.
Simulated, `winner-crash.yaml --tabs 10000`, seed 1:

| rule | routers before the event | most requests for a version | late `Get` calls | stale | prices p50, ms |
| --- | --- | --- | --- | --- | --- |
| by load only | 1,140 | 15 | 69 | 5.5% | 559 |
| a root of 3 feeds or more invites | 3,190 | 7 | 1 | 0.50% | 519 |
| a root of 2 or more invites | 5,510 | 6 | 0 | 0.36% | 579 |

The chosen rate lies between the last two. So the number of routers has a floor that follows the feeds, which costs links and latency below about 30,000 tabs.
At 3,000 tabs the crashes last 50 s. Nothing replaced the routers, because a mesh without its whole share waits for them to return: 876 fell to 249, which were congested, and the run was 31% stale.
Replacing them by the ratio of leaves kept 580 and gave 12%. A claim now completes during such losses; see `shares.md`.

## Limits

- Fast growth leaves 19% of the tabs as routers, and demotion ends at about 17%. The mesh reaches a tenth only as routers leave.
- An estimate 50 times too low for 40 s still took a mesh of 1,500 tabs from 500 routers to 1,200.
- A ticket sees a strict NAT only through failed connections, 25% against 10% in `field.yaml`, so some routers are behind one.
