# What a visitor waits for and pays

Figures are measured with `npm run bench` on a loaded machine, unless stated. [Integration](../docs/integration.md#browser-cost) has the setup and today's table.

## Start-up

A first visit took 5.0 s, against 1.5 s for polling, because the download, the tracker's dial and the handshakes were serial.
The page now dials, and the Worker offers and applies the answers while the module loads. That code decides nothing: the core makes the same attempt, and judges the recorded events.
A conformance test compares the bytes of both.

A repeat visit, on an idle machine, against the floor of today's browsers:

| step | ends, ms | round trips of 160 ms | floor |
| --- | --- | --- | --- |
| the HTML; then 90 ms until the application has run and has its lock | 607 | 3 | 3 |
| the tracker's socket is open | 1,124 | 3 | 3 |
| first answer | 1,464 | 2 | 2 |
| ICE and DTLS | 1,797 | 2 | 2 |
| SCTP's handshake with a native router | about 2,125 | 2 | 1 |
| the hello, and the values that the router has | 2,324 | 1 | 1 |
| the other values, which it has subscribed to meanwhile | 2,632 | 1 or 2 | 0 |

That is 14 or 15 round trips against 12, and was 17. The second of the last row occurs when over 12 KB remain, which is one window.
The target of 2.5 s is missed by 0.13 s, and about reached with the snippet. Six Chromium tabs as the routers were no faster: 2,658 to 3,011 ms at a load average over 130.
What remains is about 45 ms for a dial before the lock, which would make every further tab dial too, and the handshake in SDP that Chromium has only behind a field trial.

| attempt | gain on a first, and on a repeat visit | taken |
| --- | --- | --- |
| the handshake while the module loads | 1,130 ms; 140 ms | yes |
| a router keeps a connection with gathered candidates | 160 ms each, at the first answer | yes |
| the page dials the tracker, and not the Worker | about 250 ms; 10 to 60 ms | yes |
| a native link's least window is Chromium's first, 11,910 B, in place of 4,380 B | 183 ms; 219 ms | yes |
| a newcomer uses its link from the router's hello on, without a clock offset (8808f934) | 170 ms each with a native router | no: with a browser the newcomer's side opens first, and nothing is gained |
| the router answers the hello with its values | 170 to 190 ms each for the first value, with either kind of router. Simulated p50 of 1,000 tabs: 44 and 22 ms in two seeds, and p99 182 ms better and 352 ms worse | yes |
| the snippet: a socket, three gathering connections and `modulepreload` | 258 ms; 189 ms | as an option |
| the page fetches the module beside `worker.js` | -840 ms: the Worker's script waits behind the module | no |
| the snippet preloads the module | none: the download's queue delays the handshake by as much | no |
| wait 25 ms, and subscribe over all first links | 45 ms; 120 ms | no: it gains only where links have equal latency |
| no second copies of subscriptions and first values, which share the link's first window | none: 3,380 against 3,389 ms, and 2,713 against 2,684 ms, in seven runs each at a load average of 180 | no: they hide a lost packet, and are already sent only while under three packets are in flight |

A first visit with the snippet has met its target of 3.0 s in one run, and misses it by up to 0.13 s in the later ones. Its DTLS handshake ends at 2.03 s, but it joins only at 2.86 s, where a repeat visit needs 0.5 s for that step.
It waits for the module, whose 1,110 KB take 0.9 s at 10 Mbit/s after TCP's slow start. Both attempts to fetch that earlier, in the table, failed.

The prototype's script made the whole handshake, in 8 KB. Only the dial and the gathering need no encoding, and the remaining steps end at about the time at which the module arrives, so five lines gain as much.

The larger window has a price on a slow uplink. In three pairs of `real-webrtc.yaml` with 24 peers, the p99 of prices was 735, 690 and 823 ms against 640, 751 and 1,160, and that of the uplink's queue 199, 225 and 579 ms against 139, 172 and 266.

These are the last four runs of the waiting times, in seconds as medians of five or seven visits. Polling took 1.45 to 1.49 s and 1.29 to 1.32 s.

| commit | load average | first visit | with the snippet | repeat visit | with the snippet |
| --- | --- | --- | --- | --- | --- |
| e7c4262a | 100 to 150 | 3.36 | 3.07 | 2.69 | 2.57 |
| 7822599d | 180 | 3.38 | 3.13 | 2.71 | 2.51 |
| 59ba328b, the documented run | 140 to 200 | 3.34 | 3.10 | 2.58 | 2.52 |
| bb9d45ba | 60 to 120 | 3.27 | 3.04 | 2.60 | 2.52 |

## Download

New features had taken the module from 1,057 to 1,248 KB with brotli, after the first two rows.

| change to the build | brotli |
| --- | --- |
| no `fmt` in `compress/flate` | -43 KB |
| zeros in the runtime's `findfunctab` | -13 KB |
| no execution tracer, runtime metrics or FIPS self-tests | -34 KB |
| the same instructions around every call | -91 KB |
| direct forward jumps, and no conversions without effect | -49 KB |
| offsets in a stack frame as immediates | -15 KB; -58 KB together with the row above |
| one return address for all nil checks of a function | -15 KB |
| no code for plugins or for settings of `GODEBUG`: the FIPS integrity check and generator, bisection, checkmarks, and the traces of the collector and the scheduler | -30 KB |

Go stores a return address before each call, and branches out of all blocks after it. The first has the caller's index, and the second a depth, so no two calls were alike.
A local for the index and an `if` with a `return` make the module 3% longer. Its speed did not change measurably under Node.
Go also sends each jump through the function's dispatch. Without that the module is 8% shorter, and tests of the core took 8.4 to 8.7 s of CPU under Node, against 9.4 to 9.9 s.
A nil check's call never returns, and the runtime reads no stack map at its address. `js/test/nil-check-addresses.test.ts` moves and scans stacks during such panics.
Double negations before a branch, and a shift in place of each function's base address, gained under 1 KB. Return addresses still cost 48 KB and the dispatch tables 35 KB, of which dense numbering could save a part.
The next reserve is the project's function names, about 70 KB, without which a panic would name none.

## Memory

The JavaScript heaps are about 1 MB, so Chromium seldom collects them, and the native objects of events and IndexedDB transactions accumulate.
An unwritten array buffer every 20 s starts a collection.

| added MB after 30 minutes | leaf | `receiveOnly` | five tabs |
| --- | --- | --- | --- |
| no forced collection | 60 | 51 | 120 |
| in the Worker, two runs | 49; 53 | 42; 51 | 119; 115 |
| also in a page with a heap under 20 MB | 48 | 41 | 83 |

## CPU

A trace of a leaf with 7 links, 3.3 updates and 33 packets a second showed no dominant part. Of its 4.9% of a core:

| part | % of a core | unit |
| --- | --- | --- |
| WebRTC, its IPC and the network service | 1.5 | 0.12 for an idle link, whose ICE checks a page cannot slow; about 0.06 for each packet a second, of which 43% are acknowledgements |
| IndexedDB, over all processes | 1.1 | 3 ms for each transaction |
| the Worker | 0.9 | 17 packets and 13 timers a second; `send` is its largest function, with a ninth |
| the page without IndexedDB | 0.6 | 4 messages and 3 timers a second. A hidden follower takes 0.4 |
| compilation and garbage collection | 0.5 | |
| an idle browser | 0.3 | |

| attempt | result | taken |
| --- | --- | --- |
| a log in place of each transaction | `receiveOnly`: 2.14 to 1.76 times polling, side by side | yes |
| move the Worker's timer when an acknowledgement ends its deadline (ef5c95f8) | the Worker: 0.90 to 0.98% | no |
| a leaf has at most 10 links; simulated `peak` of 5,000 tabs | prices: p50 432 to 591 ms, p99 908 to 1,143 ms. Mean links of all tabs: 39 to 29 | no: that is the main number |

A leaf thus meets 2.5 times polling only with up to about 8 links, and narrowly in one run with 11. In one run of 30 minutes, leaves with 11, 19, 23 and 33 links took 4.3, 5.0, 5.5 and 6.5% and 38, 43, 43 and 49 MB, against polling's 1.7%.
Of the 0.10% for each link, 0.08 is in WebRTC's thread and the network service, and 0.01 in the Worker.

### Five tabs

They meet 1.2 times polling for the first 5 minutes, at about 0.85. Chromium then throttles four of the polling tabs to one request a minute, so that over 30 minutes all five take 2.9%, as much as one receive-only tab. The mesh keeps those four live.
A trace divides the main thread of a hidden follower, 0.40% of a core, into the Worker's batches (0.20, two a second), the forced collection (0.11), `storage` events (0.03) and timers (0.03). The visible follower takes 0.60.

Each part was attacked in its own build, side by side for 30 minutes. The peers had different numbers of links, so the third column has only the threads that do not depend on them: the pages' and the browser's.

| build | all processes, % of a core (links) | pages and browser | added MB |
| --- | --- | --- | --- |
| polling | 2.85 | 1.68 | 59 |
| as released | 6.53 (12) | 2.54 | 74 |
| hidden tabs get one batch a second | 5.79 (8) | 2.32 | 72 |
| pages collect every 60 s, and not every 20 | 5.85 (11) | 2.15 | 76 |
| both, and hidden tabs get no update at all | 5.07 (7) | 1.71 | 66 |

The last build is a bound, because its hidden tabs are stale. It still takes 1.8 times polling: the pages then cost what polling's do, and the peer's links and Worker cost 3.4%, which alone is the target.
Neither change was taken. The first gains 3%, delays hidden tabs, and shortens the margin between a heartbeat and a takeover. The second gains 6%, and leaves 4 MB to the limit of memory.

### The demo

The idle demo went from 19.9% to 17.1% side by side, by drawing its statistics in one frame a second. Half of that is the tab's work as a router, and the rest draws real updates without a GPU.
Against release 0.3.0, side by side for three times 30 s, it takes 11.6 to 12.5% in place of 23.2 to 26.2%.

## Storage

A floor must reach the operating system before its value is shown, and Chromium writes `localStorage` seconds later. For 3.3 writes a second, without a mesh:

| write | added % of a core |
| --- | --- |
| IndexedDB: a put and a delete, in the page or in the Worker | 0.8 |
| without the index; without the delete; one integer | 0.75; 0.64; 0.51 |
| `localStorage` | 0.17 |
| an open file in the origin private file system, which only a Worker can write | 0.18 |

I expected the delete or the long keys to matter. The cost is the transaction's, and varies from 1.4 to 4.5 ms with the state of LevelDB.

- **The page decides, and the Worker appends.** The Worker could log each record before it delivers it, which saves two messages. But its log would then have content that no verifier has seen, and only a page could move that to the database. With the messages the gain is within the noise of that bound, 1.76 against 1.78 times, and the Worker's own writes could go.
- **No lock between tabs.** Each Worker has its own file, and readers take the highest row of all files and the database, as they did for the rows of several writers. Chromium failed 6% of the reads of a file with 50 writes a second, and Firefox none, so a read is repeated.
- **One path for rotation and recovery.** A Worker moves every file that it can lock to the database, whether it has just closed it or a crash has left it.

With fewer transactions, added memory after 30 minutes was 35 MB for a leaf, 33 MB for `receiveOnly` and 72 MB for five tabs, each with 7 or 8 links. Side by side the log saved 2 to 4 MB.
