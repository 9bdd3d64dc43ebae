# A version was bought 16 times in a congested mesh (full-1, open-37)

full-1 was found by the first run of `full-short-visits` at 150,000 simulated tabs. open-37 had been [reasoned](../reservations.md#what-stands-in-the-way), and not observed.

**How it showed.** Just after a surge, up to 16 successful requests returned one version, five of them within 70 ms. The mean was 1.54 per update.

**Cause.** Timers decided while a version could take a request from five members at once, and nothing kept the members at five. A log of every listing, reservation and request in congested surges showed five ways past that rule:

| what happened | the rule that allowed it |
| --- | --- |
| Members that a congested root had dropped followed the tree, and each paid first in a list of its own. | A member stayed ranked for good, also after a result that did not list it. |
| Three members of one root paid within 10 ms. | Each had dropped the others as slow, and counted only those still ahead of it. |
| A member paid right after a refusal. | The refusal's ledger removed its reason for asking. Any recent reply also let a new member go first. |
| Four or five routers each listed five volunteers. | A second holder listed them although it had a link to a router closer than their root. |
| Each of those routers reserved a request. | A reservation needed no confirmed root. |

**Fix.** A member pays on its timer only in a round whose result has listed it, or just after a holder has listed it first. The members of that result which it no longer ranks count as unheard, and
it needs a reservation once those and the version's requests are four. A holder with a closer neighbor lists no volunteer of that root. An unconfirmed root passes a read for a reservation around itself, and
while the routers multiply only a confirmed root reserves. The mean is in [churn-cost](../churn-cost.md).

**Tests.** `fetch.TestMoreMembersThanAShortlistKeepTheVersionLimit` has 12 to 16 members that keep dropping each other: 9 to 11 requests for a version before, in all four cases, and the limit holds after, on 16 salts.
`TestHolderListsNoVolunteerOfARootThatIsNotTheClosest`, `TestUnconfirmedRootLeavesAReservationToTheCloserOne` and `TestOnlyTwoUnusedReservationsInARowAreShort` cover the holders.

**Rerun.** `full-short-visits` at 150,000 tabs (7688b58e, seed 92101) had 1.27 requests per update and at most 5 for a version, and kept the limit in its warmup too.

**Cost.** With short visits a fifth of the requests ask a holder first, against 1%. That added 0.5 s to the p99 of the fetch when it was introduced (3,000 simulated tabs, two seeds).

**Failed attempts.** They are in [churn-cost](../churn-cost.md#what-failed).

**What remains.** This is no proof. Routers that all pass their lookups and have no holder in common still each reserve requests, as the sides of a split would without shares.
The limit then rests on there being few of them, each with one or two requests per version. No simulation of under 150,000 tabs had more than 8 requests before the fix, so the smaller runs show only a shorter tail.

## A second bug, which the reads exposed

After all tabs had slept, a member rebuilt its round from the displayed record, without the feed's clock. A root that read this round announced it, and the fetcher then continued that clock from the old version.
The versions of a feed without version numbers stayed 30 to 40 s behind the wall clock. Such a round is no longer announced. `TestFeedWithoutVersionsIsNumberedByTheWallClockAfterASleep` failed on 3 of 6 salts with the first form of the fix above, and on none of 8 with this check.

## A third, which they exposed too

A modified root could answer a read with the displayed record of a signed sampled feed and a later round, and so postpone the member by a period. Results were checked for that, and replies were not.
A reply that reserves the request no longer postpones it without a later record. `TestSampledFeedStaysLiveBesideAMemberThatSubstitutesRecords` failed on 4 of its 250 cases, and now on none.
