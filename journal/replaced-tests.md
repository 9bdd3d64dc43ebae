# Review of replaced tests

When a fault test fails, the system is fixed. A test is replaced only if it is wrong or asserts a rule that the [five rules](five-rules.md) replace, and then by one as strict.
This is the check of every change to a test, checker or reproduction script from 6a2397b to 0d3e95b. The reviewer is a model that wrote none of them.

**Method.** The diff of each commit's tests, checkers and fixtures was read; for the moves (75a2ca1 to 5ceb148, 9ed38b5) only the lists of test names were compared.
Where seeds, timing or a limit had changed, the original was run on the new code, and with more seeds on 6a2397b. All runs are simulated.
No passing test became an expected failure, and no scenario or target changed.

## Weakened without warrant, and restored

| test | commit | finding | now |
| --- | --- | --- | --- |
| `TestCallThatLacksOnlyAReceiptGetsTokensBesideNewerCalls` | c56c92f | Its successor had no time limit, and gave the withdrawn content to another call. That hid a regression in 3 of 3 seeds: beside 20 other calls a second, `Get` ended with only the withdrawn content, and `GetByHash` had no result in 14 s. | `getTokenRank` is back. `TestCallThatHasOnlyAWithdrawnContentGetsTokensBesideNewerCalls` requires both in 10 s. |
| `TestNoSeedOfLaggingReplicasMakesAMarkLate` | 26eb485 | 300 of 1,000 seeds | 1,000 |
| `TestBlindBatchedFeedsContinueAfterSplits` | 26eb485 | 3 of 100 seeds | 100 |

A first `getTokenRank` also reordered calls that had tokens. Seed 8 of `TestRandomFaults` then had an on-time fraction of 0.9894 against 0.99.
The rank now applies only to a call that has waited a second for a token.

## The old test was wrong

Each passed at 6a2397b only by its seed.

| test | commit | evidence at 6a2397b | verdict |
| --- | --- | --- | --- |
| `checkCountAfterLostDisks` | c405c06 | Fails in at least 2 of 25 seeds for one contract. A request that is open at the crash is only on a disk that the test erases. | The commit moved the crashes. They are back at their times, and only that request is left out of the count. |
| `TestRotationThatEveryTabLacksCostsNoMoreThanAnOutage` | 20e7060 | 8 of 48 runs exceed the limit of 1 more request; now 10 of 48. | Weaker: a mean of 2 over 4 seeds. A lone tab has the limit of 1 again. |
| `TestGetFindsAFormerHolderThatOnlyTheHopsBeforeACrashedRootKnow` | 1a11c46 | Fails in 5 of 30 seeds; now in 4. In the original seed no survivor knows the holder, whose inventories the test suppresses. | As strict: 4 seeds in place of 1. A holder that only the 18th or 28th closest router knows can still be missed. |
| `RestartAll` | 86c0944 | It dropped the write in progress at a clean close, which the native driver completes. | As strict for a close. The crash during a write is a known issue. |

## Weaker because the five rules change the behavior

