# What the limit of 8 forces

All figures are simulated.

## The problem

When failed requests began to count toward a version's 8, about fifteen fault tests were given longer waits ([replaced tests](replaced-tests.md#the-redesign-of-040)).
Each was run again in its form of 47c5c39c. Most of the longer waits were defects, and the rest follow from the trade-off below.

## What the limit counts

The checker (`internal/testbed/check/cost.go`) assigns a request that returned no version to the version that was current when it arrived.
A peer whose requests fail cannot tell whether the feed still publishes. If it has stopped, all requests since the last answer are for one version.

## The bound

Take a lone feed whose provider fails from time 0. Its version has had the request that found it. The first failure may be the device's, so a second device tries at once.
That leaves five requests until the first leaves the window, at 603 s, and the first of them comes at 5.5 s, the freshness bound. No gap may exceed 5 minutes, so the fifth comes at 303 s or later.

The four ratios between those five multiply to 303 / 5.5 = 55, so one of them is at least 2.72. An outage that ends just after that retry lasts t, and its feed resumes 1.72 t later.
**So for every such rule there is an outage of length t under 5 minutes with a delay of 1.72 t.** The retries at 5.5, 15, 42, 113 and 303 s reach that bound.

Three of the premises are choices, and no part of the promise: the second device at once, the retry at 5.5 s, and no gap over 5 minutes. Without the third the bound is 1.56 t, and without the first and third 1.19 t.
The measure is a choice too. Retries every 60 s would keep each delay under a minute for outages up to 5 minutes, but one of 3 s would then cost 57 s. So the limit forces a trade-off, and no single test's wait.

A test of one length can be passed by putting a retry just behind it. That moves the delay to a length that no test has, so the limits are at or near the bound, and one test sweeps all lengths.

| test | limit at 47c5c39c | now | why |
| --- | --- | --- | --- |
| `TestWaitAfterAnOutageIsInProportionToItsLength` | 7 s after 20 s, 30 s after 3 min | 1.75 t, for 58 lengths | For all lengths, the old limits need 3 retries until 21 s and 6 more until 3 minutes: 12 requests. |
| `TestOneThrottledDeviceDoesNotStopAFeedAfterOtherDevicesHaveFailed` | 20 s | 29 s | Its four failures are those of an outage, and the fourth comes at 16 s. |
| `TestRestoredVersionsAreServedButNeverDisplayed` | 30 s | 60 s | The outage lasts 28 s. Three unproven devices fail at its start, so the ratio is 3.6 and the bound 73 s. |
| `TestTimeoutsBetweenErrorsAreNotTakenForCrashedFetchers` | 300 s | 305 s | The outage outlasts the retry at 113 s, and the last is due at 303 s. |
| the three tests of lost requests and restarts after a hang | 1 or 2 min for the first version | up to 175 to 205 s | All their cases, lengths and later assertions are the old ones. The waits are the trade-off above, and not its bound: polls and hedges leave fewer than five retries. A hang of 104 s ended 198 s late, and the test of restarting watchers allows 2.3 to 3.7 t. |
| `TestWinnersThatAreDroppedAsUnresponsiveFetchAVersionAtMostEightTimes` | 11 min | 12 min | One announcement may have reached nobody, so the eighth lost request waits until the first has left the window, a period after the start. |

With N feeds the provider has 5 N retries, and evenly spread ones are t (2.9^(1/N) − 1) apart: 4.2 s for 12 feeds after 45 s.

## The waits of the tests exclude each other

The choices above are also fixed by tests of 47c5c39c that still have their limits, so no schedule restores a longer wait without lengthening another. Each limit is taken to hold for every length up to its own.

| original limit | with the kept ones it needs | so |
| --- | --- | --- |
| 60 s after a hang of up to 200 s | the finder, the first request and another device's; retries by 27 and 52 s, for 25 s after a stall of up to 48 s; by 112, 172 and 232 s; and one from 303 s, for a gap of at most 5 minutes | 9 requests |
| 20 s after a fourth failure at 16 s | a retry by 36 s, two more at ratios of at most 2.75, and the last from 303 s | The last comes by 272 s. |
| 300 s for an outage of 180 s | a retry from 180 to 300 s, which cannot be the last; and three before it from 5.5 s on | That retry comes by 114 s. |
| 30 s after an outage of 28 s in which three devices fail first | a retry from 28 to 58 s, then two until 303 s | Only one precedes it, so some shorter outage has a ratio of at least 3.2. |

