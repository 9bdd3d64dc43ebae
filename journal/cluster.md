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

## Power loss of all holders, on one machine

The run with 1,000 processes and 20 browsers was **not repeated** on this core: the time reserved on the machines ended before the
tooling was ready. Four machines were held for 19.6 core-hours and ran no scenario. The runs below are real WebRTC on one shared
32-core machine, with the core of `cea0dad`, seed 1, once each.

Hosts now measure their clock offset from the first, and a restarted host probes the versions that were saved before its kill.
The offset measurement has run only on one machine. A first run of 12 tabs and one browser for 18 s had no violation.

`real-webrtc.yaml` ran with `--tabs 48 --duration 390s` as six hosts, with two Chromium tabs until 399 s. Five hosts kept their state on a
loop-mounted ext4 image. At 402 s their processes got `SIGKILL`, and the image was copied while mounted, which omits what that file system had
not written out. They restarted 28 tabs from the copy 10 s later. The control, 110 s of `peak.yaml` with the loss at 52 s, erased the state too.

| probes after the restart, of versions whose recorded holders had all stopped | probes | failed | slowest success | version regressions |
| --- | --- | --- | --- | --- |
| at least one holder restarted with its state | 777 | 0 | 6.9 s | 0 |
| control: state erased | 144 | 135 | | 63 |

A script counted these from the traces, because `check` does not treat a reloaded tab as the holder that it was: it reported no
`saved_unretrievable` for the control. The control also failed 8 of 471 probes of versions with a recorded holder that had not closed
by the restart; that holder closed 1 s later, before all 8.

The main run had no violation. Six of its 7,612 probes failed, each after all holders of the version had closed in the scenario. One version lost its
holders at 221, 247 and 250 s, and got no new one in between.

## Against the simulator at 50 tabs

`real-webrtc.yaml --tabs 50`; the six hosts are the run above, until 400 s.

| | simulated, seeds 1 / 2 / 3 | one host | six hosts, two browsers |
| --- | --- | --- | --- |
| all feeds p50, ms | 301 / 305 / 317 | 343 | 329 |
| all feeds p99, ms | 3,451 / 3,509 / 3,499 | 3,457 | 3,457 |
| prices p50, ms | 285 / 255 / 312 | 332 | 322 |
| prices p99, ms | 925 / 876 / 894 | **1,709** | **1,332** |
| upload mean, kbps | 238 / 202 / 218 | 276 | 300 |
| uplink queue p99, ms | 152 / 124 / 165 | 666 | |
| requests per update | 1.146 / 1.125 / 1.131 | 1.151 | 1.140 |
| failed probes | 0 (seed 1) | 1 | 5 |
| violations | 0 | 0 | 0 |

The 300 kbps is the loopback interface's counter, which includes the provider's responses, the datagram prefix and DevTools traffic.

Prices p99 differs by over 20%, and most during faults: for displayed versions on one host it was 1,149 against 894 ms before the first
event, and 2,248 against 1,029 ms around the pause. I first suspected that each of six hosts has its own crash limit (13 closes
against 9), but one host, with 9, was worse. The core sends the same in both (114 and 111 kbps), so the extra upload is the transport's.

## The gap to the simulator

`real-webrtc.yaml --tabs 48 --duration 200s`, real WebRTC, seed 1, each run alone on a virtual machine of 6 or 7 cores, with the core of 5ba599b.
A copy of pion/sctp counted chunks by type. Each row has two or three runs.