| tests | commits | the issue's words |
| --- | --- | --- |
| Wrong devices are modelled by the device's clock. Idle chains, early blocks, delays and slot times must be declared to be live. The audit's provider clock is 0.3 s slow at most, not 30 s off. A provider that is fast by its lag (U4) is deleted. Lease ends in `testdata/lease/cases.json` are regenerated. A version dated by `Date` has 250 ms of tolerance. | 86c0944, 21d5e32, 421dbfd, 9d027ce, 968d3f1, b5e4384, a5d45a2 | "A lease follows from the contract and a reference clock; inference only shortens it", and "the simulator models its error" |
| A refuted batch no longer becomes live after 2 minutes. A resting signed feed needs a longest interval. | 86c0944, 21d5e32 | the same rule; both are stricter about late marks |
| The HTTP cache test sends `private`. | 7ccf0c4 | "a CDN whose readable `Cache-Control` allows an old copy" |
| A call by version may end in an error that has the saved content, in tests, the simulator and the audit. Each also calls by hash within the old limit. Tests of the choice of one content, and of receipts, are deleted. | c56c92f, 0273f44, 6366d8a, 86c0944 | "or else, within the same time limit, an error that carries the contents found" |
| A quiet feed keeps a returning disk's versions. Without publish times an expiry needs two more publications. | c56c92f, 973b973 | "Retention starts only with a publication that is known to be later" |
| A stored value is `cached`, or only a floor. Tests of detectors and of guessed users are deleted. | 9b4ce81, 5975b9b, 24bbc88, 25afd61, d5e86b0 | "Until then the state is `loading`", "All detection of snapshots goes", "existing private rows stay as floors" |
| **Four passing tests and three expected failures that a restored copy shows no version below the lost run's, behind a lagging replica or a slow `Date`.** That is now assumption U7, and the largest loss of this review. | 25afd61 | "Every start catches up, by the rule that an empty disk follows today" |
| With a cap of 1 a block is stale. Checks add requests. | 663430d | "fails if its chain cannot be checked" |
| Expected failures of U1 to U6, and tests of rollbacks, are deleted. | 86c0944, 0273f44, 21d5e32, 24bbc88, 46e3cac | "Move the undecidable cases", "Delete code, tests and known issues that concern only a rollback" |

## As strict, or stricter

| tests | commits | note |
| --- | --- | --- |
| Order checks of the simulator, the audit and the browser tests | 24bbc88, 5975b9b | The epoch may rise at a start, and versions are compared across it. |
| `stale_time_by_status` of a feed with a cached value | 4e7a11f | The total is unchanged. `islands` omits the same time as when such a feed showed its stored value. |
| Caches and service workers | 182ec8e, 9336a2f, 3ad4fde | |
| Shared viem reads, chain checks, signed statements | 2cc709c, 663430d, 7f5e4b8, 6d7463b | |
| A loading feed has a reason; a test of an outage runs pending tasks without advancing the clock | 79253cc, dc83d12 | |
| The differential test of shared reads | c853a9f | It now has the function that changes only for plain viem's caller. |
| `make test-short` | 3ff1221 | It skips seeds and expected failures, and `.ci/run` does not use it. |
| Wider searches in expected failures | 86c0944, 968d3f1 | |
| Tests that were new since 6a2397b | b17fa98, 9d027ce, d013095, 110bb40, de1b370, fbe3c04, a724c6c | They follow the rules that they test. b17fa98 keeps the promised 10 s. |

## Adapted reproduction scripts

All are as strict.

| scripts | change |
| --- | --- |
| mock providers of storage, history, operator-7 and guards | They sign the source key. guards-8 replays both formats. |
| browser-2, storage-2b, storage-4, history-4 | They wait for the first epoch plus 1. browser-2 compares versions across epochs. |
| storage-2, storage-3, storage-3b, history-1, history-3, K1, browser-11 | An error must list the expected content, and a call by hash must return it. |
| field-2, field-4, F12, browser-4, K2 | The mock nodes answer the check of a block. |
| guards | The mock is ported to the new packages. Gossip has no clock reading left to forge. |

operator-2 is not adapted and exits with a setup error: it concerns a rollback.

## The redesign of 0.4.0

This is the same check from 47c5c39c to a5c5e9cd. The verdicts are model-labelled, by a model that wrote none of the changes.

