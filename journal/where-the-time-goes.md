# Where the time goes

The main job is to bring each price from its publication to every tab that watches it. Before choosing what to speed up, we ran it at full size
with [`sim --breakdown`](../docs/simulator.md#breakdown), which defines the phases. Times are in ms, and **simulated** unless marked *computed* or *measured*.

The first section is the latest measurement. The others are from before the work on speed, and define the limits.

## After crowds, standbys and second fetchers

At 04d20a60, once each, with `--workers 32` on an otherwise idle machine: `peak.yaml --duration 2m --seed 74111` (293 s) and `spike.yaml --seed 74112` (417 s, 60 GB resident). All promises held.

| p50 / p99 | before | now | limit (*computed*) | ratio at p99 |
| --- | --- | --- | --- | --- |
| prices, `peak` | 580 / 1,390 | 536 / 1,126 | 435 / 615 to 670 | 1.7 to 1.8 |
| the same from 60 s on, range of the 10 s intervals | 549 to 567 / 1,090 to 1,201 | 512 to 531 / 880 to 1,069 | the same | 1.3 to 1.7 |
| prices, `spike` | 663 / 9,151 | 538 / 1,901 | the same | 2.8 to 3.1 |
| first live value, `peak` | 2,439 / 3,509 | 2,256 / 3,605 | 1,850 / 2,700 | 1.3 |
| first live value, `spike` | 3,213 / 24,591 | 2,556 / 10,157 | the same | 3.8 |

| time from publication until | `peak`: half | 90% | last of the sample | `spike`: half | 90% | last of the sample |
| --- | --- | --- | --- | --- | --- | --- |
| the request is due at the provider | 45 | 85 | 9,396 | 39 | 74 | 15,332 |
| the fetcher has the version | 152 | 218 | 9,497 | 143 | 191 | 15,457 |
| the first hop has it | 263 | 351 | 9,582 | 240 | 313 | 15,559 |
| the tab displays it | 536 | 751 | 12,713 | 538 | 913 | 17,654 |

| up to the 90% | propagating | queueing | sending | due time | provider | retransmission |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | 67% | 18% | 3% | 9% | 2% | 1% |
| `spike` | 76% | 10% | 2% | 7% | 2% | 2% |

| cause of the slowest 1% of the prices | long path | lost TCP segment | retry | fallback | new parent | full window | other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | 37% | 35% | 17% | 1% | 7% | 1% | 2% |
| `spike` | 5% | | 15% | 12% | 43% | 11% | 14% |

What stands in the way now:

1. **Second fetchers hardly run in the first minutes of `peak`.** Prices cost 1.045 requests per update, and lost segments are 34 to 89% of the tail in each interval from 20 s on.
   Our guess is that feeds without timing, which were 4.0% stale after the warmup, hold the optional budget back. It is not traced.
2. **Routers overshoot.** The warmup leaves 41,000 where 15,500 suffice, and they step down over 10 minutes. That is the likely cause of 66 kbps against 55, and of 311 dials per tab-hour against 242.
3. **In `spike`, 97% of the slowest first values wait for the deferral** that protects full routers. Without it `peak` [collapsed](crowds.md) at this size, although no run of 20,000 tabs had shown that.
4. **The simulator has become dearer:** a run of 3,000 tabs takes 59 CPU seconds against 41, and 336 MB of live heap against 242. Links, feeds and the neighbors' feed lists have grown.

## The first measurement

| run, once each | commit | command: `fetchmesh sim ... --workers 12 --report R --breakdown B` | sample | cost |
| --- | --- | --- | --- | --- |
| `peak`: 150,000 tabs | f1d8e54 | `peak.yaml --duration 2m --seed 73101` | 518,076 of 18.6 million price deliveries | 101 core-minutes, 25 GB |
| `spike`: 15,000 to 150,000 tabs from 10 to 70 s, half of them phones; 40% leave from 120 to 150 s | 3b959c5 | `spike.yaml --seed 73102` | 399,026 of 21.5 million | 145 core-minutes, 29 GB |

The two commits have the same protocol. All promises held in both runs.

## The time beside the limit

| p50 / p99 | taken | limit (*computed*) | ratio at p99 |
| --- | --- | --- | --- |
| prices, `peak` | 580 / 1,390 | 435 / 615 to 670 | 2.1 to 2.3 |
| the same from 60 s on, range of the 10 s intervals | 549 to 567 / 1,090 to 1,201 | the same | 1.6 to 2.0 |
| prices, `spike` | 663 / 9,151 | the same | 14 to 15 |
| first live value, `peak` | 2,439 / 3,509 | 1,850 / 2,700 | 1.3 |
| first live value, `spike` | 3,213 / 24,591 | the same | 9 |

**The limit of a price** is a fetch plus an ideal tree, on links of 1 Mbps, 80 ± 10 ms and 2% loss. It was computed for 6a2397b, and has no churn, link limit or other traffic.

- The request arrives 10 ms after the declared jitter, the provider takes 10 ms at the median, and the response 80 ms. A lost TCP segment costs 360 ms.
- Every tab that has the version sends 615 B copies back to back until all watchers have one (the postal model), and no loss in the mesh costs time. Feeds are weighted by their watchers, 97,000 for the first. That spread is 307 / 470.
- The range is for two simultaneous fetchers on the most watched 32% or 17% of the feeds, which the cost limit allows. **With today's single fetcher the limit is 467 / 899**, because 4% of the fetches lose a segment.

**The limit of a first live value** is its round trips: tracker 480, offer and answer 490, handshake and hello 720, subscription 160. Its p99 adds the losses of a simulated join on an idle mesh.
`spike` has other uplinks, jitter and NATs, which neither limit counts.

## The phases of a price

| time from publication until | `peak`: half | 90% | 99% | last | `spike`: half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the request is due at the provider | 45 | 100 | 509 | 1,704 | 48 | 230 | 6,429 | 27,876 |
| the fetcher has the version | 152 | 251 | 698 | 1,809 | 157 | 521 | 6,531 | 27,970 |
| the first hop has it | 262 | 376 | 812 | 1,924 | 256 | 621 | 6,627 | 28,047 |
| the tab displays it | 579 | 895 | 1,392 | 4,523 | 663 | 1,504 | 9,307 | 32,852 |

"Last" is the last of the sample. The last of all deliveries took 9,760 and 39,783. A tab that skips a version counts until it displays a later one.

| `peak`, time in each phase | p50 | p90 | p99 | max | mean up to p90 | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| waiting for the due time | 45 | 100 | 150 | 150 | 49 | 125 |
| for a retry after an early, failed or crashed request | 0 | 0 | 176 | 1,161 | 1 | 124 |
| for a fallback, or a late fetcher | 0 | 0 | 219 | 1,554 | 1 | **451** |
| request: in the fetcher's uplink | 12 | 14 | 55 | 224 | 13 | 14 |
| provider | 10 | 27 | 62 | 281 | 13 | 20 |
| response | 80 | 88 | 90 | 90 | 80 | 76 |
| lost segment of the request | 0 | 0 | 357 | 729 | 3 | 7 |
| lost segment of the response | 0 | 0 | 361 | 726 | 3 | 48 |
| first hop: propagation | 79 | 88 | 90 | 90 | 79 | 78 |
| uplink queue | 20 | 47 | 77 | 248 | 24 | 22 |
| sending | 6 | 9 | 10 | 10 | 6 | 7 |
| further hops: propagation | 231 | 394 | 598 | 1,284 | **215** | **446** |
| uplink queue | 57 | 148 | 281 | 672 | 67 | 116 |
| sending | 14 | 32 | 52 | 108 | 15 | 34 |
| send window | 0 | 0 | 0 | 2,002 | 0 | 16 |
| retransmission | 0 | 0 | 254 | 1,197 | 5 | 44 |
| repair of the tree | 0 | 0 | 0 | 4,183 | 0 | 119 |
| pull | 0 | 0 | 0 | 1,252 | 0 | 4 |
| display | 0 | 0 | 0 | 0 | 0 | 0 |
| **total**, with a few ms of rarer phases | 579 | 895 | 1,392 | 4,523 | 577 | 1,754 |
| hops (count) | 4 | 6 | 8 | 17 | 3.7 | 6.6 |

## What deliveries were doing, up to the 90%

| share of the time | `peak` | `spike` |
| --- | --- | --- |
| propagating | 65% | 69% |
| queueing, in an uplink or a send window | 18% | 11% |
| sending | 4% | 2% |
| waiting for the due time | 8% | 7% |
| waiting for the provider | 2% | 2% |
| waiting for a retransmission | 2% | 3% |
| waiting for another fetcher, a pull or a repair | 0.5% | 4% |

The uplinks are mostly idle, at 55 of 1,000 kbps in `peak`. A queue forms because a parent sends its copies at once.

**The simulator has no CPU or disk time.** These are *measured* at 3b959c5, three runs each, on a shared EPYC virtual machine whose load was 65 to 180 on 32 cores:

| work | time | method |
| --- | --- | --- |
| check of a 350 B update, before each hop | 0.05 ms native; 0.4 to 0.6 ms as WebAssembly in Node 20 | `BenchmarkVerify` in `internal/core/record` |
| synced write, before a native display | p50 0.3 to 0.4 ms, p99 1.1 ms | `BenchmarkSaveValue` in `internal/node` |
| all CPU of a native peer, on real sockets | 17 to 25 ms per displayed update, or 3 to 4% of a core | `cluster bench/scenarios/peak-40-feeds.yaml --tabs 50`, seeds 73111 to 73113, from `/proc` over 50 s |
| all its writes to disk | 50 to 56 KB per displayed update | the same |

The last two rows include idle links, holding, `get` probes and the link emulation, so little of that is on a delivery's path. Four checks and a write add about 3 ms, or 0.5% of the median.
A phone, a slower disk and IndexedDB were not measured.

## Why the last were last

Each of the slowest 1% of the prices counts for the phase that most exceeds its usual time.

| cause | kind | `peak` | `spike` |
| --- | --- | --- | --- |
| the tab was still joining | waiting for others | 0% | **95%** |
| a late fetcher or a fallback | a fault, or timing | **49%** | |
| a retry of the request | a fault, or timing | 13% | |
| a long path | more work | 14% | |
| a new parent | a fault | 11% | 5% |
| a lost TCP segment | a fault | 7% | |
| a lost packet in the mesh | a fault | 3% | |
| a full uplink or window | more work | 2% | |

- **The shares of `peak` vary with time, so one run does not rank them.** The first 20 s have a p99 of 1,822 and 1,975, and fallbacks are 96% of the second interval's tail. From 60 s on, long paths are 22 to 42% in five of the six
  intervals, lost segments 22 to 28% in four, and retries or fallbacks lead in two. We did not trace whether a late request came from a crash, a change of members or a wrong clock.
- **`spike` has two tails.** From 20 to 50 s the p99 is 12 to 19 s, from tabs that have not joined. While tabs leave it is 2.8 to 3.6 s, mostly from retries and fallbacks, and then repairs.
  Its paths are longer throughout: 5 hops at the median, and 14 at p99.

| other groups of `peak` | p50 / p99 | what differs from prices |
| --- | --- | --- |
| `balances` | 576 / 1,540 | 68% of the slowest lost segments of the response, most of them in one interval |
| `chain_state` | 885 / 2,179 | fragments wait 195 ms in send windows up to p90, and 35% of the time is queueing. The slowest 1% have 10.9 hops |
| `long_poll` | 421 / 972 | no wait for a due time |
| `blind` | 1,882 / 4,287 | 69% of the time is the wait for the next poll |

## A new tab's first live value

| time in each phase | limit (*computed*) | `peak`: p50 | p90 | p99 | max | `spike`: p50 | p90 | p99 | max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| tracker connection | 480 | 504 | 545 | 887 | 1,616 | 507 | 826 | 929 | 1,928 |
| first offer or answer | 490 | 502 | 553 | 884 | 1,592 | 670 | 996 | 1,724 | 5,126 |
| first link | 560 | 584 | 619 | 943 | 1,300 | 610 | 1,132 | 4,118 | 11,805 |
| hello, until the subscription is sent | 160 | 163 | 176 | 334 | 883 | 187 | **14,879** | **20,988** | 26,911 |
| first update | 160 | **602** | 1,031 | 1,532 | 3,779 | 483 | 1,230 | 3,797 | 27,499 |
| lease | 0 | 0 | 0 | 213 | 2,968 | 0 | 0 | 174 | 11,346 |
| **total** | 1,850 | 2,437 | 2,936 | 3,500 | 5,635 | 3,211 | 17,672 | 24,608 | 42,418 |

In `peak`, the first four phases are at their limit and take 76% of the time. The first update is the cause for 85% of the slowest.
In `spike`, 99% of the slowest had a link and had not sent their subscription. That fits the rule that a newcomer defers it for up to 20 s while the routers multiply.

## What to speed up first

In `peak` the tabs are not busy, so less work per update gains little. The time is waiting and distance.

1. **Let newcomers subscribe at once in a surge.** It is the only gap of ten times the limit, and one phase has nearly all of it. The deferral protects the routers and the bill, so it needs a replacement.
2. **Do not let a whole feed wait for one request.** Late requests and lost segments are 69% of the slowest prices in `peak`, and most of the tail while tabs leave. With one fetcher, no tree can reach a p99 of 800.
3. **Shorten the paths.** The spread takes about 430 ms at the median against 307, and long paths are the steadiest cause in the tail of a settled mesh. Each hop costs about 110 ms.
4. **A second parent**, for the 14% that wait for a repair or a retransmission.
5. **A newcomer's first update**, which takes nearly four round trips, and the send windows of fragmented content.

CPU, disk and leases are not worth speeding up for latency. The 12 ms for which each request waits in its fetcher's uplink are a small gain that looks cheap.

## Other results of these runs

- `peak` costs 1.156 requests per update and is 0.017% stale. Its worst feed is 95.1% on time, against a target of 97%.
- `spike` costs 1.205 and is 4.0% stale, 44% in the worst 10 s. **56 of its 1,709 calls of `get` by version ended unconfirmed**, against 1 of 1,184 in `peak`. We did not trace them.
- 6a2397b had a p99 of 1,200 in a 3-minute `peak` on another seed. To look for a regression we ran both alternately at 2,000 tabs (`peak-500-feeds.yaml`, 90 s, seeds 73121 to 73123):
  938 to 998 at 6a2397b, and 881 to 1,003 at 3b959c5. That shows none, but does not exclude one that only the full size has.

## How the tracer was chosen

| option | result |
| --- | --- |
| a call in the core at each acceptance | It knows the tree's roles, but changes the core and the WebAssembly, and each redesign of delivery would have to keep it right. Not built |
| decoding every message in the simulator | a second parser of the wire format, which compression and deltas would break. Not built |
| **a history beside each packet, joined at the receiver's signature check** | chosen. The WebAssembly is byte for byte the same. At 1,000 tabs, three alternate runs took 37 to 43 s of CPU before, 38 to 42 s with the flag off and 47 to 51 s with it on, all with one trace |

It cannot tell a placed parent from a router on the route, so it reports only the number of hops.
We first assumed that a peer verifies a version while it handles the packet that brought it. That missed fragments that leave before their sender has the whole version, and publications that a router takes
over on a timer. Up to 1.8% of a group's time was untraced in a test with every fault; it is now at most 0.2% on 12 seeds, and was at most 0.05% in the two runs above.

## Ten minutes of `peak` at 8180ad49

Simulated, 150,000 tabs, seed 83401, 597,524 samples of prices, in ms. The previous run of that length (25dcc962, another seed) had 507 / 968.

| phase | p50 | p99 | mean of the slowest 1% |
| --- | --- | --- | --- |
| wait for the request | 37 | 107 | 546, of which 473 are retries |
| request | 104 | 462 | 268, of which 157 are lost segments |
| first hop | 105 | 201 | 123 |
| further hops | 259 | 539 | 559, of which 348 are propagation |
| **total** | 517 | 899 | 1,496 |
| hops | 3 | 6 | 5.4 |

The slowest 1% are caused by a lost segment of the request or the response (37%), a long path (29%), a retry (20%) and a repair (8%). So the fetch is again the larger part: a feed with one fetcher waits for each loss.
The next gains are second fetchers for more of the deliveries, and routes of under 6 hops. Queueing in uplinks is 19% of the time up to p90, and is what keeps the median over 510.

With `--breakdown` this run took 20 minutes on 32 cores and nearly all of 64 GB. A fixed memory limit of 20 GiB had made shorter runs slower still, and one with a heavier probe did not end in 17 minutes.

## The release, at full size

Simulated, without `--breakdown`, so only the two halves of a price's time are known. In ms, as p50 / p99; [performance](../docs/performance.md#at-full-size) has the commits and seeds.

| scenario | until a tab has fetched it | from there to each display | total | limit at p99 (*computed*) | ratio |
| --- | --- | --- | --- | --- | --- |
| `peak` | 140 / 558 | 343 / 689 | 488 / 1,174 | 615 to 670 | 1.8 to 1.9 |
| `spike` | 144 / 664 | 393 / 1,488 | 542 / 1,766 | 615 to 670 | 2.6 to 2.9 |
| `mass-departure` | 143 / 528 | 355 / 1,005 | 506 / 1,273 | 615 to 670 | 1.9 to 2.1 |
| `winner-crash` | 149 / 1,239 | 389 / 907 | 551 / 1,874 | 615 to 670 | 2.8 to 3.0 |
| `million` | 141 / 504 | 374 / 1,282 | 521 / 1,490 | 615 to 670 | 2.2 to 2.4 |

The tail of `peak` is one feed's [stall](latency-misses.md#a-stall-of-the-hottest-feed), so that comes first. In a spike the tail is in the spread, and while fetchers crash it is in the fetch.