| variant | prices p99, ms | upload, kbps | uplink queue p99, ms |
| --- | --- | --- | --- |
| simulated | 841 | 204 | 144 |
| simulated with 99 B per packet, 110 B per acknowledgement and 115 B/s of keepalives | 827 | 239 | 175 |
| before | 1,331, 1,441 | 259, 260 | 892, 1,021 |
| state in memory | 1,665, 1,680 | 267, 274 | 1,278, 1,412 |
| no burst limit in pion's tail-loss recovery | 1,861, 1,890 | 267, 288 | 770, 1,297 |
| uplinks of 1.3 Mbps | 1,164, 1,290 | 252, 253 | 723, 899 |
| A: ChaCha20 and `MaxRetransmits` 2 (four runs) | 1,125 to 1,219 | 231 to 238 | 528 to 637 |
| A, retransmissions cut to one byte | 1,152, 1,326 | 215, 228 | 458, 568 |
| A, retransmission timeout of 5 s | 1,254, 1,517 | 227, 239 | 452, 572 |
| B: A with a minimum window of 4.4 KB instead of 128 KiB (five runs) | 1,089 to 1,234 | 215 to 231 | 131 to 174 |
| B, provider connections cost nothing (simulated: 846) | 864, 876, 1,095 | 221 to 238 | 155 to 179 |
| **B with a spare provider connection** (chosen) | 1,090, 1,106, 1,488 | 224 to 231 | 138 to 208 |

I suspected, in this order, pion's burst limit, `fsync`, the larger headers and spurious retransmissions. None explains the queue.

- **The queue came from our minimum congestion window.** The core's pacing is designed for a link that sends 4,380 B in its first round trip. With 128 KiB, bursts went into the uplink at once and delayed every other link.
- **The upload is pion's.** A packet had 97 B of headers against the model's 78. ChaCha20 saves 8. With `MaxRetransmits` 1 each retransmission abandoned its chunk, which drew 10 FORWARD-TSN packets
  a second and as many acknowledgements; with 2 it is 1.2. ICE keepalives take 25 kbps, and pion cannot send them less often than every 2 s.
- **About 300 ms at p99 remain at this size,** and mostly go when connections cost nothing. The model has HTTP/2, and the mock provider HTTP/1.1, where a long poll holds the warm connection. So the driver now keeps a spare.
  With it 6 of 1,303 requests of a 16-tab run waited for a handshake, but **the table shows no gain beyond noise**, so that is not the whole cause. The model was not changed.
- **The smaller window has a price.** A burst of 16 KB on one link has a p97 of 404 ms instead of 132. And in 4 of 58 runs, against 0 of the 18 with the large window (whose worst was 21 s, on a balance), a `chain_state` update took from 21 s (until the run ended) to 131 s,
  with the feed marked stale. Both traced cases were feed 1505, whose only watcher had just reloaded and is the router closest to it. Dumps of a milder case, of 18 s, show that tab withdraw its registration, then
  take, lose and retake the root, and make no call for 7 s as an unconfirmed root. I suspect that its control messages wait behind the history that it is sent. It was not fixed; 15 simulated variants and the runs below do not show it.

## 1,000 processes, 20 browsers and two power losses

`real-webrtc.yaml --duration 480s`, real WebRTC across machines, with the driver changes of ba42105 and b71ffcb. Times count from the start of warmup. At 402 s half of the hosts lost power, and at 490 s all but host 0 and the browsers',
which is 94% of the tabs. A power loss drops what was not synced, and the hosts restarted about 10 s later. `check` now counts a reloaded tab as the holder that it was, from its first live value on.
`docs/performance.md` at 6a2397b has the second run until 400 s.

| | first run | second run |
| --- | --- | --- |
| core | 4286211 | 0fc7ad4 |
| hosts and their cores: peers; browsers | 24, 169; 2, 12 | 36, 288; 4, 32 |
| until 400 s: prices p50 / p99, ms; upload, kbps | 511 / 1,531; 166 | see the docs |
| the same, simulated, seeds 1 to 3 | 437 to 458 / 1,246 to 1,372; 142 to 146 | see the docs |
| probes of versions whose holders had all lost power: succeeded, failed | 1,225, 0 | 1,333, 0 |
| `saved_unretrievable` | **3**: answered after 10.0, 10.9 and 13.4 s | **2**: after 11.0 and 12.5 s |
| `unmarked_stale` | **11** | 0 |
| other violations; most requests per version | 0; 6 | 0; 6 |
| failed probes, all of versions whose holders had left for good | 6 | 7 |
| stale time under 2% again, after the first and the second loss | 38 s, 60 s | 38 s, 60 s |

