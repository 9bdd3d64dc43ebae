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

Measured with five peers in one process, and profiles of real peers, on a machine that other work kept fully loaded.

| cause | change | gain |
| --- | --- | --- |
| Every packet refreshed every watch. | Only changed watches and due deadlines are visited (f583c6c0). | 2,000 feeds: from 9% to 100% live |
| Each commit rewrote the B-tree pages of scattered keys. | Writes go to a log, which checkpoints apply to the database (60dafecc). | 2,000 feeds: from 19 to 1.6 MB/s, or from 48 to 4 KB per update; 2.2 KB at 3,000 feeds |
| A record was verified 3.5 times. | A cache of checked signatures (482b7801). | one check |
| The terms of a slot and the test for overload scanned all feeds. | Both are bounded (482b7801). | 40% of the core's time |
| Filling a packet scanned the whole queue. | The lookahead is bounded (bcf90928). | 25% of the core's time |
| The send queues dropped most first subscriptions, and ten repairs a second never restored them. | Queues and repair budget grow with the watched feeds (bcf90928). | 8,192 feeds, simulated: from 26% stale to none, p99 151 ms |

A value is still written before it is displayed, and a held version is synced before it is acknowledged. The databases keep their formats.

## Two cores

**The target of 99% is met.** `BenchmarkManyFeeds` in `cmd/fetchmesh` runs five peer processes, each pinned to two CPUs of an idle virtual machine with AMD EPYC cores, and measures 30 s from 25 s after the start. These are the worst peer's figures, on real sockets, in alternating runs:

| build | time live, % | versions shown live, % | until 99% are live at once, s | cores |
| --- | --- | --- | --- | --- |
| before | 44, 78 and 83 | 49, 81 and 85 | over 60 | 1.19 to 1.34 |
| 9ec1a930 | 99.92, 99.98 and 100 | 99.88, 100 and 100 | 20 to 23 | 1.27 to 1.32 |

Both paid 1.002 to 1.005 requests per update. The earlier guess, too little CPU, was wrong: the peers had a third of their cores to spare, and the receive-only one was waiting for its subscriptions.
A peer with that many feeds is never idle enough to measure its uplink, so it assumed 1 Mbit/s while it sent 20. By that rate its load was 8, so it ignored first subscriptions, which the repair budget then repeated at some hundred a second.

| change | by itself, at 4,096 feeds with five peers on four loaded cores, one run each |
| --- | --- |
| none | the receive-only peer was live for 95 and 97% of the time, in two runs |
| An uplink that has delivered over 10 Mbit/s counts as measured, and its router defers nothing (45e1e970). A link buffers the core's whole window (56fee9e7). Signatures are remembered per feed (a99c6c71). | 95%: the subscriptions arrive before that evidence. The modelled queue fell from 600 ms, which every retransmission had waited for, to 0 |
| and a router defers nothing while its own feeds exceed its uplink's rate (45e1e970) | 99.99% |

The three changes of the second row were not measured apart. The shared table of 2,048 signatures covered a second of updates: with too little CPU, verification rose from 11 to 23% of the profile.

## What stands in the way

- **The start takes about 20 s,** in which thousands of first values expire once. Some feeds are then requested 0.5 to 0.9 s late and recover by 10 ms a version, so the p99 of the delivery is 0.9 s against a median of 0.09 s. That was not traced.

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
