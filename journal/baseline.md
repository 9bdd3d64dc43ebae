# The baseline

Commit `c328981`. Its default is the required mechanism as stated: open sortition with timed fallbacks, storage on three holders,
then an announcement, then a pull by hash at every hop. The shortlist and the standing pull were already in that commit behind `--election` and `--delivery`.

## Figures

`fetchmesh sim scenarios/peak.yaml --tabs 10000` (simulated, 10 minutes, seed 1):

| feeds | requests per update | most for one version | latency p50 / p99, ms | within 5 s | stale |
| --- | --- | --- | --- | --- | --- |
| prices | 4.84 | 76 | 2,991 / 8,027 | 86.8% | 3.7% |
| balances | 5.22 | 172 | 2,833 / 9,343 | 87.9% | 2.8% |
| chain_state | 6.79 | 198 | 3,611 / 9,095 | 77.6% | 3.2% |
| long_poll | 5.13 | 43 | 3,767 / 13,599 | 63.2% | 38.3% |
| blind | 3.86 | 37 | 5,207 / 12,703 | 47.7% | 54.1% |
| all | 4.89 | 198 | 3,125 / 10,487 | 81.3% | 11.4% |

No violation of any kind; 99.90% saved; 0 of 11,977 probes failed; 163 kbps mean upload.

`fetchmesh cluster --tabs 50 --duration 2m` (real sockets): no violation, 1.42 requests per update, at most 17 for one version, latency 810 / 7,015 ms, 5.4% stale.
The browser test (6 tabs in 3 Chromium processes and 4 native peers, against the mock and anvil) passed its 12 checks at the tag.

## Tuning

The threshold doubles at each step, and a step is 500 ms plus an amount per doubling of the watcher count. Simulated, 10,000 tabs, 90 s, on a core a few changes later:

| expected winners | step per doubling | requests per update | p99, ms | stale |
| --- | --- | --- | --- | --- |
| 0.7 | 150 ms | 4.10 | 10,479 | 14.0% |
| 1.0 | 300 ms | 3.03 | 12,647 | 18.1% |
| 0.7 | 300 ms | 2.50 | 15,687 | 24.7% |
| 0.7 | 450 ms | 1.84 | 19,455 | 33.4% |

No setting meets the cost promise. We kept 1.0 and 150 ms, the fast end, because later work is compared on p99. The cost is far above the 1.95 of a static model
because the announcement takes 3 s to reach every watcher, longer than a step, so one or two more waves pay before they hear of it.

## Against 89854d3, on real sockets

Each commit ran with its own defaults: 50 peer processes over WebRTC on loopback, with 80 ms one way, 2% loss, 1 Mbps uplinks and the churn of `peak.yaml`.
The two commits alternated, with a new seed for each pair, on a 32-core AMD EPYC virtual machine that ran nothing else. In a checkout of each:

    go build -o fetchmesh ./cmd/fetchmesh
    { cat scenarios/peak.yaml; echo 'warmup: 45s'; } > short.yaml
    ./fetchmesh cluster short.yaml --tabs 50 --duration 1m --seed 11 --report report.json   # then 12, 13, 14
    jq '.groups.prices.latency_ms, .latency_ms.p99, .fetches_per_update, .stale_time_fraction, .violations' report.json

These are all the runs, in order. Latency is from publish to display, in ms.

| seed | commit | prices p50 / p99 | all feeds p99 | within 5 s | requests per update | most for one version | stale | violations | upload mean / p99, kbps | links mean / max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 11 | baseline | 802 / 3,909 | 8,447 | 94.61% | 1.37 | 12 | 7.80% | 0 | 151 / 279 | 14 / 22 |
| 11 | 89854d3 | 320 / 782 | 3,449 | 99.98% | 1.14 | 3 | 0.02% | 0 | 134 / 237 | 25 / 41 |
| 12 | baseline | 838 / 4,295 | 8,171 | 95.04% | 1.39 | 9 | 6.65% | 0 | 196 / 425 | 14 / 22 |
| 12 | 89854d3 | 338 / 817 | 3,753 | 99.99% | 1.12 | 4 | 0.14% | 0 | 183 / 440 | 27 / 43 |
| 13 | baseline | 525 / 3,607 | 6,811 | 96.44% | 1.42 | 11 | 6.48% | 0 | 146 / 287 | 13 / 22 |
| 13 | 89854d3 | 260 / 724 | 3,609 | 100% | 1.12 | 3 | 0.01% | 0 | 124 / 265 | 24 / 40 |
| 14 | baseline | 797 / 4,251 | 7,983 | 94.73% | 1.36 | 13 | 8.64% | 0 | 158 / 288 | 13 / 22 |
| 14 | 89854d3 | 302 / 819 | 3,565 | 100% | 1.12 | 4 | 0.03% | 0 | 150 / 312 | 25 / 35 |