- All five late probes began 14 to 18 s after the second loss, while the mesh was forming again. **The limit of 10 s is missed there.**
- After each loss, mean upload reached 660 to 800 kbps for 30 s, of which the core sent half.
- In the first run the hosts ran out of CPU during the repairs, which is why I repeated it on more cores. Nine late stale marks, by up to 380 ms, were in browsers, on hosts that were 1 to 6% idle. Two, by 15 and 22 ms, were in peers
  that marked a value 280 ms after most of its other watchers, on hosts whose timers ran up to 242 ms late.
- `chain_state` has a p99 of 2,297 ms against 1,596 to 1,752 simulated, **39% more**. Its 200 feeds are due at once and its contents span packets. The excess is after the fetch (p99 about 1,950 ms against 1,060 to 1,363), and at 48 tabs
  it was there with either window. Its cause was not found.
- The hosts' clocks were up to 87 ms off, and drifted by up to 10 ms in a run, on the four hosts that I examined.

The machines for this section and the previous one cost 137 core-hours.

## Release 0.1.0 against the final core

**At the sizes that one machine runs, real WebRTC shows no gain in latency over 0.1.0 (6051d33).** The commits alternated on otherwise idle virtual machines with 32 AMD EPYC cores, with one seed for each pair.
These are all the runs, in order within each table. None had a violation, and all held the promises. Latency is in ms. "Steal" is the CPU time that the machine waited for its hypervisor,
and "late timer" the run's longest timer delay, if over 100 ms; both include the warmup. 58ebaf6 is 815d712 with two fixes, to the request limit of batches and to a feed's phase.

### 40 feeds and hundreds of tabs

    e2e/isolate.sh ./fetchmesh cluster bench/scenarios/peak-40-feeds.yaml --tabs 400 --seed 9421

The first three pairs searched for a size. "Fetch" is from publish to the first tab, and "spread" from there to display.

