# Spikes on real sockets

The simulator has no CPU time, one tracker without a capacity, and no WebRTC. So its results for [crowds](crowds.md) could have been its own. All figures here are *measured*.

## Do 2,250 joins a second hold?

`fetchmesh swarm scenarios/spike.yaml --dedicated-servers --trackers A,B,C,D`, with four `fetchmesh tracker` processes on TLS. The links between tabs are modelled, in real time; the trackers' and the provider's sockets are real.
Every run is listed. The machines are virtual, on shared hosts.

| commit, seed | machines | tabs at the peak; joins a second | lag of events, p99 | prices p50 / p99, ms | first live p99, s | stale | promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7bd527ac, 84201 | one of 32 cores | 40,000; 600 | 1,589 ms | 5,467 / 53,695 | 87 | 43% | **563 late stale marks, 20 late or failed `get` calls** |
| 7bd527ac, 84202 | the same | 18,000; 270 | 8 ms | 480 / 1,649 | 4.8 | 0.15% | held |
| ef743f0f, 84203 | 20 of 8 cores for the tabs, and 3 | 150,000; 2,250 | 1,028 ms | 1,212 / 8,495 | 14.9 | 9.1% | **345 late stale marks** |
| ef743f0f, 84204 | 32 of 8 cores for the tabs, and 3 | 150,000; 2,250 | 186 ms | 563 / 2,273 | 6.5 | 0.87% | held |

**They hold.** The last run is close to the simulator's 532 / 2,225 ms and 6.3 s. Each tracker had at most 5,742 connections and about 1.8 cores, and refused nothing.
The two failed runs had too few cores: thousands of tabs share each, so their timers ran seconds late, and a mark is late by that much. No run showed a wrong value or lost a saved one.

- **We sized the first cluster by the mean CPU time, and that was wrong.** Its hosts used 6 of 8 cores and still lagged. In the last run the hypervisors withheld 40 to 1,020 core-seconds per machine, which is the likely cause of the lag that remains.
- **Overload sustained itself at 40,000 tabs.** After 16,000 had left, the rest still took all cores. A real tab has a processor of its own, so we did not pursue that.
- The profile of a host is flat: no function has over 4% of the time.

### With two trackers, one got every join

In the first runs the second and the fourth tracker had three times the messages of the others. A tab chose by the remainder of its id, and every id is odd.
[The benchmark](trackers-share-the-joins.md) drew its own ids, even ones too, and the tests had three trackers. The choice now ignores the lowest bit, and the four trackers' messages differ by under 1%.

## Real WebRTC, against 0.3.0

`fetchmesh cluster`, one process per tab on 32 otherwise idle cores, alternately. The baseline is 6a2397b with the scenario event of 6688e779. Each cell has three seeds in order.

| `bench/scenarios/` | build | first live p99, s | prices p99, s | stale, % | upload, kbps |
| --- | --- | --- | --- | --- | --- |
| `real-surge.yaml`, seeds 83500 to 83502 | 0.3.0 | 18.4, 16.2, 16.7 | 7.1, 6.2, 6.6 | 8.7, 8.3, 8.3 | 107, 119, 107 |
| | 79cdb226 | 3.2, 5.2, 3.5 | 2.2, 2.8, 2.1 | 0.2, 1.6, 0.7 | 136, 155, 144 |
| `real-reload.yaml`, seeds 84100 to 84102 | 0.3.0 | 9.2, 11.4, 10.2 | 3.2, 3.1, 3.1 | 3.1, 3.5, 3.5 | 144, 134, 141 |
| | 7bd527ac | 3.2, 3.2, 3.2 | 1.2, 1.7, 1.7 | 0.3, 1.0, 0.7 | 163, 150, 162 |

In the reload all promises held in all six runs, at 1.16 to 1.20 requests per update before and 1.18 to 1.21 now. The gain costs 12 to 35% more upload while the crowd arrives.
