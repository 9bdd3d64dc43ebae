# Links that survive slowness

## Problem

0.1.0 judged each link alone, by whether any packet had arrived: unresponsive after 1 s, closed after 5 s. Four failures followed from that.

| input | result in 0.1.0 |
| --- | --- |
| 4 s of latency on all links for 10 s, with the tracker down (`islands.yaml`, 1,000 tabs, simulated) | Every link closed. 37% stale until the tracker returned, and one version was bought 64 times |
| a 5 s partition of 1,000 tabs on one core (`overload.yaml`, real UDP sockets) | Late acknowledgements closed links, and dialing them again made the acknowledgements later. Over 90% stale to the end of the run |
| one router's packets all 3 s late | They kept arriving, so it stayed healthy and kept its feeds |
| 500 ms of latency (300 tabs, simulated) | 1.57 requests per update: one-way delay was capped at 90 ms, so each hop moved due times earlier |

## The rule

Only an acknowledgement shows that a link works, and a link is blamed only if another link has completed a round trip that began later. Without such a witness the peer adds twice the
silence to its thresholds, as in Lifeguard. One rule covers a crashed neighbor (a witness exists at once), a partition (one exists after a sweep of the idle links) and general slowness (none does).

Each row removes one part from the complete design. `islands.yaml`, 1,000 tabs, one seed, simulated, with the leader-free election and shares. The slowness lasts from 20 to 30 s.

| | requests per update | most for one version | stale, 30 to 40 s | stale, 40 to 50 s | links created per tab-hour | upload, kbps |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 4.53 | 64 | 98% | 95% | 1,036 | 93 |
| complete | 1.03 | 4 | 74% | 3.5% | 183 | 64 |
| no self-suspicion | 7.26 | 298 | 95% | 17% | 530 | 179 |
| links close after 5 s, not 25 | 1.06 | 4 | 86% | 4.3% | 473 | 74 |
| no repair budget | 1.03 | 4 | 76% | 2.8% | 185 | 66 |
| messages are sent to a silent link, not queued | 1.04 | 4 | 79% | 2.6% | 186 | 65 |

Self-suspicion is nearly all of the gain. Its row also shows that the bill depends on it: tables that empty and refill at different times let many shortlists form.

**Its length was a wrong guess.** We first capped it so that a peer without any answer gave up its links after 13 s, to report isolation early. With 8 s of latency the first answer takes 16 s, and one version
was bought 13 times (600 tabs). Now a peer with many links blames none before they time out, and that run buys a version at most 3 times. A change of address is told apart by a new link that works while all old ones are silent.

## Late neighbors

A link whose round trips exceed twice the median by 1 s is slow, and its neighbor is treated as a leaf, so tables, trees and holders needed no rule of their own. The median keeps general slowness from making every link slow.
The late peer cannot tell its own delay from everybody's, so each packet carries the sender's verdict. With 3% of 1,000 tabs 3 s late (300 feeds, simulated):

| | requests per update | p99, ms | longest, ms | worst feed on time |
| --- | --- | --- | --- | --- |
| no slow links | 1.089 | 1,340 | 17,741 | 92.6% |
| with them | 1.026 | 1,135 | 2,325 | 100% |

## The repair budget

Packets per tab and second, acknowledgements included, over 20 s that contain a 5 s partition (1,000 tabs, 300 feeds, simulated):

| | without the partition | with it | links created per tab-hour |
| --- | --- | --- | --- |
| 0.1.0 | 19 | 81 | 2,068 |
| no budget | | 96 | 2,394 |
| with it | 26 | 88 | 1,290 |

The budget halves the dials but saves only a tenth of the packets. The rest is spread over share gossip, claims, subscriptions and inventories, so a partition still costs as many extra packets as it did.
What ends the collapse is that this burst is no longer repeated. On one core with real sockets, on a busy machine, the load reaches that core for about 20 s after each partition and then falls back; 0.1 to 1% of the time is stale after recovery.

Charging shortcuts always, and not only while a link is silent, slowed the building of trees, and was dropped.

## Clock offsets

The cap of 90 ms served leases: a queue toward the receiver makes a converted time late by half its length. Without the cap, the middle of the fastest samples in each direction is unbiased, and 500 ms of latency costs 1.06 requests per update.
No measurement of one link can tell a standing queue from a long path, but the other links can hint: what a link takes beyond the median of either end is its uncertainty. Leases subtract it. The travelling round does not, because
a bias would add up over hours; it widens its lease evidence instead.

With 1 s of latency on every link, 0.1.0 forms no link at all. The mesh now forms (300 tabs, simulated). It first cost 5.0 requests per update, because the election's step was capped at 4 s, less than a result
then needs to reach the other members. With a cap of 10 round trips it costs 1.45. Feeds of 2 to 12 s are then 87% stale and many `Get` calls take over 10 s: five hops use up the freshness bound.

## Loss on relayed links

A relayed link was limited to 16 KB in flight after four losses of one packet. At 5% loss per hop, 19% of round trips fail, so that happened every few seconds, and 77 to 121 of 150 versions of 100 KB were saved.
The limit now follows the loss rate, with a threshold of 27%, and all 150 are saved (the core's test network). An average over 64 attempts let the link rise to 84 KB behind a relay that drops 40%: the first attempts of a burst
are acknowledged before its retransmissions, so the average dips in each burst. It is now over 256. With a threshold of 32% the limit then took 10 s to engage, because the timeouts of a long burst of fragments lag by seconds.

## Subscriptions of a congested tab

In `field.yaml` (300 tabs, simulated) a phone with 500 kbps was a member of 48 shortlists, and its control queue stayed about 4 s long. Subscriptions timed out in it, and four of its feeds were stale for up to 42 s.
Subscriptions now go first, with the overlay's messages: the longest latency of that run fell from 57 to 10 s. The phone's uplink is still full.

## Links that the mesh closed itself

All simulated. 16 of the split schedules 1 to 200 failed, 12 of them on a `Get`. For each late call we listed the seconds in which the link graph connected the caller to a holder.
In 7 of the 10 such schedules that we traced, a partition of 26 to 29 s ended during a tracker outage. The sides were connected for up to 4 s, and then the 25 s timeout closed the last links, which had not been probed again yet.
We had expected broken routes. One invariant covers this and two other failures: **a peer closes no link that may still work unless it is spare or replaced,** because only the tracker can open another.

| what closed the links | change | gain by itself |
| --- | --- | --- |
| the timeout of 25 s, under ICE's own 30 s | 35 s: ICE's limit and one more probe. Real drivers fail a dead link sooner, so the timeout is only a backstop | 16 to 3 of those 200 schedules |
| a step of the wall clock ([resume.md](resume.md#a-step-of-the-wall-clock)) | the links are tested | fault seed 11 |
| a new start at the tracker. A leaf's two routers resumed from a pause, and said that they were not routers yet | the peer keeps its links, and is joined again when one has a router | fault seed 246: the leaf stayed isolated for 25 s after the pause, and now for 3 s. The same in 2 of 10 runs of a core test, and now in none |

The gain of the first row needs a driver that keeps a link for 30 s, as the model does. Browsers fail some after 15 s.
An offer through the tracker still replaces a silent link before the new one works, which thins the links across a partition. It caused no failure that we traced.
