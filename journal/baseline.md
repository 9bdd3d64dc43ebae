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
