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
