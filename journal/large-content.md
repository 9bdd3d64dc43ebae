# Large content and uplinks

## Problem

In `large-content.yaml` a 1 Mbps tab of 0.1.0 uploaded about as much as a 20 Mbps tab, and each update was sent over three times per watcher.

## Measuring the uplink

**First attempt: the round trips of ordinary bursts**, fitted against the bytes ahead of each packet. It needs no extra traffic, but children are always served in the same order,
so the last child's lowest round trip already contains the queue. It read 500 KB/s as 967 and 60 as 91, erring toward more children.

**Chosen: one burst of 18 padded packets round six links.** The time between a link's first and last packet, in its receiver's clock, needs no base round trip.
It is within a factor of 1.5 from 40 to 625 KB/s with 10 ms of jitter. Only a tab whose children would fill 2% of its uplink sends it.

## Results

Simulated, `large-content.yaml --tabs 3000 --duration 1m`, seed 1, with a tenth of the tabs as routers. Each row adds to the one above.

| change | books p50 / p99, ms | blocks within 5 s | prices p99, ms | upload over content | upload of 20 / 5 / 1 Mbps tabs, kbps |
| --- | --- | --- | --- | --- | --- |
| trees of watchers, every uplink assumed 1 Mbps | 2,235 / 7,223 | 38% | 1,304 | 3.67 | 356 / 352 / 306 |
| measured uplinks | 1,912 / 7,059 | 51% | 1,151 | 3.32 | 393 / 357 / 207 |
| the rules below | 1,654 / 5,015 | 75% | 1,101 | 2.48 | 337 / 272 / 127 |

The last row is several rules, which we did not measure apart:

- Repair took a large update that was still arriving for a late one, and a backup then sent it again. Repair now allows for the transfer time, and waits while fragments arrive.
- A fetcher sent its content again, to three holders, while the first copy was still in its uplink.
- Holders and tops pass fragments on as they arrive from the fetcher. Before, only the peers below them did.
- A fragment is sent again soon after a later one has been acknowledged.
- A loaded uplink's slots look later, a fast tab is placed like a subtree, and a slow one is no top and seldom fetches.

## What remains

A book spent 1.2 s between its request and a holder, and 0.58 s in the tree; a block 1.8 s and 1.7 s. So the first hop dominates: TCP's and SCTP's slow start, one after the other.
Watchers still on their routes were 5% of the deliveries and took three times as long. Parity fragments and stripes over several parents were not tried.