A provider that queues requests answers an open one when it recovers, so there retries at 42, 102, 162, 222 and 303 s without the second hedge would keep the first row's limits (*computed*).
Two stalled connections in a row would then cost 42 s in place of 2, and are far more common than a hang of minutes. It was not built.

The extra minute of `TestWinnersThatAreDroppedAsUnresponsiveFetchAVersionAtMostEightTimes` is forced by missing information. Without the request that the ledger assumes after six crashes, the test passes with its 11 minutes,
and `TestFetchersThatCrashInARowFetchAStoppedVersionAtMostEightTimes` has a ninth request on 3 of 800 seeds.

## The cases that still fail

| case | why no rule passes it |
| --- | --- |
| K17 | It counts a version's requests in 760 s, and finds 11. The promise is per 10 minutes, in which there are 8. A feed that never changes has no update to count against, and is allowed those. |
| K18 | It wants 5 s between the first two requests of a throttle. The first 429 is the same if only that device is limited, and then every watcher would be stale for no reason. |
| K26 | Two of 12 peers survive while the tracker is down. Each of six sides of a split sees the same, and six that follow a feed make 12 requests for its last version. |
| bill-7 | Five peers without the tracker see what they see when three crash during its outage, and the three see what they see when five crash. Each must then have its share, or one crash would stop a mesh. A version that is published after both have it shows neither side any sign of the other: [the timelines](fixes/bill-7-split-with-one-side-off-the-tracker.md). |
| audit-1 | Every peer and every disk that knew the count is gone. The new peers have the inputs of a new feed's first watchers, who must request it. |
| ledger-3 | Both corrected clocks are 100% live. The case also requires that of a provider whose clock is always 10 s behind, whose answers equal those of a replica that lags by 10 s. |

## The defects

