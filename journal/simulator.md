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

## Second attempt: a sixth less, where the aim was half

With trees of watchers an event cost 4.5 µs, and no function had over 5% of the profile. A dependent load takes 300 ns on this machine with huge pages
and 490 ns without. All figures are user CPU seconds of the simulator itself, from simultaneous runs with 2 workers each and identical reports,
at a load of 15 to 40. One binary varied by 5% or more between runs, so a single difference of that size shows little.
Unless a row says otherwise, the scenario is `peak.yaml` with 6,000 tabs, 300 feeds, 30 s of warmup and 110 s measured.

| change, each by itself | before | after | kept |
| --- | --- | --- | --- |
| `core.Prefetcher`, six stages ahead, with the generic chunk list | 111 | 95 | yes |
| an outbox per window, five allocations fewer, and prefetching for hellos and byes (not measured apart) | 95, 87 | 87, 85 | yes |
| one signature check for a record and its announcement, and a cache 8 times as large (400 tabs, 2,000 feeds, 5 minutes) | 79 | 68 | yes, 4 times as large |
| huge pages for the whole heap, of which a third had none | 111 | 116 | yes, since it removed code; no gain shown |
| profile-guided optimization; its first build takes 160 core-seconds | 115, 87, 85 | 113, 87, 85 | no |
| `PREFETCHT1` | 83 | 86 | no |
| the stages spread over a tab's events | 83 | 85 | no |
| prefetching only the fields in use | 94 | 93 | no |
| a peer's slices in the peer's own allocation | 99 | 96 | no |
| that, and links and feeds in slabs | 99 | 98 | no |
| `GOGC=600`; system time rose from 6 to 11 | 94 | 90 | no |
| `GODEBUG=gcstoptheworld=1`, which spares the write barriers | 99, 93, 64 | 95, 92, 63 | no: only the environment can set it |
| `GOMEMLIMIT` of 100 KB per tab, about 1.5 times the live heap | 88 | 184 | no; the default above 150,000 tabs rose from 107 to 143 KB per tab |

| all kept changes on d749f27 | before | after |
| --- | --- | --- |
| 6,000 tabs, 300 feeds | 113, 113, 76 | 99, 93, 64 |
| `peak.yaml --tabs 10000 --duration 30s` | 196, 204, 172 | 172, 171, 167 |

The prefetcher is in the core, so it exposes no field, and it is not compiled to WebAssembly. A peer in a browser or a swarm gains only the allocations.

I expected prefetching to remove most of the time. It removed a third, and costs a fifth of what remains, whatever its instruction, order,
number of lines or number of pages. I did not find out why; the machine has no performance counters. With 24 tabs, which fit the cache, an update still
takes 2.3 µs, so half is out of reach without fewer packets: acknowledgements are almost half of them.

The live heap is 49 KB per tab at 30,000 tabs: links 14, feeds 10, the peer 3, elections 3, and the link model 2. That extrapolates to 25 GB for `headroom.yaml`.

Parallel efficiency was computed from each task's CPU time at 30,000 tabs, scheduled on 32 workers. It is 83% in the steady state: the last task
costs 10% and the serial part, which does not grow with the tabs, 7 to 10%. While the first tabs join, one partition with a busy router takes most of each window.
Starting the partitions that were busiest in the previous window first would gain 1 to 2%, and was not built.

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
  which gained 5% at 20,000 tabs and gave identical reports. That change exposes the core's fields to the simulator, so it was not kept; `core.Prefetcher` replaced it later.
