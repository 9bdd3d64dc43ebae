# Checks of 0.5.0

## Testers

Each tester was a model that had not written the code. Every find has a file in [fixes](fixes).

| testers | worked on | finds |
| --- | --- | --- |
| pages, operation, core | 0.4.0 | 28: view-1 to 12, ops-1 to 7, core-1 to 9 |
| storage, streams, proxy, clients, retrieval and cost | the first fixes | 33: keep-1 to 5, flow-1 to 8, sign-1 to 5, read-1 to 11, pull-1 and 2, cost-1 and 2 |
| one more | the fixes of those finds | 8: again-1 to 8 |

Many of the second group were regressions, and so were six of the last eight, whose own fixes no tester has tried. No tester ran the fixes of the tracker and the relay, or aimed at those of limit-1, limit-3 and core-8.

## The promises under faults

A model that had not written the code recorded what native peers on real sockets sent and received at 00054ced, and checked the record against each promise. It found no lost data, false content, lower version, late stale mark, crash or broken cost limit.

| faults | seed | peers | values | calls of `get` | violations |
| --- | --- | --- | --- | --- | --- |
| the audit's restarts | 770102 | 50 | 88,975 | 7,426 | 0 |
| mixed | 770101 | 12 | 64,843 | 6,381 | 36: [last-2](fixes/last-2-late-feeds-after-a-total-restart.md) |
| restarted numberings | 770103 | 12 | 27,428 | 3,685 | 10: [last-1](fixes/last-1-value-after-a-restarted-numbering.md) |
| forks | 770104 | 12 | 17,810 | 3,921 | 0 |

It did not cover browsers, the proxy, Ethereum, oracles, power loss or clock faults. The fixes of again-2 to 7 and the last change of the tracker's terms came later.

## What the fixes cost

7296ca5c (0.4.0) and 67d1453b ran alternately on an idle machine, with the seeds 92500 to 92502.

| | 0.4.0 | with the fixes |
| --- | --- | --- |
| `peak-40-feeds` over WebRTC for 60 s: prices at p99, ms | 914, 1,193, 905 | 817, 868, 965 |
| requests per update | 1.211, 1.243, 1.219 | 1.231, 1.251, 1.225 |
| upload, kbps | 82, 83, 77 | 83, 84, 75 |
| short visits, 5,000 simulated tabs for 90 s: prices at p99, s | 8.9, 7.1, 6.9 | 8.2, 7.0, 7.0 |
| requests per update | 1.344, 1.353, 1.335 | 1.333, 1.346, 1.337 |
| stale, % | 4.7, 5.8, 6.0 | 4.8, 5.3, 5.7 |

With the fixes, seed 92502 of short visits broke a promise: one `get` by version took 13.5 s. The other runs kept all. [Shorter terms at the tracker](fixes/terms-after-growth.md) came later, and their effect on a spike or a redeploy is not measured.

## Leads that are not traced

- lead-7: a batched feed missed its root for 100 s, and three joined peers fetched nothing for 270 s. Each was seen once, on an overloaded host.
- lead-13: long polls of slow feeds are 81% stale in simulation, and duplicate requests block feeds without timing in `no-leader`.
- After 56 s of invalid signatures and four restarts, feeds stopped for over 4 minutes.
- Repeated sleeps of all peers gave gaps of 57 s.
- A burst of 24 `get` calls for 60 KB each takes 13 s.
