# What a visitor waits for and pays

All figures are measured with `npm run bench`, on a loaded machine. [Integration](../docs/integration.md#browser-cost) has the setup and today's table.

## Start-up

A first visit took 5.0 s, against 1.5 s for polling, because the download, the tracker's dial and the handshakes were serial.
The Worker now dials, offers and applies the answers while the module loads. That code decides nothing: the core makes the same attempt, and judges the recorded events.
A conformance test compares the bytes of both.

| step ends, ms | first visit | repeat visit | round trips of 160 ms |
| --- | --- | --- | --- |
| the application runs | 1,005 | 554 | the site's |
| the Worker's first offer | 1,320 | 641 | 1 for `worker.js` |
| first answer | 2,495 | 1,659 | 3 to dial, 2 to signal, 1 for the router's STUN |
| DTLS connected | 2,834 | 1,997 | 2 |
| joined | 3,337 | 2,502 | 2 for SCTP, 1 for the hello |
| first feed live | 3,562 | 2,690 | 1 |
| all 20 live | 3,885 | 3,014 | 2 of SCTP's slow start |

The targets of 3.7 s and 2.5 s are missed, and the module is no longer the cause.

| attempt | gain on a first, and on a repeat visit | taken |
| --- | --- | --- |
| the handshake while the module loads | 1,130 ms; 140 ms | yes |
| `<link rel="modulepreload">` for `worker.js` | 240 ms; none | as advice |
| wait 25 ms, and subscribe over all first links | 45 ms; 120 ms, within the ranges of five runs | no: a router that has prefetched the feeds would get only some of them |
| also no duplicates of subscriptions and first values | none | no |

Not built: a script in the HTML that makes the handshake, which reached 3.05 s as a prototype, and a tracker socket that the page opens before its Worker has loaded.

## Download

New features had taken the module from 1,057 to 1,248 KB with brotli, after the first two rows.

| change to the build | brotli |
| --- | --- |
| no `fmt` in `compress/flate` | -43 KB |
| zeros in the runtime's `findfunctab` | -13 KB |
| no execution tracer, runtime metrics or FIPS self-tests | -34 KB |
| the same instructions around every call | -91 KB |

Go stores a return address before each call, and branches out of all blocks after it. The first has the caller's index, and the second a depth, so no two calls were alike.
A local for the index and an `if` with a `return` make the module 3% longer. Its speed did not change measurably under Node.

## Memory

The JavaScript heaps are about 1 MB, so Chromium seldom collects them, and the native objects of events and IndexedDB transactions accumulate.
An unwritten array buffer every 20 s starts a collection.

| added MB after 30 minutes | leaf | `receiveOnly` | five tabs |
| --- | --- | --- | --- |
| no forced collection | 60 | 51 | 120 |
| in the Worker, two runs | 49; 53 | 42; 51 | 119; 115 |
| also in a page with a heap under 20 MB | 48 | 41 | 83 |

## CPU

A leaf takes about 3.2% of a core, and 0.2% more for each link, most of it in Chromium's WebRTC and network threads. The target of 2.5 times polling would allow about 9 links, and a leaf that forwards has 15 to 30.
Storage is the next largest part. Writing each floor costs 0.7% of a core, 0.5% in the cheapest use of IndexedDB, and under 0.2% in `localStorage` or OPFS, which have no transactions across tabs. None would reach the target, so the format stays.
