# Requests that a member cannot have heard of

All figures are simulated, one run each. At 150,000 tabs, `cold-start` bought a version 10 times and `watchlists` stopped feeds for 10 minutes. We had blamed competing roots without a trace.
We then printed every request with its sender's shortlist, and every call with its root's age and distance. There were four causes, and our guess was only the third.

`cold-start.yaml --seed 9303 --duration 60s`; each row adds to the one above:

| change | most requests for a version | peak requests a second | on time, 50 to 60 s |
| --- | --- | --- | --- |
| b14810c (75 s) | 9 | 3,884 | 0.795 |
| unseen requests, and a claim at 10 s in place of 45 s | **34** | 765 | 0.948 |
| only a confirmed root starts a shortlist | 6 | 622 | 0.980 |
| a new router in a growing neighborhood is not confirmed | 5 | 586 | 0.990 |

## Late announcements

At b14810c the mesh had no share until 45 s. Then 2,000 feeds started in one second, and the members' messages took several steps. Each feed had one root and one shortlist. But each member dropped the
others as silent, ranked itself first, and spent the whole limit: one version had 11 requests from five tabs. The documented assumption, that members hear each other within a step, was the whole proof.

| option | verdict |
| --- | --- |
| count every silent member as a request | not built: the first member has nobody ahead, and it made four of the 11 |
| wait for a holder's permission before each request | not built: that is a coordinator, and a round trip in every fallback |
| divide the limit among the members until a holder confirms the last request (chosen) | costs nothing in a normal round, because the confirmation comes one round trip after the result |

The confirmation now carries the holder's ledger if that has more requests. New members also fired at the moment of their confirmation, because their steps had run out while the replies were queued.
With 1 to 8 s added to every watcher's packets, 3 of 32 small runs had 9 to 12 requests for a version before, and none has over 8 now.

## The claim needed to find one member among 30,000

A claim needs enough offers to have reached any single member of the tracker. The crowd grew faster than the mesh, so that took until the crowd was gone. But the crowd's own offers make any reachable
component grow, so a component of 24 tabs now looks only for others of that size. A lone share holder that nobody can link to is then missed until the crowd has left.

## Shortlists multiplied

The early share exposed the worse fault. A root had to be confirmed before it called for volunteers, but updates carry calls too, and any router at which a registration ended would list the volunteer.
In a mesh that doubles every 2 s, many routes end at a gap. Each such volunteer became a shortlist of one, whose vacancies called for more: about 30 shortlists for one feed within 15 s.
With the subscriptions' deferral cut to 7 s, every false root that was still confirmed had routed for under 8 s, and nearly all had the least table that the rule accepted. That is the last row above.
It is a bound on how long tables take to fill, not a proof that a root is unique.

## Batches

`watchlists.yaml --seed 9311`, 150,000 tabs, warmup and 10 to 20 s. A stopped feed had 8 counted requests before its version was due to be replaced, so none was left to find the next.

| change | requests that were a version's eighth | feeds stopped |
| --- | --- | --- |
| a new router waits for the feed's level before it enrolls | 43 by 90 s | 1 or 2 |
| it also confirms that it is the root | 55 | 3 |
| a member of an irregular round names no version that has had three | 2 | 1 |

The first two removed over 95% of the enrollments without a level, and did not help: the requests came from two or three members of one group at once. The last stopped feed had five requests from its group and three
from a former one, so a request of another group now ends the early polls.

## Not kept

| attempt | result |
| --- | --- |
| defer subscriptions for 7 s, or not at all, in place of 20 s (before the last row) | 17 and at least 20 requests for a version; 66.4% on time over the minute, against 67.0% |
| count a quarter of the waiting tabs per router, because the estimate of the routers is 4 to 9 times low in growth | 18,000 routers in place of 25,000, but 66.4% on time against 67.9% |
| a neighborhood counts as growing for 2 s in place of 4 s | 68.2% on time, and 7 requests |
| that, half of the waiting tabs, and 0.7 promotions a second in place of 0.45 | 67.8% on time |

## What it costs in a split

In `long-split.yaml` the worst 10 s from 110 s on went from 2.8 to 4.0% stale (three seeds) to 4.3 to 6.2%, against a target of 5%. Removing each rule in turn did not identify one: the figure depends on which popular feeds
have no member on the 30% side, where a new root waits 12 s. A former holder now skips that wait, which gives 0.9 to 4.3% on five seeds and 6.8% on one. Delaying a small side's last request by a step gave 1.9 to 7.6%, and was not kept.

