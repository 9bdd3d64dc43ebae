# Acceptance tests and random fault schedules

All figures are simulated. The scenarios had been run mostly at large sizes and with one fault at a time.
`internal/acceptance` runs them at 1 to 300 tabs, and adds seeded schedules in which about seven faults overlap.
Seeds and limits were fixed before the first run, and none was changed afterwards. Six cases failed in that run.

## What failed

| case | cause | change, and its effect |
| --- | --- | --- |
| `outage`, 30 and 300 tabs: a `Get` takes 10 to 16 s | A link with 10% loss drains about 9 KB/s. Its fragment window only grew, and the shared window saw no delay on the other links, so its round trip reached 10 s | The fragment window shrinks on delay: 3 violations to 1 on seed 1. With holders on a retry's route answering, 2 of 6 seeds hold. With at most 5 KB in flight on a delayed link and `Get` first in the queue, 6 of 6 |
| `field`, 30 tabs: 197 failed retrievals | A phone became a router while the mesh was tiny and stayed one. Relayed packets bypassed its window, and its uplink queue reached 60 s | Phones become leaves again, and a full uplink drops relayed packets. Together with the fragment window, over 3 minutes: 84 violations to 0, 5.1% stale to 0.1% |
| `peak`, 3 tabs: saved versions expire early | A version could be reported saved 60 s after it was stored, but retention had only 40 s of slack | The slack exceeds that window |
| 1,000 settled tabs: 155 tracker connections | Newcomers drew a term on the tracker with a lagging peer count | The draw is evaluated again: 30 connections |
| `outage`, 300 tabs: 9 requests for one version | Scheduled requests appeared 120 to 140 ms early, were not counted, and were repeated. In a partition each side's last poll was early too. A tab that opened as the tracker restarted founded its own mesh and paid | Early requests count, the last poll is later, and a founder asks for the tracker's count again: 7 requests |
| random seed 8: a retrieval fails after 0 ms | The harness, not the protocol: a probe of a tab that began to misbehave was counted twice | The harness drops those probes |

The first guess for the slow retrievals was a full uplink. The core's queues were empty; a trace of each hop showed one message waiting 30 s inside one link.

## Further seeds

Seeds 13 to 96 ran once each, on cores with some or all of those changes. Four of the 84 failed.

- Seeds 24, 76 and 89: the small side of a partition (15 to 21% of the tabs) falls apart, because a tab may have no neighbor on its side.
  The pieces can meet only through the tracker, where most offers go to the other side, and in seeds 24 and 89 the tracker was down.
  The checker counts a holder on the prober's side as reachable, so these are violations.
- Seed 70: 98.9% of pairs on time, against a limit of 99%, 95 s after the faults. Values were 4 to 6% stale and up to 8 s late until 125 s after a provider outage and throttling.
  The probable cause is that failed requests count against the budget, which holds the poll gap at 8 s.

The reduced case is 100 tabs with an 88 / 12 partition of 45 s, on 40 seeds.

| option | runs with a violation | violations |
| --- | --- | --- |
| no change | 3 | 13 |
| a router that failures left with under five neighbors sends a newcomer's offers for a minute | 1 | 4 |

Letting an isolated tab make ten attempts, not three, before it backs off changed nothing on 20 seeds of a similar case.
Keeping unresponsive links for 25 s would let a short partition heal without the tracker. It was not tried.

After open dials and shortcuts, seeds 1 to 102 ran again.

- Seeds 2 and 3 failed on a limit of 4% per request that we had just put on the poll gap: after a provider outage it took minutes to come down from 8 s. The limit now applies only where a peer's share of the totals is small.
- Seeds 16, 42 and 100 were the checker's error. A probe began under 200 ms before a partition of 25 to 29 s, with all holders on the other side. The checker compared sides only at the probe's start and end; it now does so at every change.
- **Seed 30 still fails.** A phone's five routers are all on the other side of a partition, the tracker is down for 23 s, and the phone's backoff adds 9 s. It shows stale and says why, but its pending `Get` counts as a violation.

After the changes in [resume.md](resume.md), seeds 1 to 120 ran again. Seed 30 passes, though nothing was changed for it. **Seeds 24 and 105 fail.** In both the tracker is down when a partition ends, and for 15 and 23 s
afterwards. All links across the partition have closed, so the sides merge only when the tracker is back, and `Get` calls that began earlier reach their 30 s timeout.
Those 120 runs also had a retry of the tracker every second while a `Get` is pending. Seed 24 had one violation with and without it, so it was removed.
Keeping some unresponsive links for 25 s after a mass failure remains the option to try. After the changes in 415be01, seed 24 passes by chance and seed 105 still fails.