| test | cause | change | by itself |
| --- | --- | --- | --- |
| `TestBlindBatchedFeedsContinueAfterSplits` | One lagging answer made a healthy version look paused, and a dip of the share charged an unseen request. The last one was then reserved for 5 minutes. | While most of a batch publishes, a version that is only just overdue reserves nothing for unseen requests. The limit still counts them. | The 8 worst of 200 seeds: 127 to 295 s, then 13 to 56 s |
| `TestCrashOfAnIdlePeerDoesNotLengthenAShortPauseOfABatch` | Each gap of the backoff is a multiple of the elapsed time, which included the wait for the crashed peer. | A request that is up to 3 s late counts from its due time. | 39 to 29 s, as without the crash |
| `TestRedirectedBatchWithQuietFeedsKeepsTheAverageCost` | A group in deficit made a request every 10 s, which did not pay for a redirect. | It waits for its feeds' longest interval. | Up to 129 requests per window against about 114, then 100 in all 18 windows |
| `TestProviderOutageCostsFewRequestsAndEndsForAllFeedsTogether` | Phases by a hash leave gaps of three times their mean. | A tab spreads the feeds that it watches evenly. | First success, worst of 10 seeds: 3 feeds after 2 min, 181 to 36 s; 12 feeds after 45 s, 15 to 4 s |
| | The resume waited for a second success. | After 30 s without any, one is enough. | 3.6 s from the first success until all are live, then 3.0 |
| | Members that had heard of different failures each waited for the other. | A recovery ends all deferrals. | 2.3 to 3.5 s, then 1.2 to 1.8 |
| `TestFeedContinuesAfterAHangAndLostRequests` | A hang's requests counted toward the version that ended it. | Aborted ones do not, if a prompt request finds a fresh version. | That version starts with 1 request in place of 5 to 7. Five lost requests no longer stop it. |
| | Two volunteers that had both failed resigned for each other. | Volunteering ends the delay, as it did for groups. | 30 s stale, then none |
| `TestLostRequestsCountAfterTheirFetchersHaveTimedOut` (new) | A request that had timed out passed for a withheld one, so its fetcher's next was exempt. | The ledger records the timeout. | 9 requests on 4 of 8 seeds, then 8 |
| `TestBatchContinuesAfterLaggingAnswersDuringASplit` | A side that had only lagging answers was not recognized as merged, and its unseen requests were also charged to the lagging version. | Both are corrected. | 8 of 600 seeds, then none |
| `TestWinnersThatCrashInARowFetchAVersionAtMostEightTimes` | Three windows with different bucket boundaries passed spending into ever later buckets. A quiet feed's deficit left only with its whole bucket. | A bucket merges into the one in which it starts, and listed requests leave one by one. | A wait of 58 s for the balance, then 15 s |
| `TestFetchersThatCrashInARowFetchAStoppedVersionAtMostEightTimes` | The root and the members that knew the first lost requests crashed in turn. | An announcement carries the unanswered requests before it. | 9 or 10 requests on 4 of 280 seeds, then on none |
| `TestFeedsSurviveARollingRestartAndSplits` | A side of a split requested from a former holder's table, which lacked a paused version's requests. | Such an entry waits for an enrollment. | 9 requests on 2 of 23 seeds, then on none of 71 |
| `TestPausedFeedResumesAfterASideWithoutWatchersReturns` (new) | A side that made no request has no ledger to merge, so its whole share stayed charged. | The charge ends 20 s after all sides have returned. | 1 of 24 runs had no update for 2 minutes, then none |
| `TestBatchThatStopsBehindLaggingReplicasInASplitKeepsTheVersionLimit` | An established root ignored the hand-over of the other side's root. The previous change exposed that. | It takes the requests, and sends the table to the members. | Over 8 at 3 of 24 salts before both, at 21 between, and at none after. In 360 random splits with a stop, 6 runs before both and none after |
| `TestBatchThatStopsBehindLaggingReplicasInASplitKeepsTheVersionLimit`, again | A fetcher drew the 16 random bits of a request that a paused item still listed, and its group no longer did. | The id differs from those of all items. | 9 requests on that seed, then 8 |
| `TestChainResumesAfterAReorgBesideAForgingFetcher` | The next member repeated the prompt retry that the forger had made, which left two requests. | A withheld result counts as that retry. | 28 s stale, then about 6 |
| `TestRandomFaults`, seed 1 | Retries every 2 s during a throttle left one request, which waited 5 minutes. | They leave two, and the end of the threshold resumes the feed. | A feed stopped for minutes in 2 of 6 draws, then in 1, where it had also paused |
| `TestStalledProviderAnswersAtMost8RequestsWithOneVersion` | A batched feed kept the spacing of a stall after its siblings had answers. | Their answer resumes it. | 33 s late, then under 25 |

`TestBlindBatchedFeedsContinueAfterSplits` still fails on 2 of 300 seeds. A lagging answer comes before the endpoint is known to lag, and then a lost or duplicate request takes the seventh.

The two tests of twelve lost winners failed in 5 of 200 runs, because a merge with a ledger that started later moves lost requests into a later bucket. A quiet feed's balance now follows from its list of requests: none of 130 runs fails.

[quota-5](fixes/quota-5-stop-not-shown-in-a-split.md) had been taken for forced, and was not: of 200 runs 21 exceeded the limit, and none of 300 does now.

A feed that resumed after 9 minutes started with the allowance and the surplus of a new one, beside the requests of its pause: 16 requests for 4 updates, and 28 for 12, in two worlds of the plan's model. It now has neither.

A provider that queues aborted requests and bills them when it recovers can still exceed the limit, if it recovers within two intervals before a retry and the feed stops at that very version.
The checker counts such a request at its arrival, where it is within the limit.

## What failed

- **Pacing a redirected group by its mean interval.** The ledger credits one update for most requests, so the mean followed the pace: 0.73 requests per update, where at least 1 is expected.
- **Ignoring up to 3 s of any request's lateness.** It also shortened the gaps after a wait for the balance, and a feed that had sped up stayed slow for 19 minutes.
- **Giving merged windows the latest boundary.** That kept a surplus longer, so a merge could raise the balance.
- **The first success as a recovery** was measured against a provider that fails at random, for 2 minutes and 16 seeds. The live time meanwhile changed by under 3 points, but for 3 feeds at 30% errors, where it fell from 87 to 80%.
- **Ending the charge for unseen requests by time alone.** It assumed that ledgers merge after a split, which a group's tables did not.
- **14 requests beside 10% overspending peers** did not recur: at most 5 in 25 runs.
