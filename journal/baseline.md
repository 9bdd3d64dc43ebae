# The baseline

Tag `baseline`, commit `c328981`. Its default is the required mechanism as stated: open sortition with timed fallbacks, storage on three holders,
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
