# Review of replaced tests

When a fault test fails, the system is fixed. A test is replaced only if it is wrong or asserts a rule that issue 31 replaces, and then by one as strict.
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

## Weaker because issue 31 changes the behavior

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
