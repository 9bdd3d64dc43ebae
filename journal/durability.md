# Retrieval from any surviving holder

## Problem

A saved version must be retrievable while any one of its holders lives. After churn, growth or a partition, that holder may be far from the feed's id, and the peers now closest have never heard of it.

## Options

- **Search outward from the key.** It finds recent holders, but the mesh grows a thousandfold in a cold start.
- **Hand over and forget.** One lost handover loses data.
- **Holders report to the root** (chosen). Each routes the list of its versions toward the key. The root copies what it lacks, fills its two replicas, and forwards a `Get` to
  the holders whose range covers it. It needs no state that could be lost, and one mechanism handles handover, repair and merging. Consecutive versions are sent as runs, so a list is a few bytes.

## What went wrong (simulated, unless noted)

| finding | fix |
| --- | --- |
| reports every 3 s from 38 former holders per feed cost 18 kbps per tab and saturated roots | 15 s, and 3 s only after a change or after several links fail |
| with a misbehaving root, a `Get` went to one random former holder, which rarely had the version | remember each holder's range |
| a version reported saved 55 s after it was stored expired before its 10 minutes | report within 25 s, and keep 75 s longer |
| on real sockets, the audit found a new replica whose gap waited for the 15 s report; both other holders were killed 7 s later | the root passes copies on as it gets them, and a new replica reports three times at 3 s |

## Slow retrievals in small meshes

No `Get` took over 10 s in 20 seeds of each scenario at 300 tabs. At 30 tabs one did in 5 of the 150 runs of `field`, `outage` and `winner-crash`. There a tab roots ten feeds or more, and one change of
holder moves megabytes. We traced the messages of each late `Get`. Simulated, at 30 tabs:

| change | cause that it removes | runs with a late `Get` | slowest `Get` of a `winner-crash` run, p90 over seeds |
| --- | --- | --- | --- |
| none | | 5 of 150 | 7.4 s |
| a reply's fragments take turns with updates; retries ask all neighbors in turn | a reply of several packets got only what other traffic left of the window, which was nothing; a new root waited up to 15 s for a former holder's report | 3 of 300 | 3.7 s |
| a `Get` may exceed the window by half | one slow link filled the window | 2 of 300 | 3.0 s |

The two changes of the second row were not measured separately, and the last row's gain is within the noise. Two runs of `field` still failed, seeds 3041 and 3092, by 1 to 2 s.
Reporting to the root every 7 s would also have found the former holder, but upload is already at its target.

We blamed those two on history copies that filled the uplinks, and said so in the docs. That was wrong: in a trace of every hop, no `Get` reached a holder for 10 s. The caller was a new router behind a symmetric NAT,
with no link to the part of the id space that held the feed. It took itself for the root and asked only its own neighbors, which do not forward. An unanswered retry is now routed again from a random neighbor, around that router.
A `Get` for a version that nobody has now costs 598 packets, not 350. Seed 3038 then failed for another reason: the version's oldest holder was a phone that had become a leaf, and only routers were asked in turn.
With both changes and those of [congestion.md](congestion.md#overloaded-routers-in-small-meshes), the slowest `Get` of 96 seeds took 5.9 s.

## All three holders resume together

`outage.yaml` at full size, seed 4001, had one `Get` of 10.7 s. Its version's three holders were among the 22,500 paused tabs, and it began 1.2 s after they resumed. The first of them needed 6 s to join. It had
sent its reports while isolated, to nobody, so the root heard of it only seconds later. A holder now reports when it joins, and sends 12 offers, not 4, while the tracker counts over 100 tabs.
The two changes were not measured separately. Rejoining is random, so this lowers the chance and does not remove it.

## The last half second of a run

`peak.yaml` missed `saved_fraction` (0.999) with seeds 505 and 4001, at 0.9988 and 0.9981. We counted the unsaved versions of seed 4001 by their age: all 366 had been fetched in the run's last second.
A save takes 510 ms at the median, and at least 320 ms: one trip each from the provider, to the root, to a replica and back. At 310 updates a second that is 0.085% of the run, and at least 0.05% for any protocol with these steps.
The 200 aligned feeds add 0.1% whenever they are due in that time.

| option | verdict |
| --- | --- |
| leave the last second out | rejected: a version that is never saved would be excused |
| run 5 s on, unmeasured, and accept the saves of versions fetched before the end | we took this for as strict, and a [review](audit.md) showed that it is not: with 60% loss until the end, the figure rose from 0.82 to 0.95. It also counted crashes after the end |
| the same only if no event was active in the last 2 s, within 2 s of the version's fetch, and without another request (chosen) | the same versions count, and each must still be saved, sooner than one in the middle of the run |

A second review found that a fault which ended 1 ms before the end still gained, hence the last 2 s. `saved_by_end_fraction` keeps the earlier figure.

## Corrections to the checker

Three of the first "violations" were errors of the checker: it counted a tab that received its copy during the probe as a holder throughout, a probe that its own tab abandoned as failed, and
probes from tabs that the tracker had not let in. The last is a reading of "any connected peer", so reports count those probes as skipped. [audit.md](audit.md) reviews the changes.

Holders keep versions in memory only. The promise is about living holders, and writing every relayed version to a browser's storage would cost more than it protects.
