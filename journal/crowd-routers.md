# How many routers a crowd gets

All figures are **simulated** single runs, at full size unless they say otherwise. Other parts of the core changed between them. Pairs are p50 / p99.
[Crowds](crowds.md) has the design that this one changes.

**Not measured by itself:** the draw of one in eight apart from the rule that a majority which defers stays so; the wait for the nearest links; the end of promotions by a new router for the feeds whose root it seems to be.

## Problem

The warmup of `peak` grows by 22% a second. It left 41,500 routers where 15,500 suffice, and they stepped down over 10 minutes. We suspected them of the first minutes' upload, 76 to 80 kbps in the first against 51 over ten.
In `spike` the first live value took 10.2 s at p99, and in `redeploy` 6.9 s. In both, most of the slowest were waiting to subscribe.

A log of all roles showed why. Promotion followed the offers of waiting leaves, which lag by about 8 s. Busy routers decline those leaves, so the demand stayed high after there were enough routers: 20 s before the end of the growth, routers and joining tabs already numbered 15,500.
And a router that had once been overloaded stayed so until its neighborhood stopped growing, which in `spike` is a minute later.

## Limit

A table takes about 5 s under load and 3 s without, so in a crowd that grows by 22% a second the routers are behind by a factor of three or more whatever the rule (*computed*). The least number at the end is one for 10.5 tabs.
Until a subscription has a placed parent it follows a route, and **routes cannot carry 10.5 tabs per router**: with 1.3 million subscriptions on them, even 40,000 routers used 47% of their uplinks.

## Design

One in eight of the tabs that find no router promotes itself or a neighbor at once. That needs no estimate, has no lag, and ends with the arrivals. The promotion by demand is deleted.
A router defers newcomers only while its own uplink is full and many leaves wait for it, or while half of its neighbors defer.

## Options

| `peak` | routers | subscriptions on routes at the end of the warmup | result |
| --- | --- | --- | --- |
| by demand, as before | 41,500 | 946,000 | first minute: prices 544 / 1,566 and 535 / 1,099 ms on two other branches, 80 and 76 kbps, 30.2 links |
| one in 10, with the former deferral | 23,300 | 722,000 | 8,000 of the routers probably came from false roots, of which there were 15,000 at once |
| one in 11, each router defers only by its own load | 15,900 | 1,295,000 | first 20 s: 903 / 3,651 ms, 3.3% stale. Routers stayed full, and built tables half as fast |
| **one in 8, and a majority that defers stays so** | 20,400 | 1,051,000 | first minute: 555 / 1,221 ms, 81 kbps, 25.8 links; at most 5,800 false roots |
| the same, with a deferral from 10 waiting attachments, and no wait for the nearest links behind overloaded routers | 20,500 | 710,000 | first minute: 541 / 1,051 ms, 73 kbps, 26.6 links; 11,000 false roots |

From the third row on, a new router does not promote for the feeds whose root it seems to be. In the third and the fourth it always waits for its nearest links.
The last row recovers 6 s earlier. We did not take it, because false roots are the likely cause of a version that was once fetched 9 times, and a lower threshold slows `redeploy`. Its two changes were not measured apart.
It is the commit "Defer earlier, and skip the nearest links behind overloaded routers".

| first live value, p99 | before | deferral from 6 waiting attachments, by own load | from 20 | none |
| --- | --- | --- | --- | --- |
| `redeploy`, first 45 s | 6.9 s | 6.6 s | 5.0 s | 4.1 s |
| `spike`, first 45 s | 10.2 s on the whole run | | 7.5 s | |
| `push-notification` with 2,000 feeds, first 30 s | 11.3 s | 12.3 s | | |

With the chosen rules:

| scenario | first live value, p99 | prices, p99 |
| --- | --- | --- |
| `spike`, first 80 s | 6.7 s | 2.1 s |
| `redeploy`, first 60 s | 4.5 s | 4.8 s, from feeds whose members have all closed |
| `push-notification`, first 40 s | 4.3 s | 1.3 s |
| the same with 2,000 feeds, first 30 s | 10.9 s | 4.6 s |
| `cold-start`, first 50 s | 25.8 s | 16.4 s |

## Wrong guesses

- **The surplus routers did not cause the first minute's upload or latency.** With half as many, both are the same. The cause is the placement of 1.3 million subscriptions, which the deferral releases 14 s before the warmup ends and which takes 25 s. Fewer routers saved 4 links per tab, and their demotion.
- **We took the deferral's latch for a defect.** It is one where a few routers are full, and it is what lets tables be built where most are.

## What stands in the way

- **Placement needs the routers that it would relieve.** Congested ones drop searches, and a tab without a router cannot search. A placement costs about as many packets as a minute on the route.
- **`cold-start` misses 12 s,** and neither its 1,060 founders nor the crowd's own routers changed that. The first 1,500 tabs are live by 12 s. Then 2,475 arrive each second, and by 27 s half of the 3,600 routers defer. They do until about 45 s, so the p99 is the deferral's limit of 20 s and the subscription after it.
- **`push-notification` with 2,000 feeds** fills 600 routers with no single kind of message: of 700 kbps, 225 are updates, 140 acknowledgements, 130 elections and 60 signaling.
- **`short-visits` misses 7 s for the first live value,** at 9 to 10 s. A fifth of its tabs have 250 ms of latency and 4% loss, and need 6.5 s at their median, so the p99 of all is their p95. In the slowest 1%, the first link takes 3.5 s, the first update 2.5 s, and the wait for a stalled feed 4.8 s.
  Six first offers in place of three gave 9.2 s against 10.2 s, for twice the signaling of every visit, and we did not keep them. Only fewer round trips would do.
- **Of 72 new seeds of `TestRandomDays`,** the last 16 with these rules, none broke a promise. Two were under 99% on time (98.9% and 98.5%), both with 2,000 batched feeds and strict NATs. In one, a phone lost both of its routers at once, and was outside the mesh for 2 s.
