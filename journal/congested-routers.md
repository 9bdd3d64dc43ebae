# Routers under 150 feeds per tab: what did not help

All figures are **simulated**, from one run each. This problem is **open**.

## Problem

In `power-users.yaml`, 6,000 tabs each subscribe to about 150 of 2,000 feeds. At the end of the warmup half the routers are congested and 17% of the subscriptions are live; an earlier build reached 61% half a minute later.
We expected that routers admit leaves by count, and so take too many bytes.

Congested and other routers have the same number of leaves, 13 and 14. They differ in age: the congested ones have 34 links to routers against 22, and 316 subscriptions from routers against 130, because every later router has routed through the early ones.
We then followed each stale subscription up its tree. In 71% of all subscriptions, a peer on the path was not a child of its supposed parent: the subscription had timed out in its queue, or a congested router had dropped it.
Each stalled feed then takes a backup parent, about 160 per router, which doubles its updates. Election messages are about a fifth of the load, after [the changes for growth](roots-in-growth.md).

## Attempts

| change | mesh | result |
| --- | --- | --- |
| Routers report the use of their uplink. Admission counts bytes, and routes and leaves avoid a router that is far fuller than its neighbors | reduced | Fewer congested routers, but 78% live against 89%. Probably each moved link interrupts its trees |
| A congested router accepts subscriptions, or defers them | reduced | 11.8 to 22.0% stale in four variants, against 11.6% |
| Also, no subscription times out in a queue | 900 tabs | 4.6% stale against 7.9% |
| Also, a subscription that is not answered is repeated without a repair token, and there are no backups under load | 900 tabs | 3.7% |
| The same | 6,000 tabs | 10% live against 17%: subscriptions took 154 kbps per router in place of 72 |

None was kept. Whatever repairs faster also sends more through the same uplinks.

## What stands in the way

A subscription is one message per feed and link, and a lost one is noticed only by silence. Two things remain to try: one acknowledged set of feeds per link, and admitting a newcomer's feeds at the rate at which its router confirms them.
