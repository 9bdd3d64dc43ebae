# Congestion on a 1 Mbps uplink

## Problem

The first core had per-packet retransmission and no window for small messages, on the argument that a tab's mean load is 6% of its uplink. At 100 Mbps 1,000
tabs kept every promise. At 1 Mbps the same run collapsed during warmup and never recovered: 742 kbps mean upload, 60 s of queue, 87% stale. All figures are simulated.

## Mechanism

A router that many newcomers used was asked for 1.2 to 1.7 Mbps. Its acknowledgements waited in the same queue, so neighbors retransmitted, pinged, judged it dead, changed
parents and searched for new links. That raised its offered load to 3.9 Mbps and moved its children onto the next router. A small reliable message costs four packets
(itself, our acknowledgement, and the transport's acknowledgement of each), about 340 bytes before any content.

## Changes

| change | run | result |
| --- | --- | --- |
| one window of 30 KB for all reliable packets, the rest queued in the core; a silent neighbor gets only pings; a congested peer declines backups, copies and newcomers | 1,000 tabs | recovers; 0.16% stale |
| nothing more | 5,000 tabs | 9% stale, peak mean upload 560 kbps |
| queued messages for one link share a packet; former holders report every 15 s, not 3; a working parent is kept for 6 s; repairs are rationed; a delayed report cannot back a feed off | 5,000 tabs | 1.4% stale, peak 358 kbps, inventories 18 to 1 kbps |

The second group went in together, so its parts were not measured separately. The inventories were the surprise: growth leaves about 38 former holders per feed, all reporting to one root.

## The window's signal

It first shrank whenever one acknowledgement was late. Large payloads wait in their own link's congestion window, which looks the same, so the window
could fall to 8 KB. It now follows the lowest delay in each 160 ms: a full uplink delays every packet. A growth rule on the same signal needs the first interval of a burst
excluded, because its first packets always find an empty queue.

## Rejected without building

Pacing at a modelled 1 Mbps keeps the driver's queue shortest, but needs a timer every few packets and holds a 5 Mbps desktop to a fifth of its speed.

## A window of three seconds

In `winner-crash.yaml` at 30 tabs, a `Get` took over 10 s on 6 of 101 simulated seeds. We tried three remedies before looking at the holder: an earlier inventory (5 of 41 seeds), asking 12 neighbors
instead of 5 (0 of 41, then 4 of the next 60), and a smaller share for copies (1 of 41, but half as many lost versions again). One line of the holder's state showed a window of 400 KB on a 1 Mbps uplink. We infer that a
link which opens behind a queue takes that queue for its base delay, so the lowest delay looks like zero. When two holders crashed, the survivor put seconds of copies into its uplink, and its window then collapsed to 8 KB.

The window now grows only as far as the measured throughput delivers in 400 ms. **One seed of 101 (14) still has a late `Get`**, of 12.0 s.

## Overloaded routers in small meshes

`field.yaml` at 30 tabs is 0.05% stale on most seeds, but on about one in 15 it was 0.3 to 4% stale, with one router's feeds late for minutes. Such a router roots some 300 feeds. Once its queue is longer than a second,
its rounds expire before the members answer, and the repeated rounds keep the queue full. Its queues showed two causes.

- **A phone stayed a router.** It became one while the mesh was tiny. It could step down only at an estimate over 12, which read 8 among 14 routers, and with under 12 leaves, although every leaf of so small a mesh links to most routers.
- **A relayed link held the whole window.** Three peers sent copies through one relay, which dropped packets. The window follows delay, so it never saw that loss.

Simulated, seeds from 3030. The last column is from the core's test network: 100 KB every 2 s over a relayed link, of which 147 of 150 versions were saved before.

| phones step down | relayed link | seeds | later than 5 s | worst seed, stale | large versions saved |
| --- | --- | --- | --- | --- | --- |
| as before | as before | 52 | 0.095% | 1.7% | 147 |
| as before | retransmission time counts as queueing | 52 | 0.133% | 4.4% | |
| at 6 desktop neighbors | as before | 96 | 0.024% | 0.56% | |
| at 6 | retransmission time counts as queueing | 96 | 0.017% | 0.16% | 68 |
| at 6 | always 16 KB in flight (415be01) | 64 | 0.012% | 0.16% | **0** |
| at 8 | it counts from the third retransmission | 96 | 0.030% | 1.5% | 147 |
| at 8 | 16 KB after 3 losses of one packet | 96 | 0.019% | 0.15% | 134 |
| at 8 (chosen) | 16 KB after 4 losses of one packet | 96 | 0.014% | 0.13% | 147 |

The events are rare, so the means are noisy, and we chose on these seeds. We had accepted the fixed window on the sweep alone; a [review](audit.md) found that it stopped large versions from being saved,
and that phones among 6 or 7 desktops changed role every 20 s, because the estimate called them back. [election.md](election.md#rounds-that-expire-before-an-answer) covers the expiry of rounds.

**The choice has a price.** A second review ran the large versions at 5% loss, where random losses engage the limit: 77 to 121 of 150 were saved, against 145 to 147 without it. Waiting for a fifth loss restores
that, but misses a relay that drops 40%. We kept the limit, because the largest feeds of the scenarios need a fifth of that rate, and an overloaded relay delays hundreds of feeds.
Applying it only while other links' messages wait might get both, and was not tried. [failure-detection.md](failure-detection.md#loss-on-relayed-links) has the rule that replaced it.

## Fragmented updates starved during a repair

Seed 61 of the random faults has an `on_time_fraction` of 0.9892 after its faults at 5ac12e9 (simulated). Two of 27 tabs were replaced in one second.
A router with an uplink of 1 Mbit/s then took in 500 held versions, and had 50 to 82 control messages queued for 4 s and up to 228 fragmented transfers.
It had the new version of two feeds with large content while its children showed `expired` for 2 to 4 s, and 18 pairs were late in those 10 s.
The probable cause is in `Transport.Flush`: an update of one packet alternates with control messages, but a fragmented one gets only what they leave of 80% of the window. It now gets one fragment for each packet of a backlog of control messages. A transport test shows the effect; the seed itself proves little, because any change shifts its trace.