- The median p99 of prices falls from 4,080 to 800 ms, and each pair's ratio is 0.19 to 0.20. The aim was a third.
- Over all feeds the median p99 falls from 8,077 to 3,587 ms, a ratio of 0.44, which misses a third. Blind feeds set it, with a p99 of 3,791 to 3,953 ms.
- The baseline exits with status 1 in every run: at this size it keeps the mean under 1.5 requests per update, but exceeds 8 for one version.
- 89854d3 is worse in three figures. It holds nearly twice the links. Its upload p99 is higher with seeds 12 and 14. The p99 of a new tab's first value is
  3,827 to 4,015 ms against 3,016 to 3,634 ms, although its p50 is 130 to 430 ms lower; a run opens only a few tabs, and seed 12 has no slow first value on either side.
- With seeds 11 and 12, one display of 89854d3 was late, at 5,033 and 5,109 ms. Neither was an `unmarked_stale` violation. No retrieval probe failed in any run.
- Both commits used 4 to 5 cores, and no run warned of a late timer. The runs of 89854d3 with seeds 12 and 14 waited 32 and 22 CPU seconds for the
  hypervisor, against at most 3.3 in the others; they have its two highest p99 of prices.
- An update has 2 watchers on average here, so trees are shallow and these runs say little about scale. [gossipsub.md](gossipsub.md) compares the same commits at 1,000 and 5,000 simulated tabs.

## Release 0.1.0 against f50feec, over real WebRTC

**With 50 peers the new design gains on blocks, and loses on `peak.yaml`.** Every peer of so small a mesh is a router, so these runs do not test leaves or deep trees.
6051d33 and f50feec alternated, with a new seed for each pair, on a 32-core AMD EPYC virtual machine. In a checkout of each, with the scenario files of f50feec:

    go build -o fetchmesh ./cmd/fetchmesh
    e2e/isolate.sh ./fetchmesh cluster scenarios/large-content.yaml --tabs 50 --duration 90s --seed 7201   # then 7202, 7203; and peak.yaml

These are all the runs, in order. Latency is p50 / p99 from publish to display, in ms. CPU time includes the 90 s of warmup. Every run held all promises, and none warned of a late timer.

`large-content.yaml`:

| seed | commit | prices | books | blocks | blocks within 5 s | requests per update | stale | upload mean / p99, kbps | mean of 1 Mbps tabs | links mean / max | CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7201 | 6051d33 | 347 / 1,053 | 940 / 20,783 | 1,719 / 81,329 | 66.3% | 0.99 | 1.04% | 577 / 1,728 | 546 | 24.5 / 39 | 980 |
| 7201 | f50feec | 328 / 1,103 | 672 / 3,389 | 542 / 6,479 | 97.1% | 1.01 | 0.12% | 567 / 1,167 | 533 | 27.2 / 42 | 1,163 |
| 7202 | 6051d33 | 329 / 958 | 691 / 3,969 | 1,635 / 24,335 | 92.6% | 1.01 | 0.21% | 621 / 1,879 | 560 | 23.5 / 37 | 937 |
| 7202 | f50feec | 386 / 1,210 | 583 / 4,033 | 1,026 / 5,071 | 98.4% | 1.01 | 0.30% | 545 / 1,798 | 433 | 23.9 / 40 | 1,153 |
| 7203 | 6051d33 | 318 / 1,032 | 1,196 / 18,511 | 2,947 / 31,215 | 57.1% | 1.00 | 1.42% | 673 / 1,674 | 587 | 23.2 / 39 | 1,013 |
| 7203 | f50feec | 309 / 1,037 | 914 / 10,871 | 505 / 5,347 | 97.8% | 1.02 | 1.02% | 527 / 1,680 | 483 | 24.1 / 40 | 1,072 |

