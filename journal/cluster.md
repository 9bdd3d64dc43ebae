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
[docs/performance.md](../docs/performance.md#real-machines) has the second run until 400 s.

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