The shifted traces then failed a split test with 9 requests. A merge of ledgers had dropped the request with which the other side found the version, because it preceded the last one that this side had removed,
and so looked like one of an earlier version. Answered requests of the same version are now always taken over.

A trace of the worst seed showed popular feeds without a request for 23 s: each new root, as the side repaired its tables, started the wait again. Counting the wait from the time at which the share fell under 0.75
gave at most 4.5% on six seeds, but skips the wait in a second split. Counting it from each fall gave 3.0, 4.8 and 5.9%. Neither was kept, and at 49872de seed 3 missed the target with 6.3%.

We then printed the root and members of the most stale feeds, once a second. The restarted wait was one of five causes, which is why no single rule had moved the figure:

| cause | change |
| --- | --- |
| The side promotes routers, and each that became a root waited 12 s from then | The wait follows the damage: 6 s per halving of the share, from each fall. Alone with the next row, seed 3 had under 3% |
| Leaves kept a share of 0.23 or 0.24, and so a limit of 1, while their routers had 0.28. Only changes of 1/16 were sent | A router reports each change of the limit |
| A router that had been a holder 100 s earlier gave a new root its old shortlist and ledger. That ledger's version had had 2 requests, so nobody seemed overdue for 8 minutes | The ledger of a replaced version blocks nothing, and excuses only members that still renew |
| Two members found one version, and after a merge neither request counted as the duplicate | One of them does |
| One slow response made a member send 0.4 s early, which used the version's second request | No lead at a limit of 2 |

The last three were measured only together. With all of this page, the worst 10 s on seeds 1 to 5, 7 and 8 are 2.3, 1.5, 2.5, 1.3, 1.9, 1.5 and 1.9% stale, and from 120 s on at most 0.5%.

## Quiet feeds in nested splits

The random schedules seldom have a quiet feed in a split, and at 200 tabs every side keeps some holder. So we checked the shorter wait with this scenario, in which two thirds of the feeds stop:

    {warmup: 60s, duration: 75s, tabs: {count: 1500},
     feeds: {groups: [{name: prices, count: 300, payload_bytes: {median: 350, p99: 900, max: 1000}}]},
     events: [{at: 5s, type: partition, fractions: [0.7, 0.3], for: 70s}, {at: 35s, type: partition, fractions: [0.55, 0.45], for: 40s},
      {at: 6s, type: feed_quiet, feed_fraction: 0.2, for: 69s}, {at: 20s, type: feed_quiet, feed_fraction: 0.2, for: 55s},
      {at: 36s, type: feed_quiet, feed_fraction: 0.3, for: 39s}, {at: 46s, type: feed_quiet, feed_fraction: 0.3, for: 29s}]}

It broke the limit of 8 with the old wait too. Each row adds to the one above:

| change | runs with over 8 requests for a version | most requests |
| --- | --- | --- |
| c9632d0 | 2 of 4 | 10 |
| the five changes above, and no forgiven duplicate at a limit of 3 | 3 of 4 | 11 |
| the notice carries the version's count. A shortlist that restarted from the tree had counted one request, where the side had made five. Only a request within 2 s of the first is a duplicate; any earlier one had been | 1 of 7 | 11 |
| a side declares its last request ahead, and forgives one duplicate, not all | 1 of 7 | 9 |
| no duplicate is forgiven once an answer has shown the version to be overdue | 0 of 7 | 8 |

Seed 2 is in every row, and is the failure of the third and fourth. The last row has three of the first four seeds, and four new ones.
The audit found the lost count at the same time. Its implementation (0d45c3e) was kept, so the rows were measured with an equivalent one.
With it, 2 of 7 runs again had 9 requests for a version: a former holder's ledger was about the right version, but had one of its five requests. A later notice with a higher count now overrules such a ledger.
Those two seeds and two new ones then had at most 8.

**At 815d712 one of 14 new seeds (31 to 44) still has a version with 9 requests.** In seed 41 three new members on the 30% side, with their lists in different orders, paid within 0.2 s.
Two of those requests stayed without an answer in a fourth member's ledger and expired, so it paid too. `long-split.yaml` is 0.8 to 1.9% stale on seeds 1 to 5.

So the limit does not always hold in a split. In seed 2 a former holder started a second shortlist beside a surviving member, and the requests that the sides' limits leave over absorbed that.
The count is unsigned: a parent that raises it can stop a feed for 10 minutes, but only one that has just lost every ledger.
