# Swarm: real time, many hosts, one report

The simulator has one clock, no CPU limit and a model of the tracker. The swarm removes those three and keeps the link model.
All figures are single runs on loopback sockets of one 32-core virtual machine that other jobs shared (load 8 to 57), with
`--election shortlist --delivery push`. Only the last three sections are from several machines.

## Merging results

150,000 tabs display about 250,000 values a second. Only the last option was built.

| option | verdict |
| --- | --- |
| a trace per host, merged afterwards | 40 MB/s in all, and a destroyed host takes its trace with it |
| observer state sent once at the end | the same loss |
| every 2 s, the observer's sums since the last checkpoint | chosen |

Sums alone are wrong for a lost host: the observer adds live time, undisplayed pairs and an open `unmarked_stale` violation only
when a watch changes or closes. So each checkpoint also has a preview of closing every tab, which counts only if no later one arrives.
Saves, holders and probes need a global order, so host 0 sorts them at the end. A two-process test checks that the merged cost,
pairs, latency and stale time equal those computed from the full trace.

Host 0 does not schedule probes, so that its connection carries results only. Probing the versions that a host's own tabs saved
would never probe a version whose holders were on a destroyed host, so saves go to a host chosen by feed.

## Against the simulator

`peak.yaml`, seed 1, two processes.

| | 1,000 tabs, simulated | swarm | 10,000 tabs, simulated | swarm |
| --- | --- | --- | --- | --- |
| fetches per update | 1.125 | 1.127 | 1.124 | 1.125 |
| latency p50 / p99, ms | 507 / 3,571 | 528 / 3,589 | 638 / 3,767 | 655 / 3,805 |
| stale time | 0.021% | 0.023% | 0.126% | 0.213% |
| upload mean / p99, kbps | 85 / 212 | 87 / 230 | 79 / 184 | 80 / 188 |
| violations | 0 | 0 | 0 | 0 |
| lag p99, ms; in warmup | | 4.1; 6.1 | | 4.3; 114 |
| tabs per core | | 671 | | 3,706 |

The runs measured 40 s and 30 s. At 10,000 tabs the swarm had `--max-arrival-rate 200`, which gave 122 s of warmup, and the simulator the
same warmup with its own arrivals. With 90 s it gives a p99 of 7,215 ms and 5.1% stale time, mostly on blind feeds, so a longer warmup
flatters: compare at equal warmup. The extra 20 ms of median latency is consistent with 1.5 ms of lag per step.

Tabs per core rises with the population, because the work of 2,000 feeds and about 0.2 cores of idle cost per process are shared.

## What failed

- **Events in time order.** An event cost 11 µs against the simulator's 3, mostly in cache misses. 3,000 tabs on 6 cores fell 0.7 s behind and
  stayed there, as retransmissions added load. Grouping each batch by tab, a flat link table, huge pages and a newer core together gave
  a p99 lag of 8 ms and 1,477 tabs per core after warmup. Their separate gains were not measured.
- **The simulator's arrivals.** They end at 33,000 tabs a second for 150,000 tabs. A join costs about 20 ms on the tabs' hosts and 2 ms on the
  tracker. At 75 joins per second and core, lag reached 0.9 s and caused 83 `unmarked_stale` violations. Hence `--max-arrival-rate`.
- **Delivering the backlog after SIGSTOP.** A worker was 0.7 s behind after a 10 s stop, with 31 violations. Dropping those packets, as a
  scenario's pause does, left 0.35 s and 5 in a similar run. Running timers ahead of queued messages left the 0.35 s and none.

## 150,000 tabs on virtual machines

Hosts had 8 cores and shared physical machines with other work; one lost 2,000 CPU-seconds to that in half an hour.

| tab hosts | arrivals per second | result |
| --- | --- | --- |
| 20 | 1,000 | one host stalled for 8 s at 80,000 tabs; all others followed within 10 s |
| 32 | 700 | 6.5 measured minutes with a p99 lag of 8 ms at 1.8 cores per host; then one host stalled for 10 s, and all followed. Over the whole run: 6.5 requests per update, one version bought 1,545 times, 24% stale |
| 32, collection off until 9 GiB | 700 | collapsed in warmup, at about the first collection |
| 60 | 700 | healthy for 7 measured minutes; its report was not collected |