| tabs | seed | commit | prices p50 / p99 | their p99, fetch; spread | chain_state p99 | upload, kbps | links | requests per update | CPU; steal, s | late timer |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 400 | 9411 | 6051d33 | 487 / 1,330 | 918; 637 | 4,065 | 61.7 | 29.1 | 1.112 | 2,094; 9 | |
| | | c9632d0 | 526 / 1,282 | 758; 824 | 1,902 | 65.9 | 25.8 | 1.133 | 2,178; 168 | 446 |
| 320 | 9412 | 6051d33 | 497 / 1,108 | 675; 708 | 1,255 | 59.7 | 27.3 | 1.104 | 1,606; 927 | 582 |
| | | c9632d0 | 609 / 1,263 | 886; 672 | 1,406 | 63.3 | 25.7 | 1.126 | 1,905; 467 | |
| 200 | 9413 | 6051d33 | 464 / 1,385 | 957; 614 | 2,028 | 60.3 | 26.2 | 1.093 | 1,126; 61 | |
| | | c9632d0 | 500 / 1,276 | 899; 601 | 1,185 | 68.2 | 27.0 | 1.122 | 1,280; 70 | |
| 400 | 9421 | 6051d33 | 507 / 988 | 593; 654 | 1,313 | 59.0 | 28.8 | 1.122 | 2,098; 323 | |
| | | c9632d0 | 584 / 1,093 | 722; 668 | 1,919 | 63.3 | 26.3 | 1.176 | 2,119; 101 | |
| | 9422 | 6051d33 | 483 / 1,166 | 865; 614 | 1,148 | 56.1 | 28.2 | 1.134 | 1,963; 40 | |
| | | c9632d0 | 535 / 1,319 | 967; 645 | 1,410 | 61.3 | 26.3 | 1.162 | 2,122; 59 | |
| | 9423 | 6051d33 | 513 / 1,111 | 652; 664 | 1,369 | 57.6 | 28.5 | 1.123 | 1,952; 4 | |
| | | c9632d0 | 687 / 1,350 | 1,046; 663 | 1,369 | 63.0 | 26.2 | 1.132 | 2,162; 69 | |
| 520 | 9431 | 6051d33 | 524 / 1,206 | 788; 716 | 2,051 | 61.3 | 29.5 | 1.124 | 2,527; 165 | 435 |
| | | c9632d0 | 655 / 1,324 | 924; 734 | 2,217 | 67.3 | 28.1 | 1.114 | 2,749; 28 | |
| | 9432 | 6051d33 | 517 / 1,139 | 694; 656 | 1,594 | 58.3 | 29.6 | 1.115 | 2,506; 18 | 131 |
| | | c9632d0 | 678 / 1,297 | 869; 671 | 1,744 | 66.2 | 29.0 | 1.110 | 2,772; 19 | |
| | 9433 | 6051d33 | 499 / 1,211 | 668; 676 | 1,159 | 54.3 | 29.2 | 1.128 | 2,377; 13 | |
| | | c9632d0 | 551 / 1,250 | 860; 738 | 1,284 | 58.4 | 27.2 | 1.136 | 2,536; 10 | 131 |
| 400 | 9451 | 6051d33 | 473 / 1,374 | 1,023; 604 | 1,303 | 58.8 | 28.1 | 1.107 | 2,056; 46 | |
| | | 815d712 | 528 / 1,074 | 619; 699 | 1,799 | 66.2 | 27.0 | 1.114 | 2,243; 849 | 261 |
| | 9452 | 6051d33 | 527 / 1,277 | 901; 722 | 1,433 | 53.7 | 28.8 | 1.140 | 2,017; 341 | 160 |
| | | 815d712 | 652 / 1,291 | 931; 650 | 1,437 | 57.1 | 26.3 | 1.171 | 2,065; 97 | |
| | 9453 | 6051d33 | 491 / 989 | 570; 672 | 1,278 | 58.3 | 28.8 | 1.119 | 2,013; 28 | |
| | | 815d712 | 517 / 1,034 | 630; 658 | 1,155 | 61.7 | 26.1 | 1.139 | 2,139; 59 | |

- The median of prices is higher in all 12 pairs, by 26 to 174 ms, and the p99 in 9. Upload is 6 to 14% higher, and 11 pairs have fewer links.
- The median is lost in the fetch. With seeds 9431 to 9453 its p50 was 151 to 163 ms in 0.1.0, and 257, 349, 165, 164, 352 and 158 ms now; that of the spread was 317 to 359 against 318 to 344.
  The simulator does not show this: with seeds 9421 to 9423 it gives 154 to 157 ms for 0.1.0 and 141 to 166 for c9632d0. The cause was not found.
- The overlay aims for at least 300 routers, so these sizes have few leaves, where a large mesh has 90%.

### 50 tabs

Both scenarios ran at the same time, with `--tabs 50 --duration 90s`. No timer was late.

| seed | commit | `large-content`: blocks p99 | blocks stale, % | books p99 | prices p99 | upload, kbps | `peak`: prices p50 / p99 | upload, kbps | CPU; steal, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9441 | 6051d33 | 11,359 | 3.8 | 2,957 | 888 | 541 | 184 / 837 | 111 | 1,455; 7 |
| | 815d712 | 12,527 | 3.4 | 5,711 | 1,164 | 451 | 277 / 1,005 | 166 | 1,727; 8 |
| 9442 | 6051d33 | 12,439 | 2.8 | 2,557 | 1,029 | 793 | 218 / 863 | 127 | 1,754; 296 |
| | 815d712 | 11,927 | **23.6** | 3,117 | 995 | 593 | 283 / 813 | 189 | 1,827; 38 |
| 9443 | 6051d33 | 5,135 | 0.4 | 5,671 | 1,064 | 603 | 184 / 732 | 126 | 1,452; 2 |
| | 815d712 | 3,901 | 0 | 4,755 | 1,067 | 497 | 312 / 904 | 196 | 1,674; 7 |