`peak.yaml`:

| seed | commit | prices | chain_state | balances | long_poll | blind | requests per update | stale | upload mean / p99, kbps | links mean / max | dials per tab-hour | CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7201 | 6051d33 | 303 / 776 | 462 / 1,584 | 311 / 1,543 | 279 / 616 | 1,805 / 3,831 | 1.11 | 0.006% | 128 / 245 | 24.6 / 41 | 322 | 630 |
| 7201 | f50feec | 321 / 864 | 435 / 1,080 | 305 / 1,137 | 278 / 668 | 1,881 / 3,931 | 1.11 | 0.012% | 188 / 374 | 26.3 / 41 | 206 | 828 |
| 7202 | 6051d33 | 180 / 706 | 466 / 964 | 198 / 776 | 95 / 156 | 1,919 / 3,795 | 1.11 | 0.003% | 102 / 219 | 22.1 / 35 | 191 | 590 |
| 7202 | f50feec | 183 / 793 | 668 / 1,189 | 288 / 812 | 96 / 453 | 1,991 / 3,887 | 1.12 | 0.025% | 165 / 391 | 25.4 / 38 | 178 | 815 |
| 7203 | 6051d33 | 331 / 795 | 175 / 915 | 298 / 684 | 110 / 545 | 1,734 / 3,935 | 1.12 | 0.007% | 126 / 249 | 22.9 / 42 | 329 | 617 |
| 7203 | f50feec | 334 / 899 | 201 / 2,991 | 311 / 1,653 | 111 / 700 | 1,710 / 3,923 | 1.13 | 0.034% | 194 / 411 | 24.6 / 40 | 284 | 839 |

- Most of the gain on blocks comes before the first tab has them: the p99 from publish to fetched falls from 24 to 31 s to about 1 s. The median of books gains in every pair, and their p99 in two.
- Prices gain nothing in either workload. In `peak.yaml` their p99 is 87 to 104 ms higher in each pair. So is the p99 from publish to fetched (649 to 688 ms against 534 to 595),
  while the p99 from there to display differs by -4 to 46 ms. Upload is 47 to 61% higher, and CPU time 31 to 38%.
- f50feec has a longer extreme tail. With seeds 7202 and 7203 its slowest display in `peak.yaml` took 8.4 s, where 0.1.0 had none over 5 s; its slowest price in
  `large-content.yaml` took 17.7 and 10.0 s, against at most 1.9 s. Neither was an `unmarked_stale` violation. The cause was not traced.
- With seed 7203 of `large-content.yaml`, f50feec replicated only 89.9% of the fetched versions, against 98.1 and 99.2% with the other seeds.

### Why 50 peers

We expected 200 peers to fit. A first machine got only 7 to 8 of its 32 cores from the hypervisor, and timers ran up to 2.3 s late. Its runs, of 30 s after 40 s of warmup with seed 7200,
measure that overload. 89c36b7 has the core of f50feec, and degraded more than 0.1.0 did:

| scenario, tabs | commit | prices p50 / p99, ms | stale | `unmarked_stale` | `saved_unretrievable` |
| --- | --- | --- | --- | --- | --- |
| `large-content`, 120 | 6051d33 | 844 / 3,949 | 7% | 26 | 0 |
| | 89c36b7 | 932 / 9,279 | 14% | 28 | 0 |
| `large-content`, 200 | 6051d33 | 2,847 / 22,063 | 40% | 167 | 2 |
| | 89c36b7 | 3,343 / 24,127 | 43% | 178 | 3 |
| `peak`, 200 | 6051d33 | 3,061 / 22,143 | 33% | 129 | 0 |
| | 89c36b7 | 6,155 / 27,695 | 50% | 131 | 0 |

On the next machine, short runs of 0.1.0 with 200, 130, 80 and 50 peers used 14.7, 16.3, 10.0 and 6.1 cores, and waited for another 13.2, 4.8, 4.0 and 0. We took the size with no steal time.
The first pair of `large-content.yaml` then waited 26 and 8 CPU seconds, and no other run over 4.
