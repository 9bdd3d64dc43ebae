# A router's uplink under churn

All figures are simulated. *Visits* is `full-short-visits.yaml` with 5,000 tabs and 400 feeds for 50 s, and *reload* a reload of as many tabs within 30 s, both with seed 1. One run's p99 varies by a fifth between seeds.

**Not measured by itself:** the classes, the shared packets, the larger repair budget, and leaving copies out of the load. The bucket for pings and the deferred acknowledgements share one run, in which separate counters tell them apart.

## Problem

Temporary counters on each queue, token and change of health showed this in *visits*:

- **The repair budget was empty of everything but its reserve.** Pings took about 60% of the tokens: one for each lost packet, and a dozen for each crashed neighbor. Routers stayed at 64 of 128 tokens, and refused 97% of the planned changes of parents, 60% of the urgent searches for links and over 99% of the others. At 60,000 tabs they had 15.
- **Routers on a path of 500 ms were congested at 30 to 40% of their uplink.** 30 KB per round trip is 480 kbit/s. The window could not grow, because a path that has become longer looks like a queue, and a growth needs an unbroken backlog.
- **Acknowledgements were a fifth of a router's bytes.**

We had expected elections to wait behind other messages. With the window fixed, 0.3% of the claims waited over 300 ms, so the classes matter only in a surge.

## Changes

| change | congested routers | acknowledgements, kbit/s | tokens | prices p50 / p99, ms | stale |
| --- | --- | --- | --- | --- | --- |
| before | 3.1% | 70 | 65 | 803 / 3,635 | 3.9% |
| a measured uplink may exceed the window; classes; all queues share packets | 1.0% | 70 | 64 | 849 / 3,669 | 2.9% |
| and a bucket for pings, deferred acknowledgements, and a measurement when congested | 0.3% | 55 | 115 | 693 / 2,955 | 2.1% |

The budget then grew with the spare uplink, up to five times. At 150,000 tabs, with the changes to the overlay, the trees and the elections, routers have 125 tokens and 0.6% are congested.
The steady state did not change: in `peak-500-feeds.yaml` at 4,000 tabs, seeds 7 and 8, prices took 438 / 753 and 420 / 757 ms before, and 436 / 767 and 420 / 745 after.

**An acknowledgement is deferred only if the sender allows it,** because the sender must lengthen its timeout, and only on loaded links, because an idle link has no packet to wait for. It states its wait in whole milliseconds of the same clock as its time, so the bounds of the clock offset are as tight as before.
Release 0.4.0 masks the two new bits of the header, so no feature bit is needed. That was read in its source, and not run.
The cost is up to 100 ms for the first retransmission and for the detection of a failure, if the link carries no update or ping meanwhile.

| *reload* | copies, hops | copied versions that the receiver had | inventories, hops |
| --- | --- | --- | --- |
| before | 17,900 | 56% | 612,000 |
| a root remembers each requested version for 2 s; a former holder of which the root needed nothing reports every 6 s | 9,900 | 28% | 404,000 |

The saved fraction was 99.97% in both. A root whose first source has crashed now waits 2 s for the copy, where it waited 1 s. A `Get` goes to the holders meanwhile.
[Spares](fixes/spares-copy-the-whole-history.md) were a third source of copies.

## Failures and wrong guesses

- **Finds, offers and answers first shared their turns with the other classes.** In a surge 2 to 3% of them then waited over 300 ms, and the first run at 150,000 tabs, which had other changes too, built a far worse overlay. They go first again.
- **The first limit beyond the window was twice the round trip and 240 ms.** Handshakes are not in the model of the uplink, so a saturated router's round trip was 0.32 s against 0.27 s without it (the first 48 s of the surge to 150,000 tabs). It also [failed when the uplink slowed down](fixes/pacing-at-an-outdated-rate.md).
  A loaded router whose path has become longer since its links opened is therefore still limited to about half of its uplink.
- **Charging only every second arrival for SCTP's acknowledgement** made the model of the queue more exact, and the real queue longer: the excess had stood in for the handshakes. Dropped.
- **Measuring the uplink of every loaded router** took the unmeasured ones in that surge from 30 to 10%, and changed nothing else. Dropped.

## What remains

- **Failure detection is as fast as before.** From the first unacknowledged packet, a link is suspect after 0.53 s and unresponsive after 1.2 s, or 1.4 and 2.4 s on the long path. Tabs with under 12 links take up to 0.2 s more, so self-suspicion costs little.
  The neighbor has by then been unheard for a further 1.2 to 1.7 s, because nothing was sent to it. Two timeouts in a row are the least that tells a crash from a loss.
- At 12,000 tabs and 2,000 feeds (seed 2), the window, the uplink's queue and retransmissions are 0.26 s of the 3.7 s of the slowest 1% of prices. Repairs are 0.87 s, and the wait for another fetcher 0.92 s.
- Updates in the queue are not ordered by the weight of their subtrees. Few wait there any more.
- Acknowledgements are still 95 kbit/s per router at 150,000 tabs. Updates, pings and hellos get theirs at once, and most links carry under ten packets a second.
- A new holder still copies each feed's whole history, also if it reloads a moment later.

## Three late calls of `get`

The acceptance tests had three at a93e84df, and none at 7688b58e, which has other draws and no fix for them.

| run | time | what the caller's state showed |
| --- | --- | --- |
| `TestRandomDays`, seed 2 | 10.2 s | A holder lost its links for 2 s, and then had two routers and an answer. It counts as rejoined only with three, so it waited 7 s from the cut for further links. |
| the same | 21.7 s | A tenfold surge, departures and a reload overlapped. The caller had one router for 15 s, its dials did not complete, and 11 attempts got no answer. The content came 2 s after its second router. The feed's first three holders had left, and no root confirmed the inventory of the one that had reloaded. Where the attempts ended was not traced. |
| `short-visits`, 30 tabs | 10.1 s | The caller's round trips were 0.5 to 1.9 s, two of its routers fell silent, and the version had one holder. This is [`slow-leaf`](gets-under-churn.md#the-late-calls-that-remain-slow-leaf-late-confirmation). |