At b4ca47b **seeds 61 and 105 fail**, of 120. Seed 61 keeps the promises, but its 27 tabs are 22% stale at the end, against the test's 2%. They had recovered to 1% for 100 s. Two desktops upload over 900 kbps on
average and `Get` probes fail, so we suspect overloaded roots; we did not trace it. It fails in the same way without the count of dropped winners.

## Harsher faults

3,000 tabs, 3 minutes, one seed, before the changes in [resume.md](resume.md). No run had a wrong value, a late stale mark or a version bought more than 8 times.

| fault | requests per update | stale | late or failed `Get` calls, of about 3,600 |
| --- | --- | --- | --- |
| 80% of tabs crash within 5 s | 1.09 | 1.2% | 0 |
| 30% loss for 60 s | 1.17 | 1.5% | 0 |
| a partition into three sides for 60 s | 1.71 over all sides | 1.1% | 0 |
| 80% of tabs pause for 20 s | 1.09 | 8.3% | 3 |
| 40% of tabs pause for 4 s, every 2 s for 60 s | 0.79 | 21% | 2 |
| 55% loss for 60 s | 0.85 | 31% | 412 |
| 1.5 s of latency for 60 s | 0.79 | 33% | 933 |

## Model review of the test changes from d749f27 to 5ac12e9

| change | verdict |
| --- | --- |
| exemption of `Get` calls without a path (f84c5b9) | Stricter: a subset of the earlier one. One separated sample still exempts a holder for the whole probe |
| `islands` | Stricter: it also bounds the number of joined tabs |
| `failCutLinks` (be8b732) | **More lenient** where partitions overlap, and faithful: a link cut for a few seconds used to fail, while the measured time is 15 to 31 s. Each link now gets the model's 30 s, the lenient end of that range. Reverted, because the model may only become stricter |
| sides chosen as the best of 200 draws in `TestSplitMeshMergesAndSettles` (bab6a2c) and `TestSideWhoseShareDoesNotPayForAFeedShowsIsolated` (edc3eb0) | **Weaker**: the workload was fitted to the share rule. Both are restored, and pass on their own seed. bab6a2c reports that on other seeds a 40% side gets a share of 0.34 and spends its surplus; that is not fixed |
| smaller side in the leaf's uplink test (1ca4230) | As strict. The old test fails, but was wrong: its side has a share of 0.16, so the leaf is rightly joined |
| epoch, join, retrieve, resume and share tests | As strict: additions, new signatures and corrected preconditions |
| `overspend` (dfa27f9) | **Weaker in part**: it replays a real request id instead of inventing one, not in addition. The two overspending tests of the core pass with the old fault. The scenarios no longer send invented ids |
| crash tokens (5ac12e9) | Stricter: more winners crash. A window can exceed 0.5% of the tabs per second, and later ones repay that |

## Model review of the test changes from b14810c to 8e327f7

| change | verdict |
| --- | --- |
| `TestLeasesBehindSlowLaggingReplicas`, late versions (b11e7e1) | Stricter: 11 and 110 became 0, and a lease that is too long counts even if the next update hides it |
| the same, live time with the timing `none` | **Weaker, with cause.** 0.6 became 0.3 for a result of 0.359. The old figure needed the 110 late versions, which break the freshness promise ([leases.md](leases.md), "What no response shows"). The limit is now 0.34 |
| the same, without lag | **Weaker, in part without cause.** The limit of 0.83 stayed, but now applies after 22 minutes or with `maxLagMs`. The first 10 minutes fell to 0.373 and had no limit at all. That workload is back, with a limit of 0.35 |
| `TestOlderRecordOfAHigherOrderIsNotDisplayed` | Stricter: one more case, and the precondition compares the whole position |
| `link_test.go`, `resume_test.go`, and the tests of batches, trees, schedules, claims and the checker | As strict: additions and renamed identifiers |
| `TestSilentLinkIsAbandonedWithinRoundTripsAndClosedLate` | Follows a deliberate change of the link timeout. The accepted range narrowed from 20-30 s to 34-40 s |
| exemption of `Get` calls without a path | As strict: it keeps 25 s, which was the link timeout |
| pion's minimum window (b71ffcb) | **Smaller workload, with cause:** 4 packets in place of 128, as the window was lowered on purpose. It now provokes the timeout that shrinks the default window |
| preconnect | Stricter: TLS, HTTP/2 and four open requests |
| `audit/check_test.go` | Stricter: four counts that failed no run are now checks. The fifth, a `Get` of 10 to 30 s near a partition, is no longer counted; the promise allows it |
| `Retry-After` in `mergeReply` (83358c2) | Correct: the reply sets the round's failure, so it can postpone a due request only once. It had no test; `TestReplyPostponesADueRequestOnceForMissedFailures` is one |