Some of the tests below were later restored: [the next section](#the-completion-of-040) says which.

**Method.** The diff of every test, helper, checker and scenario that existed at 47c5c39c was read. Where a limit, a wait or a seed count of a core test had changed, the original
was run on the new code, and the delays below were measured on both. All figures but the download's size are simulated. Browser, native and simulator tests were read, and not run.
No reproduction script changed. The scenarios and `targets.json` are the specification's files, unedited. No change hid a wrong value or a loss of saved data.

### Weakened without warrant, and restored

| test | commit | finding | now |
| --- | --- | --- | --- |
| `TestOneThrottledDeviceDoesNotStopAFeedAfterOtherDevicesHaveFailed` | f7128343 | The test took failed devices off the shortlist itself. That hid a regression: with 3 failing tabs of 8 and a healthy provider, the feed was stale for 114 to 302 s, against 21 to 28 s. | Retries go to untried devices: 16 s (2a73d199). The setup is the original, but its last wait is 35 s in place of 20. |
| `TestCrashOfAnIdlePeerDoesNotLengthenALongerPauseOfABatch` | f7128343 | An expected failure became a test that could not fail, because both delays that it compared were cut off at 60 s. They are 173 and 90 s, as before. | An expected failure again (2a73d199). |
| `TestFeedContinuesAfterAHangAndLostRequests` | 4113cdad | 7 of 12 cases were removed, of which 4 passed. | Those 4 are back (2a73d199). |
| `TestRequestsOfAShortHangCountAfterARestart`; the two tests of winners that crash or close in a row; `runWithCountCheck`; `TestDuplicateRequestDoesNotStopAFeedOnASmallSide` | 4113cdad, f7128343 | 40 of 300 seeds; 14 minutes for 12; a wider count for all callers; deleted. The originals pass, but for one caller. | Restored (2a73d199). |
| `baseline`, `chain`, `connectivity`, `outages` and `rollback` in `e2e` | 0c305048 | The tabs of one browser had become one peer, which halved these meshes. One test no longer waited for links. | Each tab has its own peer (cb0f5b46). |

### Weaker, with a regression that the limit of 8 is not shown to force

| test | commit | 47c5c39c | now |
| --- | --- | --- | --- |
| `TestBlindBatchedFeedsContinueAfterSplits`: 5 min 5 s for 4 min, which is now an expected failure | 512d2b1c, 04d20a60 | The worst of 100 seeds lacks a version for 100 s. | 4 seeds take 246 to 295 s. The median is unchanged. |
| `TestCrashOfAnIdlePeerDoesNotLengthenAShortPauseOfABatch`: a limit relative to a run without the crash, for 35 s | 4113cdad | 19 s | 39 s. After a pause of 60 s it has improved, from 242 to 14 s. |

### Weaker, because failed and lost requests now count toward the limit of 8

That rule is a requirement. It turned most expected failures of the limit into ordinary tests, and `TestNoVersionIsFetchedOverEightTimes` now covers every random world and counts failures.
Its price is the time from the end of an outage until all feeds are live (10 tabs, 4 seeds):

| feeds | outage of 20 s | 45 s | 2 min |
| --- | --- | --- | --- |
| 1 | 1 s, now 23 | 1 to 3 s, now 69 to 71 | 5 to 10 s, now 181 to 183 |
| 3 | 2 to 7 s, now 11 to 12 | 3 to 5 s, now 9 to 11 | 3 to 6 s, now 30 to 32 |
| 12 | 1 to 2 s, now 3 to 4 | 1 to 3 s, now 6 to 7 | 3 s, now 15 to 16 |

| test | commit | change |
| --- | --- | --- |
| `TestOutageOfAnyLengthEndsPromptly`, now `TestWaitAfterAnOutageIsInProportionToItsLength` | 4113cdad | 30 s for 7, and 125 s for 30 |
| `TestProviderOutageCostsFewRequestsAndEndsForAllFeedsTogether` | 4113cdad | 15 s for 6 |
| `TestFeedContinuesAfterAHangAndLostRequests` | 4113cdad, 2a73d199 | It waits 5 minutes for the first version, in place of 1. Five lost requests after a hang stop the feed for 10 minutes, which is an expected failure; before, it was live within 6 s of the last. |
| `TestFeedContinuesWhenItsWatchersRestartAfterAHang`, `TestFeedWithoutTimesContinuesWhenAllPeersRestartAfterAHang` | 4113cdad, 512d2b1c | 265 s for 120; the longest hang is 118 s for 132 |
| `TestTimeoutsBetweenErrorsAreNotTakenForCrashedFetchers`, `TestWinnersThatAreDroppedAsUnresponsiveFetchAVersionAtMostEightTimes`, `TestRestoredVersionsAreServedButNeverDisplayed` | 4113cdad, 7ec8fcad, f7128343 | They wait 10 s, 2 minutes and 30 s longer. |
| `TestHolderThatMissedAnUpdateDoesNotAddItsRequestsToTheNextVersion/failure` | 4113cdad, 2a73d199 | Its count includes two later versions. |
| Unit tests of lost, replaced, restored and inherited counts | 4113cdad | Deleted with those representations. The ledger's model of crashes, hangs, restarts and splits (1,000 seeds) replaces them, but no test is an exact port. |
| `TestMergeNeverAllowsMore` | 4113cdad | It compares the balance and the count, and no longer the time of the next request. A merge makes that earlier in 5 of 6,000 draws. |

One new way to exceed the limit is a known issue without a test: the lost request of a fetcher whose previous one timed out is not counted (86d53af9).

### The old test passed by its draw

| test | commit | evidence | verdict |
| --- | --- | --- | --- |
| `TestRedirectedBatchWithQuietFeedsKeepsTheAverageCost`, the blind case with one hop | 13e5ac04 | Of 18 windows, 1 exceeds the average at 47c5c39c and 3 now, by up to 3 requests. | Weaker: an expected failure, for up to 129 requests against about 114. |
| `TestCachesAndLaggingReplicasDoNotExtendLeases/node_one_version_behind` | f9e8cd87, 4753c4d5 | 10 seeds are 55 to 96% live at 47c5c39c, and 58 to 97% now. | As strict: the mean of 10 seeds must meet the 75%, and each checks the leases. |

### As strict, or stricter

| tests | commits | note |
| --- | --- | --- |
| Setups of replication and relay tests | 8455883c, 923b2269, c67425b0, a4924eba | They force or find the state that they had assumed. Assertions are unchanged. |
| `TestLateResponseNeverReplacesLaterContent` | 693e2fb7 | It waits 5 s more only if the holders have just changed. |
| Tests of damaged state databases | 60dafecc | They checkpoint the write-ahead log first. `TestDamagedStateOfACrashedPeer…` and `TestDamagedHeldLog…` now make the same assertions without a checkpoint, for the database and both files of its log. |
| Tests that a private feed stores nothing | b657d9ee, 0ed4cb38 | They leave out only the router's stored role. |
| Large contents in `coretest` | b3a77844 | They are random, so that compression does not shrink them. |
| `TestBreakdownPutsEachDelayInItsPhase/loss` | 3ad01020 | It uses a blind feed, which has no standby. The limits are unchanged. |
| The cost checker | 90e64533 | The opening of a stream counts toward the average, and toward no version. |
| Redials of trackers; `Backlog` | b3b00a53, b53ffc9a | The logic moved to Go, or was replaced, with its tests. |
| Wider searches in expected failures | b657d9ee, f9e8cd87, d6f08444 | |
| Expected failures that became ordinary tests | 4113cdad, f7128343, 512d2b1c | Two keep 100 and 8 of the 300 seeds that they searched; all 300 of each passed. By its author's count, `TestBatchContinuesAfterLaggingAnswersDuringASplit` still fails on about 1 other seed in 200. |
| The size of the download | 92c82f12 | The limit of 1,250 KB is now tested. The entry points are minified first, which takes off 27 KB. |

Tests that are new since 47c5c39c were not reviewed as a whole. Those of crowds and reloads were loosened while their design changed (0ed4cb38, 4dec7c58).
The test of a lost leader got five more peers (2d903ab1), because a mesh of three takes repeated losses for a split and its fast feeds go stale. That weakness remains.

## The completion of 0.4.0

This is the same check from dab663c9 to 6db7abcb, and it includes new tests that a later commit changed. The verdicts are model-labelled, by a model that wrote none of the changes.
Where a limit, a wait or a setup of a core or acceptance test had changed, the original was run on the new code. All figures are simulated. Browser and native tests were read, and not run.
No existing scenario changed, and no passing test became an expected failure. The two tests that failed at 8180ad49 are unchanged: their fixes are in the system.

### The tests that the redesign loosened

**Back in their form of 47c5c39c:** `TestBlindBatchedFeedsContinueAfterSplits`, `TestCrashOfAnIdlePeerDoesNotLengthenAShortPauseOfABatch`, `TestProviderOutageCostsFewRequestsAndEndsForAllFeedsTogether`
and `TestRedirectedBatchWithQuietFeedsKeepsTheAverageCost`. The tests of reloads and of a lost leader, and the waits of the crowd tests, are as first written.

**The rest stay weaker.** Their originals fail; those of the last two rows were not run. The arithmetic of [what the limit forces](what-the-limit-forces.md) is right, but its bound of 1.72 times the outage
needs three premises that promise 4 does not have. Only the first row follows from the promise alone.

| test | 47c5c39c | now | forced by the limit of 8? |
| --- | --- | --- | --- |
| `TestWaitAfterAnOutageIsInProportionToItsLength` | 7 s after 20 s, 30 s after 3 min | 30 and 125 s; 1.75 times other lengths | Yes, if the old limits are to hold for every length up to those: that takes at least 11 requests. The new values are a choice. |
| `TestFeedContinuesAfterAHangAndLostRequests`, `TestFeedWithoutTimesContinuesWhenAllPeersRestartAfterAHang` | 60 s | up to 175 and 197 s | No. Retries every minute would fit in 8, and delay short outages instead. All their cases are back. |
| `TestFeedContinuesWhenItsWatchersRestartAfterAHang` | 120 s | about 180 to 205 s | No, for the same reason. |
| `TestOneThrottledDeviceDoesNotStopAFeedAfterOtherDevicesHaveFailed`, `TestRestoredVersionsAreServedButNeverDisplayed`, `TestTimeoutsBetweenErrorsAreNotTakenForCrashedFetchers` | 20, 30 and 300 s | 29, 60 and 305 s | No. They follow from the chosen retries. |
| `TestWinnersThatAreDroppedAsUnresponsiveFetchAVersionAtMostEightTimes` | 11 min | 12 min | Only if the ledger must assume a request that nobody heard of. 1 of its 16 seeds needs the extra minute. |
| `TestHolderThatMissedAnUpdateDoesNotAddItsRequestsToTheNextVersion/failure` | one version's requests | three versions' | No proof. The ledger and the test's provider assign a failure to different versions. |
| `TestMergeNeverAllowsMore`, and the deleted unit tests of counts | | unchanged | No proof. |
| The crowd tests (as first written) | a mesh of 20, a third indirect | 60, a tenth | No. The test of isolation also allows a newly founded mesh. |

**Later, by the author of the ledger's last changes.** The waits of the second to fourth rows [cannot be restored](what-the-limit-forces.md#the-waits-of-the-tests-exclude-each-other) beside the limits that other tests have kept, and the extra minute of the fifth prevents a ninth request.
In the sixth, a failure shows no version, so it must count toward the last known one. `TestMergeNeverAllowsMore` compares the time of the next request again, but where the other side's requests replace the charge for them: all three earlier times in 6,000 draws were that.
`TestNewcomersAndLeavesTakeTheShareOfTheirSide` read the share at one instant, and new draws put that into the 2 s for which a lost close lowers one router's. A version with ten samples was weaker, and the original is back: it passes with the later draws, and at 30 of 30 salts with the earlier ones.

### Weakened since dab663c9, and restored

The originals pass, and run beside their successors (245b4a50).

| test | commit | finding |
| --- | --- | --- |
| `TestWaitAfterAnOutageIsInProportionToItsLength` | 93113181 | The sweep of lengths had dropped three tighter limits, such as 125 s for 300 s after 3 minutes, and 16 of 20 seeds. |
| `TestSomeOfFiveSmallSidesFollowAFeed` | bb98fd00 | The split was moved to a phase without an open request. At the original phase no side is live at 2 of 9 salts (3 at dab663c9). The limit does not force that, because three sides would make 7 requests. The weakness remains. |
| `TestPeersKnowWhetherTheOtherSidesOfASplitHaveReturned` (new) | 419ac6a6 | Its case of three sides was dropped. |
| `TestBandwidthBoundTabsTakeEachFeedOnceAndFromWatchers` (new) | c00aaffa, 61c2d429 | It had 78 feeds in place of 60, at which it failed at 7 of 7 salts. Tabs kept the standby children that they had taken before they knew their load. 57e0308e fixes that and replaces the looser test: 60 feeds pass at 7 of 7. |

### Weakened since dab663c9, and still weaker

| test | commit | change | the original on the new code |
| --- | --- | --- | --- |
| `TestFeedWithoutTimesContinuesWhenAllPeersRestartAfterAHang` | 10d7cb64 | It waits 133 to 197 s in place of 60. Its longest hang is 132 s again. | It fails after the hang of 118 s. At dab663c9 it failed at 1 of 6 salts. |
| `TestLoadedRouterDefersSubscriptionsOnlyForAWhile` (new) | a4ebcd8c, a2e62b41 | The limit on the uplinks ends early. Only a newcomer had to be live, until 8f390c81 required all tabs again. | Its leaves are live, but no subscription is deferred, because its routers are not bandwidth-bound. With 20 more feeds on each router they defer, and at 4 of 8 salts a leaf is then two or more versions behind. |
| `TestLongestFeedListFitsInOnePacketAndDecodes` | 3cd67278 | Three packets | A list has 400 entries in place of 128, by design. |

### The old test was wrong

| test | commit | evidence |
| --- | --- | --- |
| `TestBreakdownPutsEachDelayInItsPhase`, slow uplink | after bb9d45ba | It expected `first_hop.send_window` to change by under 5 ms, although a slow uplink delays the fetcher's idle copies like those of any other hop. On 8 seeds it rose by 2.0 to 4.8 at 86f140f2, and by 1.9 to 5.1 at bb9d45ba. It now has to rise by 1 to 7 ms; 7 is the old mean of 3.2 plus four standard deviations. |
| `isCutBy` of the acceptance tests | f54b4e15 | In random split 41008 two partitions overlap, and the caller has neither a path nor a tracker. Promise 2 is for connected peers. The exemption is wider, and no unit test has an overlap. |
| `TestLeafWithAnUplinkIsJoinedOnlyWhileItsComponentHasAShare` | 12e00bf0 | Its setup does not reach the assumed state at 1 of 25 salts. The assertions are unchanged. |
| `TestRootThatHasLostOneReplicaConfirms`, `TestUnconfirmedCallSearchesADamagedMeshOnceAndLate` (new) | e4c9bb4d | The first added tabs without disks, and panics at 1 of 12 salts. The second fails at 5, in 3 of which the call is confirmed. The assertions are unchanged. |
| The model test of `writelog` | cb59bfdf | It refused a replay of applied payloads, which `Options.Apply` already allowed at dab663c9. |

### As strict, or stricter

| tests | note |
| --- | --- |
| Five limits of streams; forged thresholds with 10% liars; damaged logs; more seeds of overspending and withholding peers | Stricter |
| `TestCachesAndLaggingReplicasDoNotExtendLeases/node_one_version_behind` | The mean must be 80%. The floor of the worst seed stays 45%, and its miss of 75% is no longer listed as an expected failure. |
| The times of claims, promotion by demand, optional requests, the rate of a stream, members that go at once, the Worker's storage | Each asserted a rule that was replaced, and its successor asserts the new one as exactly. |
| `TestFeedsAreLiveSoonAfterAHalt`, `TestFeedThatStopsAmongSmallSidesKeepsItsLimit`, the ledger's model | They got blind feeds, an open request and timeouts. The originals pass. |
| The expected failures K21, K19 and of a holder with one link | They search other seeds, or are merged. |
| The proxy's benchmark | It is no test, but its warm-up is 20 s in place of 5 (205e27ef), so its figures omit more of a cold start. |

### The relaxed confirmation of a `get`

Since 2d38f166 a root that has just lost one replica still confirms a content; 0ae7c252 only withholds confirmations. To compare the rules, a replacement was saved during five kinds of cut among 14 tabs.
Four kinds gave no wrong content, in 336 runs of each rule. With one replica cut from the root and from the next three routers, **both rules confirm the withdrawn content:** in 2 of 480 runs now, and in 4 at dab663c9.

## The last changes of 0.4.0

This is the same check from 79cdb226 to f9ab21ee, and of 0741cb8b. The verdicts are model-labelled, by a model that wrote none of these changes. Core tests were run, and their figures are simulated. Browser, tracker and audit changes were only read.
No existing scenario changed, and no passing test became an expected failure.

| test | commit | verdict | evidence |
| --- | --- | --- | --- |
| `TestNewcomersAndLeavesTakeTheShareOfTheirSide` | a53ea0f8 | It allowed a share of 0.3 in place of 0.4, in 2 of 10 samples. **Restored** by df2934b2 | The original passes on the new code at all of 64 salts. |
| The audit's `crowd` and `tabs` (new) | a35e523e | **looser than its other scenarios**: a delivery may take 60 s, the side of 70% is not checked, and a tab is excused while it has no tracker | The earlier scenarios keep their limits. |
| The audit's `retrieval` | 46708913 | The old check was wrong: without versions the hash alone decides, as the promises say. | Two new cases have both outcomes. |
| The audit's `saved` | f43904b2 | **a wider exemption**, for tabs only: a watching tab that crashed in the last 3 s may have lost its `held` event | It was read, and not run. |
| `TestCongestedMemberKeepsOnlyTheShortlistsThatNeedIt` | c251617c | The old test was wrong. The new one doubles the flood and requires the congestion, with the same assertions. | The old flood does not congest the tab at 5 of 6 salts. The new test passes at all 6, and fails at all 6 without the rule. |
| `TestBreakdownPutsEachDelayInItsPhase/slow_uplink` | f9bdbde0, f9ab21ee | **a looser limit**: the first hop's send window must rise by 1 to 7 ms, where it had to change by under 5 | The original fails at 5.1 ms. Its author reports 2 to 5 ms on other seeds, which was not repeated. |
| `TestStoredFormat1RecordIsCopiedAndRetrievedButNotDisplayed` | 0d78601f | The old test was wrong: it could stop its own caller. | It fails at 6 of 12 salts, and the new one at none. |
| `two-roots`, now an ordinary test | 474996e3 | Its two seeds alone prove little, because the fix changed the draws. | [two-roots](two-roots.md) has the random cuts. Those exclude a distant bridge, which is an expected failure. |
| `quota-5`, now an ordinary test of 8 seeds | 92e01669 | fixed | The original search of 300 seeds finds no failure. |
| `TestJoinedCallerRetrievesAfterAPartitionThatEndsWithoutTheTracker` | 8d6a1163 | unchanged; its other seeds are now the expected failure `late-confirmation` | The original fails at 1 of 24 salts, on the new code and at 79cdb226. |
| `TestBandwidthBoundTabsTakeEachFeedOnceAndFromWatchers`, `TestLoadedRouterDefersSubscriptionsOnlyForAWhile` | 57e0308e, 8f390c81 | stricter: the first has its 60 feeds again, and the second requires the earlier leaves to be live | The form with 78 feeds passes too, at 4 salts. |
| The test network | a53ea0f8 | A link no longer opens across a one-way cut, which a real handshake cannot do. | |
| The trackers' tests | 290b6b53 | stricter: ids are odd, as real ones are, and the count of trackers is also even | |
| `TestBillAllowsForTheSmallerGroupsOfPopularFeeds` | 0741cb8b | as strict: 1d547892 moved the threshold on purpose, and the test has both sides of it | |
| The tests of the reference clock and of the README | 17ef8a5e, ffbb60b9 | stricter: also Firefox, and the README of 0.3.0 | |