**The gain on blocks in [baseline.md](baseline.md), from 31 to 5 s, did not repeat.** To separate the seeds from a regression, f50feec and 58ebaf6 then ran both sets of seeds, three seeds at a time.
A star marks a run with a timer 103 to 168 ms late.

| seed | real WebRTC, f50feec: blocks; books p99 | 58ebaf6 | simulated blocks p99: 6051d33 | f50feec | 815d712 |
| --- | --- | --- | --- | --- | --- |
| 9441 | 4,099; 23,791 * | 7,807; 6,395 | 5,015 | 5,107 | 4,183 |
| 9442 | 11,551; 6,007 * | 13,663; 3,269 * | 6,603 | 6,323 | 16,183 |
| 9443 | 3,359; 3,329 | 3,721; 4,231 | 6,123 | 3,635 | 4,415 |
| 7201 | 12,367; 3,147 | 5,023; 2,973 | 36,831 | 4,223 | 4,839 |
| 7202 | 3,377; 2,477 * | 7,105; 2,735 | 6,267 | 3,873 | 4,971 |
| 7203 | 5,919; 22,639 | 6,347; 11,439 | 37,311 | 4,627 | 6,031 |

The seeds explain most of it: 0.1.0 stalls on the workloads of some seeds, and the new design avoids those stalls. Blocks may also have become slower since f50feec: their p99 is higher with five of six seeds,
both real and simulated, but a run has only 28 to 89 block updates and one seed varies by a factor of 2. The 23.6% of stale time was not traced; 58ebaf6 had 4.7% with that seed, and f50feec 1.5%.
The slowest display of a book took 88 s in f50feec (9441) and 87 s in 58ebaf6 (7203).

### The defect cases and ten minutes on anvil

On each commit below, all nine scripts that reproduce defects of 0.1.0 passed at the first attempt, the one with mixed NATs in 20 of 20 runs. So did `chain.test.ts` with
`FETCHMESH_E2E_CHAIN_SECONDS=600`: no peer showed a wrong value, or an outdated one as live. The machine was shared, at a load average of 11 to 114.

| commit | `FETCHMESH_E2E_SEED` | requests for 49 blocks (limit 63): block; balance | least live time in the mesh, % | longest delay in the mesh, s |
| --- | --- | --- | --- | --- |
| c9632d0 | 9401 | 57; 61 | 93.8; 91.6 | 3.2; 12.9 |
| 815d712 | 9402 | 58; 60 | 95.7; 92.2 | 3.4; 4.7 |
| 58ebaf6 | 9403 | **63; 63** | 93.1; 92.2 | 7.1; 14.8 |

The last run had no margin. Its seed and its commit both differ, so either may be the cause.

## After the fix of the phase

The late fetches above were [a clock error that was counted twice](scheduling.md#a-clock-error-that-was-counted-twice). `peak-40-feeds.yaml` with 400 tabs, real WebRTC, 6051d33 and then 6852a28 on each seed, without violations:

| seed | prices p50 / p99, ms | to fetch | chain_state | upload, kbps | links |
| --- | --- | --- | --- | --- | --- |
| 9451 | 485 / 1,056; 469 / 937 | 161 / 639; 149 / 524 | 734 / 1,452; 600 / 1,450 | 61; 67 | 28.1; 27.3 |
| 9452 | 512 / 1,074; 495 / 1,055 | 159 / 653; 152 / 670 | 725 / 1,791; 645 / 1,546 | 54; 56 | 28.5; 26.2 |
| 9453 | 508 / 1,012; 478 / 951 | 158 / 645; 145 / 522 | 664 / 1,566; 585 / 1,478 | 58; 60 | 28.7; 25.6 |

Latency is lower in all three pairs, by 2 to 11% at p99 for prices, and upload is higher in all three. At least 300 of these tabs are routers, so this size cannot show what leaves save.
The first run of 6051d33 waited 81 s for the host's processors, against 5 to 21 s in the others.
