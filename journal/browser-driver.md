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
the line tables among them would cost the line numbers in a panic, and was not tried.

The module is a `wasip1` reactor. It needs no `syscall/js` and no `wasm_exec.js`, which would have to match the Go release, and its
WASI imports are 60 lines. A packet is copied into a fixed buffer, and `Send` passes a view of the module's memory.

## The page holds the lease

A heartbeat from the Worker cannot keep the 5 s promise: if the Worker hangs just before a lease ends, the page shows the value as
live for a further heartbeat timeout. So the core exposes `GetStaleTime`, each version travels with its lease, and the page ends it
on its own. A lease is a deadline on both clocks, and the time that its message was queued is subtracted, which covers sleep, a
clock set back, and a paused page with a backlog. The heartbeat only names the reason and replaces the Worker.

## Storing before display

`localStorage` has no atomic update across tabs. A read-modify-write in IndexedDB holds a lock while it waits for a callback in a tab
that may be frozen. So the key is [feed, version, revision], and a write is a put and a delete of lower keys, committed at once: the
highest version survives any order of writers.

The first version wrote on the main thread, after the application's checks. Three simultaneous runs of each variant, on a leaf:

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

## What a router costs, and why it misses the goals

docs/integration.md has the current figures. A profile at 24 links and 45 received packets a second, before the Worker stored records:

| thread | share of a core |
| --- | --- |
| WebRTC's network thread, the network service and the IPC between them | 8.2% |
| the Worker: the core, signatures and `send` | 2.6% |
| the main thread | 1.2% |
| the rest, including IndexedDB | about 2% |

Most of it is Chromium's cost per packet, connectivity checks included, so only fewer links or packets can lower it much. The
benchmark cannot be fair on the main thread: to reach 45 links on one machine it uses four routers and many leaves, so the tab pays
for a quarter to a third of the updates, and each request is three more messages and a `fetch` on that thread.

Over 30 minutes of churn at commit 96bc410, added memory was 65 MB at minute 1, 81 at 10, 96 at 20 and 102 at 30, while links went
from 38 to 56 and back to 43. It grew by about 0.5 MB a minute at the end, so the run does not show that it is flat. At minute 23 the
renderer had 54 MB in the native allocator, where the connections live, 15 MB that I take to be the module's memory, and 12 MB that I
take to be its compiled code. I did not find out how much belongs to closed connections that await garbage collection.