Once a host lags by over 0.4 s, all its tabs and their neighbors retransmit, repair and rejoin at once. That multiplies the CPU needed, so the lag spreads and stays at 5 to 15 s; the tracker then reaches its limit of
open files. Real tabs do not share a CPU, so the spread is the swarm's. The bill is not: with every peer stalling again and again, many roots bought the same versions. Nothing bounds that but the per-source cap of each tab.
We guessed that the first stalls were page faults on untouched memory, and touched it beforehand, to no effect. Their cause is unknown.

## With shortcuts and open dials (4122e0e)

Hosts had 5 cores, and tabs arrived at 700 a second. Hosts used 0.87 cores each, or 2,873 tabs per core, up from about 2,600.

| run | part | requests per update | most per version | on time | stale | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 60 hosts | 10 minutes | 1.119 | 4 | 99.995% | 0.06% | **13,695 `unmarked_stale`** |
| 57 hosts | 10 minutes; one host was lost by itself | 1.119 | 4 | 99.998% | 0.06% | none |
| | 17 hosts destroyed in 56 s | 1.120 | 4 | 99.95% | 0.18% | none |
| | a 60 / 40 partition of 45 s, and everything after it | **8.6** | **1,520** | **5%** | **91%** | **97,855 `unmarked_stale`, 1,066 `saved_unretrievable`** |

In the first run three hosts lost 19 to 32% of their CPU time to the hypervisor, and the others at most 11%. One of them froze for 10 s in warmup and then lagged by up to 12 s. All ten recorded samples are from its tabs, whose
timers ran up to 0.4 s late. This time the stall did not spread. The second run left those three hosts out.

The partition broke the swarm. Every tab repairs its table and trees at once, which took more than the 5 cores of a host, or over five times the steady load. Lag reached 6 s within 12 s, tabs took their neighbors for
gone, and the load stayed there for the remaining 200 s, through the heal and the pause of four hosts. The tracker ran out of its 20,000 file descriptors. So the pause tested nothing, and **the promises did not hold in this fault run**. Integrity did: no hash
mismatch, no version regression and no false save.

The simulator passes a longer partition of more tabs, because each of its tabs has its own CPU, as a real one does. The failure still shows a gap in the product: a mesh in which everyone stalls falls into
groups that all keep the right to pay. A root could refuse to pay while it is much farther from the feed than its nearest routers were before the failures. We estimate that this leaves some 36 roots per feed, which
would not keep the limit of 8 either, and did not build it. A swarm that survives a partition needs about 300 tabs per core, which is a guess, or a cheaper repair.

## Routers, shares and the repair budget

Modelled links in real time unless noted, one run each. The mesh now recovers from every fault, but **two promises failed at 150,000 tabs**.

### Rehearsals

| run | commit | requests per update | most per version | violations | worst stale 10 s in the judged intervals |
| --- | --- | --- | --- | --- | --- |
| `overload.yaml`, 1,000 tabs on one core, a third of it when steady | 89c36b7 | 1.373 | 6 | none | 0.18% |
| the same | cea0dad | 1.395 | 6 | none | 0.15% |
| the four faults in 11 minutes, 10,000 tabs, simulated | 89c36b7 | 1.141 | 5 | 2 probes in the six-way split | 0.28% |
| the same, 12,000 tabs in 12 processes of one machine | 89c36b7 with the changes of cea0dad | 1.173 | 6 | 3 probes in the six-way split | 0.27% |
| no fault, 7,500 tabs on 3 machines for 20 s; 2,224 tabs per core | 3fdcd59 | 1.138 | 4 | none | |

### 150,000 tabs (3fdcd59)

    fetchmesh swarm bench/scenarios/peak-host-faults.yaml --dedicated-servers --max-arrival-rate 700 --batch-interval 16ms --datagram-bytes 59000

There were 60 tab hosts of 8 cores: of 69 machines, those that lost the least CPU time to the hypervisor in a short test. Some still lost 3.5 cores on average, host 0 among them.
Steady load was a tenth of the cores, against a sixth in the run that collapsed, so part of the recovery may be due to the headroom. `overload.yaml` is the test without it.

