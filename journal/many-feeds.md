# 8,192 feeds on a native peer

**Not measured by itself:** the signature cache and the three bounded scans, whose gains are shares of a profile; the longer retry timeout apart from two removed scans; gathering messages into shared packets.

## Problem

A native peer may watch 8,192 feeds, but stopped being live between 400 and 1,000, and wrote 50 to 90 KB to disk for each update of 350 bytes.

## Roofline

With a version every 5 s, 8,192 feeds are 1,638 updates a second, so two cores have 1.2 ms for each.

| per update | cost | at 1,638 a second |
| --- | --- | --- |
| one signature check | 75 µs | 12% of a core |
| the floor, the value and the held copy | about 1.2 KB | 2 MB/s, plus a page of 4 KB per sync |

Neither is the limit. Everything else is overhead.

## Causes

Measured with `BenchmarkManyFeeds` and profiles of real peers, on a machine that other work kept fully loaded.

| cause | change | gain |
| --- | --- | --- |
| Every packet refreshed every watch. | Only changed watches and due deadlines are visited (f583c6c0). | 2,000 feeds: from 9% to 100% live |
| Each commit rewrote the B-tree pages of scattered keys. | Writes go to a log, which checkpoints apply to the database (60dafecc). | 2,000 feeds: from 19 to 1.6 MB/s, or from 48 to 4 KB per update; 2.2 KB at 3,000 feeds |
| A record was verified 3.5 times. | A cache of checked signatures (482b7801). | one check |
| The terms of a slot and the test for overload scanned all feeds. | Both are bounded (482b7801). | 40% of the core's time |
| Filling a packet scanned the whole queue. | The lookahead is bounded (bcf90928). | 25% of the core's time |
| The send queues dropped most first subscriptions, and ten repairs a second never restored them. | Queues and repair budget grow with the watched feeds (bcf90928). | 8,192 feeds, simulated: from 26% stale to none, p99 151 ms |

A value is still written before it is displayed, and a held version is synced before it is acknowledged. The databases keep their formats.

## What stands in the way

- **99% at 8,192 feeds is not shown on real peers.** On an idle machine, before the damping below, five peers with two threads each took 1.3 to 1.5 cores. They showed 98 to 102% of the versions live in one run, and 83 to 92% in another whose host was contended, with up to 3,800 stale marks each. Over 100% means that their start had not ended after 25 s. At 4,096 feeds they are fully live on 0.85 cores.
- **A peer with too little CPU does not shed feeds.** With 1.1 cores for 8,192 it shows about 60% of the versions, and repeats claims and calls for the rest.
- **Packets.** A peer handled about 12,000 a second before messages waited for each other, and each costs a pass through SCTP and DTLS. Copies to a standby are not bundled.
- **Room.** Five peers with 8,192 feeds of 850 bytes stay live once their stores are full, but save only 26% of the versions (simulated).

## Storms

A process was stopped for 1.2 s every 4 s, among five real peers with 4,096 feeds (one run each, on a loaded machine). On a local network a link was suspected after 120 ms, and each suspicion moved every feed.

| least retry timeout | stale marks in 20 s, full peers | receive-only peer |
| --- | --- | --- |
| 60 ms | 560 to 1,499 | 4,409, and 77% live |
| 16 ms per 256 feeds (chosen) | 24 to 123 | 25, and 98% live |

The second row also lacks two scans per message, of the loading feeds and of the unconfirmed publications, which had taken about 5% of the time each. Stops of 0.3 s caused no storm in either build. The price is that a peer with 8,192 feeds notices a crash after about 1 s.

The remaining profile is flat. At 3,000 feeds an update costs a peer about 1 ms of a shared core: 35% in the core, of which a third is the signature, about 25% in pion and its system calls, 12% in the logs, 8% in the collector and 6% in HTTP.
