# Running scenarios on real sockets

## Problem

The simulator's figures rest on a model of WebRTC. `fetchmesh cluster` runs the same scenario with one process per tab, pion,
signals and state directories, without root, to show where that model is wrong.

## Decisions

The rejected options below were reasoned about, not built.

- **The receiver delays and drops UDP packets.** `tc netem` needs root. Delaying in the sender loses the packets in flight at
  a `SIGKILL` and the last packets of a graceful close. The sender therefore transmits at once with a 15-byte prefix (a marker, tab, class, time
  on its uplink), which is not counted as upload. The prefix also lets partitions and NATs apply across hosts with no address table.
  A browser can neither read nor write it, so a socket that receives a packet without the marker drops the prefix and conditions both
  directions itself. Its connectivity checks before that packet are lost, and so are its delayed packets at a `SIGKILL`.
- **A restarted host replays an unbuffered event log.** Appending to the trace would have been less code, but the trace lags by the 5 s
  reorder window, and the displays of those 5 s are the ones that a lost write would fall below.
- **TCP is delayed at the listener.** Replacing a tab's HTTP client would disable the driver's preconnect, which is part of what is measured.
- **Tabs stamp their own events and write them unbuffered.** Stamping in the supervisor would add its load to the freshness check,
  and a buffered `held` event would be lost in a crash and appear as `false_saved`.
- **The workload is a function of the seed,** so hosts need no channel between them. Drawing a tab with its feeds takes 2.3 µs, and
  building and signing a response 38 µs.
- **A contract's intervals are widened by the jitter.** A feed with a period of 2 s and 50 ms of jitter can publish 1.95 s after
  its last version; declaring 2 s would make correct leases late.

## Results

`fetchmesh cluster --tabs 50 --duration 2m`, open sortition with announce and pull, seed 1, one run per row. The host had 32 cores
shared with other work, at a load average of 43 to 81.

| build | upload kbps mean | queue p99 ms | stale | fetches per update | latency p50 / p99 ms | unmarked stale | unretrievable |
| --- | --- | --- | --- | --- | --- | --- | --- |
| real sockets, `b2ea1c5` | 872 | 30,271 | 83.9% | 0.36 | 26,719 / 112,511 | 2 | 1,630 |
| the same core, pion retransmits once | 294 | 59,999 | 28.9% | 1.09 | 1,391 / 106,047 | 0 | 116 |
| `d50184e`: the core bounds its uplink, no retransmission | 495 | 704 | 17.3% | 1.52 | 1,228 / 53,823 | 0 | 8 |
| both, `5a9887e` | 198 | 190 | 5.2% | 1.42 | 811 / 6,943 | 0 | 0 |
| simulated, `5a9887e` | 186 | 82 | 3.7% | 1.46 | 803 / 6,019 | 0 | 0 |

No run had a hash mismatch, a version regression or a false save. Every run misses the cost promise, as open sortition is expected to:
at `5a9887e` one version was fetched 13 times. A tab then takes about 0.09 cores, 40% of it in the kernel.

The first row collapsed where the simulator, at 185 kbps, did not. I first took the difference for pion's larger headers. Counting
datagrams by size showed up to 3.3 control packets per data packet; [pion-latency-tail.md](pion-latency-tail.md) has the cause and the fix.

The two unmarked stale values came 108 and 248 ms late, each on the tab that had fetched the version. I could not separate late
timers on the overloaded host from an error in the estimate of the provider's clock. The cluster now warns of late timers.

`GOMAXPROCS=1` in place of 2 lowered the CPU time of a 20-tab run from 130 to 106 s (one run each, with a core change between them).

## A bug that a distribution test found

Groups with `ranks` were shuffled by visiting the ranks in order. A feed moved to a later rank was then moved again, so 40 feeds
confined to ranks 30 to 551 had a mean rank of 177 in place of 290. Swaps now start at random ranks.

## 1,000 processes, ten browsers and a power loss

`bench/scenarios/real-webrtc.yaml` at 46c270b ran on 32 machines, with 10 Chromium tabs on another. Three machines lost power for 17 s and restarted their peers from their state directories.

The merged traces gave 583 `hash_mismatch` and 392 `unmarked_stale`. Every native peer's displayed hash was the provider's. The machines' clocks differed by up to about 130 ms, so displays of long polls preceded their publication by up to 30 ms, and the checker
discarded them. `cluster` should measure the offset as `swarm` does. We instead moved every other machine's trace 35 ms later, which makes the freshness check stricter by as much. That left **one `unmarked_stale`** in warmup, 77 ms late,
with no cause found, and no other violation. [docs/performance.md](../docs/performance.md) has the figures.
