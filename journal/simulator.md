# Simulator: a windowed parallel event loop

## Problem

`scenarios/peak.yaml` has 150,000 tabs for 11.5 simulated minutes, and must run in 10 minutes on 32 cores and 24 GiB, with identical
output at any worker count. That is 19,200 core-seconds. The guess beforehand was 2 million events per simulated second. The
count is 29 per tab and second, so 4.4 million, plus about 0.85 billion while the tabs join: 3.5 billion in all, and at most 5.5 µs each.

## Design

No message arrives sooner than the lowest latency (70 ms), so all tabs can run one window of 62.5 ms independently. Only this
design was built; the others were rejected on paper.

| option | why not |
| --- | --- |
| one global event heap | one core; 3.5 billion events would need 170 ns each |
| optimistic execution with rollback | a peer's state cannot be copied cheaply, and the latency already gives the lookahead |
| a goroutine per tab | a scheduler switch per event, and no defined order |

- A tab's events are ordered by time, sender and the sender's sequence number, and each tab has its own random generator. Any worker
  can then take any partition, which balances the load.
- The link model reads no other tab's state. Acknowledgements are charged by the receiver, and the congestion window is a sender-side
  count per round trip, so neither needs events.
- The limit on crashes is global, but `crash_winners` decides inside a tab. A shared counter would depend on thread timing, so tokens
  are divided among partitions before each window, and the number of partitions depends only on the number of slots.
- The observer sums integers per worker and keeps the earliest samples, so merging is order-independent.

## Measurements

All runs are of the simulator itself, with shortlist and standing pull, on a 32-core EPYC virtual machine that other jobs kept at a
load of 25 to 60. CPU seconds are more meaningful than wall time there, and differences under 5% are near the noise. Uplinks were 100 Mbps,
because the first core collapsed at 1 Mbps (below).

10,000 tabs, 50 s of warmup and 10 s measured, 50 million events, 4 workers, one simultaneous run each, identical reports:

| step | user CPU s | resident GB |
| --- | --- | --- |
| growing slices for outboxes and later windows | 183 | 2.30 |
| pooled 1 KiB and 8 KiB chunks; setup timeouts cancelled on open | 195 | 1.36 |
| plus transparent huge pages | 168 | 1.40 |
| plus `GOGC=200` | 159 | 2.08 |

Prefetching the next two tabs, with pooled buffers for delayed packets, took two runs from 152 and 152 s to 146 and 147 s.

| tabs | simulated | events | wall, 16 workers | CPU per event | resident |
| --- | --- | --- | --- | --- | --- |
| 50,000, before prefetching | 90 s + 20 s | 299 million | 81 s | 3.6 µs | 10.0 GB, 2.7 GB live |
| 50,000 | 90 s + 60 s | 358 million | 107 s | 3.0 µs | 9.9 GB |

At 3.0 µs, `peak.yaml` extrapolates to 10,500 core-seconds, or 5.5 minutes on 32 fully used cores, with 8 GB live. The aim of 3 minutes
is missed. About 70% of the time is in the core and most of it is cache misses: an event touches dozens of lines of a 55 KB tab.
With a free simulator the run would still take about 4 minutes, so further gains must come from fewer packets or a smaller peer.

The full `peak.yaml` then took 438 s on 32 cores and 19.1 GiB: 2.96 billion events at 4.0 µs. `headroom.yaml` has over 20 GB live, and does not finish in 32 GB.
A fixed memory limit made the collector take every core once the live heap approached it, so the default now rises with the live heap.

## Failures and wrong guesses

- Reused slices looked like the way to allocate nothing per event. Each kept the size of its busiest window, and together they were 45% of
  the live heap. Per-worker free lists of packet buffers repeated the mistake, at 4 KB per tab. `sync.Pool` lets the collector shrink both.
- The first run at 1,000 tabs filled the uplinks and never recovered, and the link model was suspected. With 100 Mbps uplinks the same core kept
  every promise but offered up to 1.7 Mbps from single tabs; at 1 Mbps its retransmissions raised that to 3.9 Mbps. The model stayed as it was.
- A two-state loss chain with a mean run of exactly 1 never loses two packets in a row, which would make every duplicated packet arrive.
  `loss_burst: 1` is therefore independent loss.
- Browsers report a dead link after 15 to 31 s. The model gives no such notice after a crash, so the protocol cannot rely on it, but does
  fail links across a long partition, because surviving links would make merging too easy.
- The latency split first omitted the fetcher's own display, which precedes the observer's knowledge of the fetch. A test with one tab showed it.
- The default memory limit costs `headroom.yaml` dearly. With `GOGC=400 GOMEMLIMIT=72GiB` it took 255 to 271 core-minutes, against 480. Those runs, and the others in the table of scenarios, also prefetched each peer's links and feeds,
  which gained 5% at 20,000 tabs and gave identical reports. That change exposes the core's fields to the simulator, so it was not kept.
