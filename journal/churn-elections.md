# Elections under churn

All figures are **simulated**, from one run each, at 5,000 tabs and 400 feeds unless stated. *Visits* has the sessions, classes and links of `short-visits.yaml` for 50 s, and in *reload* all tabs reload within 30 s.
The overlay, the trees and the transport changed between the runs of different rows, so only the figures within one row compare.

## Problem

At 15,000 tabs with short visits, prices had a p99 of 6.6 s to fetch, and in a reload 20 to 47% of the feeds ended without a member.
We logged each registration, resignation, request and result with the sender's list, and classed each timed version by the members ahead of its fetcher. *Late* counts from the due time to the response, with each feed weighted by the square root of its watchers.

We had expected vacancies that nobody fills. The lists were mostly **full, of members that had left**: 4.6 listed and 3.4 alive in visits.

| cause | how it showed |
| --- | --- |
| A closing tab's resignations were dropped. | Its bye overtook them, or its window held them. In one traced feed the root got two of five. |
| A former holder's hand-over brought members back. | A root listed six members that had closed 5 to 20 s before, and called for none. |
| A crashed member stayed until its turn. | Only the root noticed. The replicas refused the replacement, and the root then kept that volunteer too. |
| Readiness reports were ignored for 2 minutes after any lost copy of the root. | That state held at 73% of the requests in visits. |
| The short step ignored the fetcher's path. | 0.18 requests per update followed an announcement that their sender had heard. |
| A fetcher took a new root's count of 3 watchers for the feed's. | Its update called every watcher. |

## Changes

| change | run | before | after |
| --- | --- | --- | --- |
| The short step is at least twice the announcement's transit, and follows the slowest link ahead | visits, seed 1 | 0.18 duplicates per update after a heard announcement | 0.02 |
| Resignations in the bye, refills by an unconfirmed root with an active list, sooner repeats of a call, and the decaying peak of the watcher count | reload, seed 1 | prices' fetch p99 3.2 s, 3.5% of the feeds without a member | 1.6 s, 1.4% |
| After a silent first member all report, and only a member's own sign of a lost copy suspends that | visits, seed 1 | 2.9% of the versions over 1 s late behind crashed members | 1.0% |
| The root reports a failed link, volunteers that never join expire, and a depleted list is refilled at once | visits, seed 3 | 10.9% of the versions behind a crashed member, 0.53% over 2 s late | 8.0%, 0.18% |
| Tabs on a slow path volunteer less, and resign | visits, seed 3 | 13% of the requests from them, 40 s after the paths slowed | 4% |
| Members of all popular feeds link, and relay for each other | visits, seed 3 | 0.106 duplicates per timed update, 7.2% of the blind polls | 0.086, 5.2% |
| In a reload, a call for each new vacancy at once, with twice the quota, that old tabs mostly decline | reload, seed 4 | 3.8 members at its end; all had left before 3.3% of the versions | 4.3; 1.7% |
| A reservation ends with a resignation, its reply does not move its member back, and a member that waits for one does not register again | reload, seed 4 | p99 1.49 s late | 1.05 s |

The first three rows are from one pair of builds, told apart by their counters. **Not measured by itself:** each part of the second, fourth and last rows, and ignoring the lists of overdue rounds. None was measured by itself at full size.

## What it costs

- The report of all members raised the duplicates of two members that each rank first from 0.035 to 0.115 per update while routers were congested. After the other changes they are 0.04. A member of 0.4.0 does not join that report, so it is dropped and registers again.
- The larger quota in a reload raised the refused registrations from 2,900 to 4,500. It did not lower the p99 by itself (1.45 and 1.49 s), because the new members waited for reservations.
- A modified root can have any member dropped at the next result. It could already relay a resignation in that member's name.

## Members that withhold their results

Once takeovers asked for reservations, `TestShortlistOfWithholdingMembersIsReplaced` failed in 15 of 40 runs, against 3 of 120 before. Dropped withholders ranked themselves again by a readiness report, the honest members waited behind them, and their requests used up the limit.
That report no longer ranks a member that was dropped for a missing result: 4 of 120. Refusing such a member's reservations as well gave 1 of 120, and was left out because it came after the last large runs.

## Not built

- **A reloading member takes its place again from storage.** It needs a new stored entry, and still a root that lists it. Lists no longer emptied without it.
- **Longer lists, or a later resignation of the sixth member.** The limit of 8 requests allows for five members that pay at once.
- **An earlier readiness report.** A member of 0.4.0 would be skipped in every round.
- **A penalty for symmetric NATs.** About a third of the pairs of members cannot link, and the election does not know a tab's NAT.

## What stands in the way

In visits 1.7% of the versions are still over 1 s late, and the p99 is 1.14 s (seed 3). The largest class, 0.4%, is a first member whose response is slow. Crashes within the round cost 0.5%.

**A member that no fetcher has ranked needs a reservation, so it is as slow as the root.** After a surge from 300 to 9,000 tabs on uplinks of 400 to 2,000 kbit/s (seed 2), 20% of the versions were over 1 s late 20 to 55 s later, over half of them in a retry or a first request that waited for a reservation.
A feed whose members have all left still waits for a confirmed root.

About three quarters of the time by which blind feeds exceed 3.7 s between answers is their planned gap, which follows the budget, and a fifth is crashed members. They have no readiness reports.
