# The browser driver

All timings are measured on real sockets with `js/bench/browser-cost.ts`: headless Chromium 156, on an AMD EPYC virtual machine
whose 32 cores had a load average of 20 to over 100. An almost empty timer task cost 0.2 ms of thread time there, so absolute
figures are probably high for a desktop.

## Download size

The limit is 900 KB with brotli. An empty Go program is already 420 KB, and 566 KB with SHA-256 and Ed25519. With the protocol and
the source parser the module was 946 KB, plus 25 KB of JavaScript.

| change, each by itself | module | kept |
| --- | --- | --- |
| `jsonparser.Get` in place of `GetString` and `GetInt`, whose error paths link `fmt` and `reflect` | -65 KB | yes |
| one data segment in place of the linker's 47,504 | -54 KB | yes |
| `wasm-opt -Oz` (42 s, and a 104 MB dependency) | +4 KB | no |
| `-gcflags=all=-l`, measured before the protocol was linked | +88 KB | no |

I expected `wasm-opt` and less inlining to help, and both lost. The gain came from compressing each section separately: the data
section cost 409 KB, and the memory image that it describes only 355 KB. The linker omits runs of zeros, and the segment headers are
close to random bytes. If more room is needed, the runtime's program counter tables are 128 KB and function names 24 KB; blanking
the line tables among them costs the line numbers in a panic, and [was done later](proofs.md#download).

With the election, leases, ledger, shares and stored versions the module reached 1,018 KB under a limit of 1,000 KB for the whole download. At that size less inlining
does help. The times are of two mesh tests of the core, compiled for WASI and run three times in Node 20 on a loaded machine:

| inlining | module | time | kept |
| --- | --- | --- | --- |
| everywhere | 1,018 KB | 26.9 to 29.3 s | no |
| off in this module's packages | 945 KB | 30.1 to 31.7 s | yes |
| off except in the runtime, `crypto` and `math` | 940 KB | not measured | no |
| off everywhere | 886 KB | over 40 s | no |

At 949 KB the module was 668 KB of code and 285 KB of data, and over 100 KB of the data described functions. The build now also drops what only a traceback
or asynchronous preemption reads (inlining trees, argument layouts, unsafe points), and stores each shortened name once: 894 KB. The two were not measured apart, because
the inlining trees refer to the names. A panic still names its functions, without arguments and inlined callees. As a check, the transport's tests
and a program that collects on a stack of 5,000 frames ran stripped under `GOGC=10`. Not taken: 10 KB in the runtime's `findfunctab`, whose indexes may be rounded down, and the
132 instantiations of sorting (144 KB before compression).

Packing candidate addresses with the standard library later took the download from 882 to 966 KB: `hex.DecodeString` links `fmt` through
its error type (57 KB), and `net/netip` adds 16 KB. Later protocol work reached 900,125 B; minifying the Worker, which bundlers may serve unchanged, saved 2.0 KB.

The module is a `wasip1` reactor. It needs no `syscall/js` and no `wasm_exec.js`, which would have to match the Go release, and its
WASI imports are 60 lines. A packet is copied into a fixed buffer, and `Send` passes a view of the module's memory.

## The page holds the lease

A heartbeat from the Worker cannot keep the 5 s promise: if the Worker hangs just before a lease ends, the page shows the value as
live for a further heartbeat timeout. So the core exposes `GetStaleTime`, each version travels with its lease, and the page ends it
on its own. A lease is a deadline on both clocks, and the time that its message was queued is subtracted, which covers sleep, a
clock set back, and a paused page with a backlog. The heartbeat only names the reason and replaces the Worker.

## Storing before display

`localStorage` has no atomic update across tabs. A read-modify-write in IndexedDB holds a lock while it waits for a callback in a tab
that may be frozen. So the key is [feed, version, revision], and a write is a put and a delete of lower keys (after the first write, of the writer's
previous key), committed at once: the highest version survives any order of writers.

[A log](browser-cost.md#storage) has since replaced the Worker's writes below. The first version wrote on the main thread, after the application's checks. Three simultaneous runs of each variant, on a leaf:

| variant | main thread per update |
| --- | --- |
| the page writes (commit 21e394c, and still the path for `trust.verify` and for polling) | 1.56, 1.91, 1.77 ms |
| the Worker writes (chosen) | 0.82, 0.96, 0.91 ms |
| the Worker writes, and the page relays packets because channels cannot be transferred | 2.03, 2.71, 2.60 ms |

With no write at all it was 0.88 ms against 1.58 ms. The Worker must not write in `shadow` mode or before a verifier has run, because
a stored version bounds all later ones. The price is that content which fails `validate` replaces the stored value. Telemetry also
waits up to 500 ms for another message; that was not measured by itself.

## Direct mode has its own parser

Direct mode must work when WebAssembly cannot load, and the source parser is in the module. Parsing only in TypeScript would give
browsers and native peers separate code for the bytes that they hash. So the mesh always uses `internal/provider`, and `js/src/direct`
repeats request building and parsing for polling. `js/test/wasm-conformance.test.ts` runs 27 responses through both. Private sources
use the direct path too: a source that never reaches the Worker cannot leak through it, at the cost of plain polling.

## What an ordinary leaf costs

The target was under 6% of a core, with flat memory over 30 minutes. **Both are missed.** The earlier "leaf" of the benchmark was receive-only and had one link,
so its 4 to 5% said little. Under 300 tabs every tab becomes a router; the benchmark therefore builds 16 native routers that invite only each other, and runs the unmodified
tab among 64 unmodified leaves. All runs are at 89c36b7, with a load average of 6 to over 80. A cell has the mean links, share of a core and added MB:

| minutes | 1 to 5 | 6 to 10 | 11 to 15 | 16 to 20 | 21 to 25 | 26 to 30 |
| --- | --- | --- | --- | --- | --- | --- |
| leaf, first run | 19, 6.2%, 40 | 22, 6.5%, 46 | 26, 7.8%, 48 | 31, 8.7%, 52 | 48, 10.7%, 55 | 50, 11.4%, 60 |
| leaf, second run | 21, 6.9%, 42 | 24, 7.8%, 48 | 18, 6.4%, 49 | 23, 6.7%, 50 | 19, 5.6%, 51 | 29, 7.2%, 52 |
| leaf, a forced collection every minute; 29 minutes | 19, 7.5%, 36 | 24, 8.6%, 39 | 26, 8.4%, 41 | 29, 7.6%, 42 | 31, 8.1%, 44 | 32, 8.2%, 44 |
| router | 44, 14.9%, 58 | 48, 17.5%, 63 | 44, 14.7%, 66 | 46, 15.0%, 70 | 46, 14.3%, 72 | 45, 16.1%, 75 |
| router, the same collections; 28 minutes | 36, 15.6%, 53 | 41, 16.7%, 57 | 45, 16.5%, 62 | 42, 14.6%, 65 | 44, 15.7%, 69 | 46, 14.4%, 72 |

**Links decide the CPU time.** In the first run Chromium's packet path took 3.7% of a core at 22 links and 7.8% at 50. The Worker took 1.2 and 1.6%, the browser process
with IndexedDB about 1%, and the main thread 0.3%. So 6% allows about 18 links. Native peers live for 13 minutes on average, so the tab becomes one of the oldest, which trees prefer as parents;
in the first run its payload rose from under 20 to over 100 kbps.

Two attempts did not lower it. Each variant ran twice for 15 minutes, side by side with the others, at a load average of 40 to 90. Cells are as above:

| minutes | 1 to 5 | 6 to 10 | 11 to 15 |
| --- | --- | --- | --- |
| 4286211 | 17, 9.4%, 41; 20, 9.8%, 41 | 19, 9.8%, 44; 29, 12.3%, 49 | 21, 10.5%, 45; 34, 12.9%, 50 |
| [merged links](trees.md#the-tail-of-fragmented-content-and-fewer-links) (0fc7ad4) | 24, 12.5%, 43; 19, 9.5%, 39 | 30, 12.2%, 50; 30, 12.0%, 49 | 28, 12.2%, 50; 30, 11.7%, 52 |
| and a leaf takes a single watcher on a new link only below 24 links, in place of 50 | 18, 10.2%, 40; 24, 10.7%, 41 | 25, 11.6%, 45; 23, 10.8%, 47 | 27, 11.3%, 51; 24, 10.8%, 48 |

Two runs of one variant differ by more than the variants do. Over these 90 minutes the share is 5.7% plus 0.22% per link, so on a host that loaded no link count meets the target, and the figures cannot be compared with the table before.
The tab paid for about one update in 18, because the mesh has only 80 peers, and the busier minutes had more links: we infer that shortlists, which neither attempt touches, account for part of them.
The lower limit was not kept. In the simulator (`bench/scenarios/peak-500-feeds.yaml`, seed 1) it left the mean at 24.8 links, and took the median of prices from 472 to 498 ms. Memory grows in all variants, and nothing was tried for it.

**We found no leak.** The runs with forced collections read the heaps through DevTools:

| part | growth |
| --- | --- |
| JavaScript heaps | none: 1.5 MB in the page, and 1.0 to 1.2 MB in the Worker |
| the module's memory | a leaf: 7.9 to 8.1 MB. A router: 8.9 to 12.3 MB by minute 13, about the time for which versions are held, and 13.1 MB after a burst in minute 25 |
| closed connections | none: the count follows the links |
| the browser process | a leaf: a cycle between 40 and 46 MB. A router: 43 to 51 MB, from about minute 12 |
| the rest of the renderer | 0.2 to 0.3 MB a minute in the router's second half, at a constant link count. It is outside those heaps, and was not attributed |

The browser process grows with IndexedDB. A page that only wrote through `ValueStore` and `HeldStore`, keeping 2,200 held rows, took that process from 42 MB to 51 after 4,000 updates,
58 after 8,000 and 61 after 12,000. It then stayed at 59 to 61 MB up to 36,000 updates, which is three hours of the benchmark.

## What a router cost in 0.1.0

docs/integration.md has the current figures. All runs here are `npm run bench -- --idle-leaves`, now `--router`: 20 feeds, 3.2 updates a second, a peer
replaced every 10 s. The host's load average was 5 to 94. Old (c25021f) and new (565cb45) JavaScript with one module, run alternately
for 2 minutes each; a cell has both minutes:

| run | main thread per update, old | new | share of a core, old | new | added MB, old | new |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 3.07, 2.34 ms | 1.51, 1.98 ms | 21.6, 18.7% | 18.2, 20.7% | 48.9, 55.6 | 41.4, 47.6 |
| 2 | 2.17, 2.40 ms | 1.54, 1.39 ms | 19.8, 20.2% | 16.2, 16.8% | 52.7, 57.9 | 42.3, 44.6 |
| 3 | 2.14, 1.89 ms | 1.44, 1.26 ms | 15.7, 15.0% | 15.5, 16.6% | 50.2, 56.7 | 41.1, 46.0 |

The difference in the share of a core is within the noise. Each change below was measured in one run, from traces and per-process figures.

### Memory

I expected one leak. There was none, but five things grew.

| what grew | evidence | change | gain by itself |
| --- | --- | --- | --- |
| the benchmark's link count | 47 to 64 in two minutes | it holds 46, and DevTools no longer inspects requests | none for users |
| closed connections | 144 objects for 48 links, about 150 KB each; no major collection for minutes | each holds an unwritten 1 MiB buffer, which V8 counts | 46 to 61 objects; renderer 67 MB in place of 80 at minute 3 |
| the module's memory | 9.2 to 14.2 MB in 11 minutes, the time for which versions are held | `GOGC=25` | 1.5 to 2 MB in the first minutes; later not measured |
| IndexedDB, in the browser process | 43 to 53 MB in 20 minutes beside a flat renderer | delete the previous key, not the range below the new one | 12 MB in place of 19 to 22 after 10,000 writes |
| garbage in the Worker | 1 to 5 MB of events and buffers, in cycles | none | |

The buffer costs a major collection of the page's heap about once a minute on an empty page; V8's limit grows with the heap, so I expect
fewer in an application. A 4 MiB buffer saved 3 MB more, which did not seem worth more collections. I first dropped the exact delete,
because 3 minutes showed no gain in CPU time, and found its effect on memory only in a 30-minute run that reached 61 to 67 MB
from minute 17. A page that only writes rows then showed it in a minute. Overwriting one row per feed cost as much memory (13 MB), and
would let a slower tab lower the version.

The final code over 30 minutes, in means of 5 minutes:

| minutes | 1 to 5 | 6 to 10 | 11 to 15 | 16 to 20 | 21 to 25 | 26 to 30 |
| --- | --- | --- | --- | --- | --- | --- |
| added MB | 44.7 | 50.4 | 53.5 | 55.3 | 56.1 | 57.4 |
| links | 45 | 48 | 46 | 44 | 43 | 42 |

The highest minute had 59.1 MB. That is under the goal with no margin, and not flat: memory still rose by about 0.2 MB a minute in the
second half, while the link count fell. I did not find out what that is; the browser process was the only one that grew in the earlier run.

### Main thread

Every task costs 0.2 ms or more here, whatever it does, so the number of tasks decides. Before the changes, in ms per second of which
the goal allows 3.2: messages from the Worker 3.1, the 250 ms clock check 0.8, `fetch` about 0.9, and the rest, which is connections,
garbage collection and Chromium's own timers, 1.3. Data channels were already transferred to the Worker.

| change | gain by itself | kept |
| --- | --- | --- |
| the Worker sends requests, and their events wait for another message | 7.2 to 4.8 messages a second, and no `fetch` tasks: about 0.5 ms per update | yes |
| each message checks the clocks and postpones the timer | 4.0 to 2.3 timer tasks a second: under 0.1 ms per update | yes |
| only the Worker detects sleep | not built: at most 0.2 ms per update, but a hung Worker would delay the stale mark after sleep | no |

The goal is missed. A leaf, which has one message per update and no churn, takes 0.81 to 0.87 ms. A router adds a message to check the content
of each request, and about 12 connections a minute, whose constructor and `close` are the largest functions in its profile and exist only
on that thread. The benchmark has four routers, so the tab pays for a quarter of the updates, far more than in a large mesh.

### Share of a core

| thread, at 47 links | share of a core |
| --- | --- |
| WebRTC's network thread, the network service and the IPC between them | 9.1 to 10.1% |
| the Worker; `send` is its largest function | 2.6 to 2.8% |
| IndexedDB and the rest of the browser process | 1.4 to 2.2% |
| the main thread | 0.5 to 0.6% |

The goal is missed, and Chromium's packet path alone reaches it. At about 60 links the tab sent and received 249 datagrams a second: 112 ICE
connectivity checks and their answers, 43 of the size of a bare SCTP acknowledgement, and 94 with data. A page can configure neither of the
first two, so only fewer links or fewer packets from the protocol lower the figure much.

## A failed test that did not recur

The connection limit test once counted a refused constructor and found no error. It reads the errors of one mesh, and six instrumented runs,
which all passed, showed that a second mesh of the page joins only 0.2 to 1.3 s before that step. I infer that this one got the refusal.
The test now records the errors of both.