## 200 random split schedules

At 8e327f7, seeds 1 to 200 of `TestRandomSplits` keep both cost limits, and 17 and 66 fail. With the first five changes of [unseen-requests.md](unseen-requests.md), the new seeds 201 to 400 keep them too,
and seven fail. No limit was changed and no exemption added for these.

| seeds | failure | cause |
| --- | --- | --- |
| 66; by their schedules 208 and 284 | 11 to 30 `Get` calls fail | 30 s into one partition, the link model fails every cut link, also those of an overlapping one that lasts under 25 s. The tracker is down, so nothing can join those sides when it ends. The exemption judges each partition alone |
| 17 | one `Get` fails | A leaf's only router on its side closes 1.3 s into the partition, while the tracker is down |
| 371 | one `Get` fails | A partition takes both links of a newcomer behind a symmetric NAT, 3 s before a tracker outage |
| 312 | a tab is not joined for 2 s | Both routers of a phone fall silent within a second, long after the faults |
| 235, 285 | 98% on time | In 285 the most popular feed is blind, and twice goes stale between polls. Both runs have lagging replicas; 235 was not traced |
| 385 | 3.7% stale, 96% on time | **A defect.** One of 30 tabs watches 162 feeds and is on 75 shortlists, which fills its uplink: the run is 1.9% stale before any fault. A congested tab repeats no subscription, so some of its feeds never recover |

The changes for quiet feeds shifted the traces, and the default seeds then showed three more faults:

| case | cause | change, and its effect by itself |
| --- | --- | --- |
| `many-splits`, 30 tabs: a `Get` takes 10.8 s | Its first retry waited for a token behind 100 calls without a holder | The call with the fewest attempts goes first; the case passes |
| split seed 9: 98.9% on time | A blind feed's poll at the end of its longest interval was its fourth request, so it had no quick repeat. After an answer from a lagging replica it waited 4.75 s. Seed 285 has the same trace | It is repeated if `as_of` shows the lag. With a tenth of the answers lagging (60 tabs, three seeds), blind feeds are 94.8 to 96.1% on time in place of 93.9 to 94.3%, for 1% more requests. Their p99 rose from 6.6-7.1 to 7.3-7.8 s |
| split seed 9: a `Get` fails | **The test was wrong.** A tab joined 0.1 s before a partition took all its links, and the tracker went down 2 s later. The exemption covers that, but looked for the earlier path a second before the partition | It looks at the partition's start. A path that the mesh itself closed in that second is no longer exempt |

**At 815d712 seeds 1 to 200 keep both cost limits, and 66, 75 and 124 fail.** Seed 66 has 8 failed `Get` calls. Seed 124 has 2, and a schedule of the same kind: a partition of 15 s during a tracker outage,
in which another reaches its 30 s. Seed 75 is 98.93% on time against 99%; it has lagging replicas, and was not traced.

## Model review of the test changes from 8e327f7 to 815d712

It leaves out the changes that this page describes.

| change | verdict |
| --- | --- |
| sampled sources in `freshness.test.ts` and `lease-cases.json` (a31db54) | Stricter: the old cases required a lease beyond the promised 5 s. The old workloads stay with the shorter leases, beside new ones that must be live |
| the audit's `recovery` check (bba16eb) | The old check was wrong for a peer that prints only changes. A lease that reaches into the last 25 s now counts, and two cases pin that bound |
| the audit's feed ids (c0fa756) | As strict: an unknown id still fails, and has a case |
| other changes of the audit | Stricter: six more checks, each with a failing case |
| Go tests of the core and the node | As strict: additions and one renamed method |

At 58ebaf6 the 200 split schedules again kept both cost limits, and four failed: seeds 66 and 100 with 17 and 1 failed `Get` calls, seed 69 with 98.99% on time, and seed 13 with 2.14% stale.
