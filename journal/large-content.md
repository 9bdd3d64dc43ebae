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

## Second pass

At the scenario's own size (6,000 tabs, 3 minutes, seed 1, 9ed3539): books 1,311 / 3,709 ms, blocks 2,555 ms and 94.8% within 5 s, prices p99 986 ms, 2.22 bytes uploaded per byte shown, and 103 kbps on slow tabs.
At 3,000 tabs, seed 2, one run per row; 25 block feeds make that column noisy:

| change | books p50 / p99, ms | blocks p50, ms; within 5 s; requests per update | slow tabs, kbps |
| --- | --- | --- | --- |
| a16182b | 1,447 / 4,895 | 2,827; 89%; 1.27 | 150 |
| a top from 4 watchers; only uplinks under 2.5 Mbps count as slow, and volunteer last | 1,314 / 3,767 | 3,131; 76%; 1.36 | 144 |
| with the neighbor entries of [trees](trees.md) | 1,406 / 4,211 | 2,773; 91%; 1.39 | 136 |
| a download no longer counts as a round trip, and routers keep more links for large feeds | 1,366 / 5,743 | 2,471; 90%; 1.22 | 133 |

Before the second row, four uplinks in five counted as slow for a block, so the ticket did not tell 1 from 5 Mbps. Before the last, a tab that fetched only large content sent its requests 120 ms early and paid twice. Its other half, the routers' links, made prices slower and was removed.

## What remains

The median block spends 0.09 s waiting for its request, 0.53 s in TCP, 0.65 s (fast fetcher) to 1.06 s (slow) on the first hop, and 0.95 s in the tree. The first two hops are slow start, which only a warm connection or stripes over several links would avoid.
The tail is 1 Mbps routers with 2 to 4 s of queued copies: roots, and relays for watchers on their routes. Parity fragments and stripes were not tried on such content.

## With the changes for short fragmented content

[trees.md](trees.md#the-tail-of-fragmented-content-and-fewer-links) describes them, and the parity fragments that lost on messages of up to 4 KB. Simulated at 3,000 tabs for 1 minute, seed 1:

| `large-content.yaml` | books p50 / p99, ms | blocks p50, ms; within 5 s | prices p99, ms | links |
| --- | --- | --- | --- | --- |
| b14810c | 1,363 / 4,763 | 2,633; 84% | 1,075 | 33.6 |
| all changes | 1,328 / 4,143 | 2,661; 92% | 999 | 31.6 |
| the same, but replicas wait for the stored copy | 1,331 / 4,519 | 2,533; 93% | 960 | 31.7 |

In `field.yaml` (seeds 1 and 2) the p99 of order books went from 4,611 and 4,523 to 5,147 and 3,951, and that of prices from 1,210 and 1,216 to 1,182 and 1,137. Its links stayed at 29, and its dials rose from 275 and 265 to 290 and 312 per tab-hour.

## Where the upload goes

`large-content.yaml` at its full size (90 s, seed 2, simulated) meets its targets for latency and for slow tabs (103 kbit/s). **Its amplification is 2.7, against 2.** A tab displays 63 kbit/s and sends 173:

| part | kbit/s |
| --- | --- |
| large content that is displayed | about 57 |
| other fragments | 32 |
| the fragments' headers and acknowledgements | about 20 |
| keepalives | 20 |
| prices with their standbys, elections, trees and joins | 44 |

At 3,000 tabs the other fragments are retransmissions (7% of all), relays on routes (7%), publications and copies for holders (6%), answers to the probes' `get` (3%) and duplicates (2%).
Without any of them the amplification would be 2.1 (*computed*), so the target also needs fewer links or no standbys. No change was tried for it. Acknowledging several fragments at once would save about 6% of their cost.
In `field.yaml` at 4,000 tabs the order books have a p99 of 4.1 s, against 4.