| part | requests per update | most per version in 10 s | p99 of the worst 10 s, ms | stale | stale from 60 s after: mean; worst 10 s | cores; over steady |
| --- | --- | --- | --- | --- | --- | --- |
| 10 minutes | 1.157 | 5 | 3,967 | 0.06% | | 48.6, or 3,089 tabs per core |
| 18 hosts destroyed in 57 s | 1.197 | 5 | 3,983 | 0.21% | 0.04%; 0.05% | 58.0; 1.2. Then steady at 33.6 |
| 60 / 40 for 45 s | 2.39 | 7 (**9** across two intervals) | 36,095 | 12% | 1.08%; **2.02%** from 55 s after, 0.76%; 1.47% from 65 s | 93.9; 2.8 |
| six sides for 45 s, no tracker for 70 s | 0.11 | 4 | 90,111 | 87% | 0.54%; 1.58% | 114.3; 3.4 |
| 4 hosts stopped for 20 s | 1.154 | 5 | 14,015 | 1.3% | 0.08%; 0.15% | 53.1; 1.6 |

The worst 10 minutes cost 1.281 requests per update. There was no hash mismatch, version regression or false save; 266 saves were unverified. The tracker had at most 13,993 connections.

- **One version was bought 9 times,** by 8 tabs within 2.1 s, 9 s into the 60 / 40 partition. Seven requests came within 0.74 s, which suggests more than one shortlist per side. Host 0, and so the provider,
  ran up to 1.2 s late in those 10 s. The cause was not traced, and nothing was changed.
- **173 stale marks were late,** the sampled ones by up to 0.5 s. None came before the first partition. 120 were on one host, which was losing 3 to 4 cores to the hypervisor. In each logged sample the host's
  greatest lag in those 10 s was above the excess, which is consistent with late timers but does not rule out a lease that was too long.
- **16 probes failed or were late,** all begun in the six-way split or within 10 s of the tracker's return, where retrieval is not judged. None followed, but see the open outage below.
- The 2.02% coincides with a stall of 0.9 s on one host, which has 2.4% of the tabs.

The run showed two faults of the swarm itself. Both are fixed and have unit tests, but the run has not been repeated.

- **Hosts' clocks jumped by up to 6 s** on the two hosts that we examined, late in the six-way split. Host 0 was refusing 107,000 tracker connections, and probably all 64 recent clock samples waited in a queue. The jumps showed as 5 s of lag
  and as short pauses of over 30 hosts. A sample now replaces the best one only if its error bound is lower, or it refutes it.
- **The second partition never ended in the report.** An outage that a checkpoint had opened was not closed if the clock stepped back. So 14 of the 16 probes had a limit of 10 s instead of 30 s (the 8 sampled
  succeeded within 18 s), and holders on the affected pairs of hosts did not count for later probes, which made that check more lenient.

The machines cost 372 core-hours, of which about 140 were idle time after the run.

## 150,000 tabs again (815d712)

The command, the 60 tab hosts and the faults were those of the previous section, with `--seed 9341` and `GOGC=200`. We left out the 7 of 68 machines that lost the most CPU time in a short test.
`docs/performance.md` at 6a2397b has the table. An attempt between the two was interrupted, and left no report.

| | 3fdcd59 | 815d712 |
| --- | --- | --- |
| most requests per version; per update in the worst 10 minutes | **9**; 1.281 | 7; 1.248 |
| late stale marks | **173**, by up to 0.5 s | **10**, by up to 73 ms |
| failed or late probes, all begun in or just after the six-way split | 16 | 19 |
| worst stale 10 s from 60 s after a fault | **2.02%** | 1.83% |
| tabs per core | 3,089 | 2,358 |

Since the first run, a tab marks its values stale earlier by 1.5 times the longest recent delay of its timers. Both runs had other machines, so the table does not isolate that rule's gain, nor show why the CPU time rose.

**Freshness is still not held.** All ten marks came 10 to 16 s into a partition, on five hosts. Each had gone from a greatest lag of under 70 ms to over 210 ms within 10 s,
so the delay grew faster than the prediction. A larger factor would cover this run and not the next: no timer is on time on a processor that is shared by 2,500 repairing tabs. A reader that compares `LiveUntil` with its own clock is not affected,
if the leases were right, which the record cannot show.

The rehearsals were `overload.yaml` on one core (f55af6e: 1.338 requests per update, 5 per version, no violation, at most 0.17% stale in the judged intervals) and the first three faults at 40,000 simulated tabs
(aa584b6: 6 per version, 11 failed probes, 0.6% stale a minute after the tracker's return). The machines cost 219 core-hours.
