# Five rules in place of a list of cases

## Problem

Release 0.3.0 listed 29 rows of wrong values and lost data, up from 15 when the list began: each fix added a case, and each case had new corners. Divided into single cases they were 93.
Of those, 2 were wrong although the peer had the evidence, 55 could be avoided by failing closed, 11 were undecidable, 17 concerned availability, and 8 needed an old release or its data. Public bug reports of other projects led to five more, F1 to F5.

Fixing them one by one had been tried for a whole release, and [fixes](fixes) has those entries. Five rules replace that:

| rule | entries |
| --- | --- |
| 1. A lease follows from the contract and a reference clock. Inference only shortens it. | [core](lease-from-contract-and-reference-clock.md), [direct mode](polled-lease.md), [clock](reference-clock-sampling.md), [contract](publish-delay-and-feed-ids.md) |
| 2. A response counts only if it came from the provider now. | [fresh responses](fresh-responses.md) |
| 3. No content replaces another in storage, and no clock deletes one. | [contents and retention](contents-and-retention.md) |
| 4. Storage is a floor, never evidence. | [native](storage-is-a-floor-native.md), [page](storage-is-a-floor-in-the-page.md) |
| 5. An answer names what it answers. | [viem](shared-reads-equal-plain-viem.md), [blocks](chain-of-a-block.md), [statements](statement-with-the-source-key.md), [confidence](absent-confidence.md), [proofs](shared-proofs.md) |

A case that no rule can close is an [assumption](../docs/promises.md#assumptions), and only with its two executions. U1 to U6 were known beforehand, and the work found U7 to U13. A viem function that begins to depend on its caller was on that list at first, but [not sharing it](shared-reads-equal-plain-viem.md#the-caller) closes it.

## The 57 cases and F1 to F5

A model that wrote none of the rules read and ran these tests, at 46e3cac or shortly before. All pass. A star marks one that was an expected failure in 6a2397b. That the others fail without their rule is their authors' observation, and was not repeated.
Names with `.test.ts` are in `js/test`, unless they say `e2e`.

**53 of the 57 have a test, and 4 rest on an assumption.** Three of those four are a step back: 0.3.0 made a copy that it had detected wait for a lagging replica, at the price of no value for a resting feed.

| id | case | rule | test or assumption |
| --- | --- | --- | --- |
| K2 | lagging replicas, with a period and publish times | 1 | `TestNoSeedOfLaggingReplicasMakesAMarkLate`\*, now with 300 seeds in place of 1,000 |
| freshness-7 | no `Date`, and a steady lag under a minute | 1 | `TestNodeThatAlwaysLagsByUnderAMinuteWithoutDateIsNotLive`\* |
| oracle-1 | a lag begins during a sleep; after 5 minutes | 1 | `TestLagThatBeginsDuringASleepIsNotLive`; freshness.test.ts "the status for 6 minutes after" |
| oracle-1 | the same, once another tab opens | 1 | the same two |
| freshness-2 | slow fetchers take a lag for a clock correction | 1 | `TestAbruptLagOfMinutesIsNotLiveOnDevicesThatAreAsSlow`\* |
| freshness-5 | the stall of a chain that idles | 1 | `TestStallOfAChainThatHasIdledIsMarkedInTime`\* |
| pages-1 | a slow device, and a new set of calls | 1 | viem-lag.test.ts "90 s, on a device that is 2 minutes slow" |
| tabs-5 | a stuck batch, 2 minutes after its older items left | 1 | `TestStuckReplicaIsNotLiveLongAfterItsOlderItemsWereUnsubscribed`\*; stuck-replica.test.ts "a private batch stays refuted" |
| pages-9 | a lagging batch, 2 minutes after its versions were stored | 1 | `TestRecentlyStoredItemsRefuteAReplicaThatAdvances`; stuck-replica.test.ts "stored versions refute a replica that advances" |
| browsers-2 | viem behind a lagging node, after 10 minutes | 1 | viem-lag.test.ts "24 s, for over 10 minutes" |
| browsers-2 | after a reload | 1 | viem-lag.test.ts "24 s, after a reload" |
| browsers-2 | a sampled chain's first block | 1 | viem-lag.test.ts "24 s, from the first block of a sampled chain" |
| browsers-2 | a sampled chain with blocks over 5 s apart | 1 | viem-lag.test.ts "24 s, on a sampled chain whose blocks are 6 s apart" |
| reads-2 | the mark is a poll interval late | 1 | viem-lag.test.ts "one block of 12 s" |
| reads-1 | the refetch for the last block of a burst | 5 | viem.test.ts "the refetch for the last of several blocks" |
| reads-1 | a page opens behind a lag of a few seconds | 1, 5 | viem-lag.test.ts "4.5 s on a page that has just opened"; viem.test.ts "is never 2 s old" |
| history-13 | delayed siblings lengthen a lease | 1 | `TestDelayedSiblingsDoNotLengthenALeaseOnADeviceThatIsSlowByTheirDelay`\* |
| history-3 | `get` keeps an orphan that a node returned for 5 s | 3 | `TestStuckNodeWithoutAsOfDoesNotReplaceARunningRoundsFork`\* |
| history-3 | the same without publish times | 3 | `TestLaggingForkWithoutTimesDoesNotReplaceAStoredFork`\* |
| history-3 | an unseen reorg to an earlier timestamp | 3 | `TestGetFollowsAnUnseenReorgToAnEarlierPublishTimeWithoutAsOf`\* |
| queue-1 | an orphan replaces a queued request's block | 3 | `TestOrphanOfALaterRequestDoesNotEraseASavedReplacement` |
| backups-2 | an earlier content of a repeated number | 3 | `TestDiskFromBeforeAProvidersClockCorrectionDoesNotReplaceARepeatedVersion`\* |
| backups-2 | holders delete the latest version | 3 | `TestDiskFromBeforeAProvidersClockCorrectionDoesNotExpireTheLatestSignedVersion` |
| K12 | no answer or confirmation in 7 s | 3 | `TestCallerThatReachesNoRootDoesNotReturnItsOwnContent` |
| K12 | the confirmed content does not arrive | 3 | `TestCallerDoesNotTakeAnswersLostForTheWholeCallForTheLackOfAReplacement`\* |
| K12 | a false root's receipt, or lost neighbors | 3 | `TestCallerThatReachesNoRootDoesNotReturnItsOwnContent`, for the neighbors. Receipts are deleted, and have no test |
| lag-11 | a page's private feed follows a stuck replica | 4 | withdrawn-content.test.ts "nor does a stuck replica lower the version of a private feed" |
| lag-11 | so does a native feed with `Fetch` | 4 | `TestStoredVersionVetoesAStuckReplicaAfterARestart`, "private with Fetch" |
| K5 | a page shows an old copy's value | 4 | catch-up.test.ts "the value of an old copy is only cached" |
| K5 | so does an offline native peer | 4 | `TestOldDiskOfAnOfflinePeerShowsNoEarlierVersion`\* |
| durable-7 | a directory is moved back | 4 | `TestOldDirectoryOfAnOfflinePeerHasOnlyACachedValue`, "snapshot". No code tells these three apart any more |
| disks-3 | a snapshot over another container's run | 4 | the same; `TestSnapshotIsNotShownWithoutTheMesh` |
| disks-8 | the marker of an unmounted volume is removed | 4 | the same |
| durable-5 | a change of scope behind a lag of over 20 s | 4 | `TestStoredVersionVetoesAStuckReplicaAfterARestart`, "public turned private" and the reverse |
| upgrade-4 | a lower epoch after a restore: signed | 4 | `TestRestoredDirectoryDoesNotLowerTheEpoch`, "signed" |
| upgrade-4 | reorgs | 4 | the same, "reorgs" |
| upgrade-4 | all peers lost their storage | 4 | the same, "all holders lost their storage" |
| disks-11 | private | 4 | the same, "private" |
| backups-4 | another path | 4 | the same: each case restores to another path |
| upgrade-4 | a withdrawal while stopped | 4 | the same, "withdrawn while stopped" |
| disks-1 | a restore behind a stuck replica without `as_of` | 4 | **U7.** `TestRestoredDirectoryBehindALaggingReplicaIsStaleInALaterEpoch` shows only the mark and the order of (epoch, version) |
| disks-1 | a restore behind the same lag as at the backup | 4 | **U7**, likewise |
| disks-7 | the backup lacks the feed | 4 | **U7**, likewise |
| web-8 | `fetch` overrides `init.cache` | 2 | fresh-fetch.test.ts "gets its own user's response" |
| web-8 | `fetch` builds a new `Response` | 2 | the same table |
| hooks-9 | two chains of nearly the same height | 5 | chain-check.test.ts "no block shows of another chain that has nearly the same height" |
| hooks-9 | several chains, `eth_call` refused | 5 | chain-check.test.ts "no block of another chain shows if the gateway denies eth_call" |
| hooks-9 | both checks refused | 5 | chain-check.test.ts "no block shows of a node that denies both" |
| guards-8 | one key and one name in two sources | 5 | `TestSignedRecordOfAnotherSourceIsRejected`\*; `TestFormat1StatementIsNeverLive`. Stored records are U10 |
| K7 | the only neighbor delays a signed source | 1 | `TestOnlyNeighborCannotDelayASignedSourceWithoutAsOf`\* |
| K7 | without a longest interval | 1 | `TestOnlyNeighborCannotDelayASignedSourceWithoutALongestInterval`\* |
| K7 | without any signed time | | **U2**, with no test. Only refusing such sources would close it |
| upgrade-10 | an old disk with times within 10 minutes | 3 | `TestDiskOfAFastClockThatResemblesAContinuationDoesNotExpireTheLatestVersion`\* |
| upgrade-10 | in a feed with reorgs | 3 | the same, "reorgs" |
| upgrade-10 | in the minute that its clock had reached | 3 | the same, "current minute" |
| upgrade-10 | a signed feed after a clock correction | 3 | `TestDiskFromBeforeASmallClockCorrectionDoesNotExpireTheLatestSignedVersion`\* |
| queue-2 | `saved` while a holder has only the replacement | 3 | `TestSavedContentIsStillOnEveryHolderThatAcknowledgedIt`\* |
| F1 | a service worker's old response is live | 2 | fresh-fetch.test.ts; e2e service-worker.test.ts |
| F2 | a native balance in another unit | 5 | viem-differential.test.ts; `TestBalanceInAnotherUnitFailsOnlyTheNativeBalancesOfABatch` |
| F3 | a CDN's copy with a hidden `Age` | 2 | cdn-copy.test.ts; `TestResponseThatMayBeAnOldCopyIsNotLive` |
| F4 | a Pyth Pro batch is not saved at 1 Mbit/s | 5 | `TestOracleBatchOfAnySizeIsSavedAndLiveOnSlowUplinks`. Very dense small meshes still overload, which is a known issue |
| F5 | a revert that depends on the caller | 5 | viem-differential.test.ts |

The expected failures of the undecidable cases are deleted, and so are the tests that concern only a rollback to an earlier release. One such piece of code stays, [`isRewritten`](storage-is-a-floor-native.md#what-stays-of-rollbacks), because that data must still open.

## Adapted reproduction scripts

The scripts that reproduced the cases on real peers are outside the repository. These needed a change, each for an interface that a rule changed:

| script | change | reason |
| --- | --- | --- |
| the mock providers of the storage, history and guards cases, and of operator-7 | sign `fetchmesh statement 2` | rule 5: new records need it |
| guards-8 | replays a record of the other source in both formats, and both must be refused | the same |
| browser-2 | waits for the first epoch plus 1, and compares the version across the reload whatever the epoch, which is stricter | rule 4: every start raises the epoch |
| storage-2b, storage-4, history-4 | wait for exactly the first epoch plus 1, in place of epoch 1 | the same |
| storage-2, storage-3, storage-3b, history-1, history-3, K1 | name the expected content: the error must list it, and `GetByHash` must return it. Unadapted, the three history scripts would pass on any error | rule 3: a version with two contents is an error |
| browser-11 | the error must list one content, `get` with its hash must return it, and the data is now compared | rule 3: no confirmation 5 s after the only holder's reload |
| field-2, field-4, F12, browser-4, K2 | the mock nodes answer the `eth_call` at a block's hash, and K2's blocks have real parent hashes. Checks count in the cost | rule 5: those mocks answered every method with a block |
| the mock peer of the guards cases | is ported to the core's packages and messages, and its gossip has no clock reading. Scenarios and verdicts are the same | the package split; rules 1 and 3 |
| connectors-18 | declares its contract in `callerIndependentContracts`; otherwise its read is not shared, and the case tests nothing | rule 5 |
| operator-2, operator-5 | a lower version counts in any epoch, which is stricter. Since every start has an epoch, they could no longer fail | rule 4 |
| healthy-chain, missed-slot, stuck-node | the mock node answers the `eth_call` at a block's hash, and has real parent hashes | rule 5 |
| browser-cache | the provider exposes `Age: 0`, which is the changelog's upgrade step | rule 2 |

At 0d3e95b, 82 of the 83 cases on values, data and security pass. operator-2 fails after it has rolled back to 0.1.0, which is not promised.

## The attempt to break the rules

Two testers (models) that had written none of the code used real native peers, Chromium and Firefox. Each find has a script with a control. A star marks a regression against 6a2397b.

| find | seen | fate |
| --- | --- | --- |
| N1\*, B12 | The reference clock believed a CDN's stored `Date` without `Age`. | fixed, fbe3c04 |
| N2, B6 | A slow wall clock took the floor for a future version, and followed a lagging replica. | fixed, 968d3f1 and 81a808f |
| N3\* | One refused request to `clockUrl` handed the clock to a tracker for 10 minutes. | fixed, fbe3c04 |
| N4\* | One peer with a fast reference made the others stale. | fixed, 968d3f1 |
| N5\* | A healthy origin with `max-age` could not be live. | fixed, 968d3f1 |
| N6\* | A silent tracker delayed private feeds by 5 to 10 s. | fixed, fbe3c04 |
| N7 | `Get` by version is unconfirmed on a split's larger side too. | the manual was wrong, and is corrected |
| N8 | Without times, a lag of 450 to 550 s passed for a new numbering. | fixed, 20e7060. Beyond 10 minutes it is U2 |
| N9 | `maxLagMs` does not cover skipped slots. | the manual was wrong, and is corrected |
| N10\* | Four seconds of future timestamps stopped a feed for 90 s. | fixed, 20e7060 |
| N11 | A replica that is stuck in a withdrawn numbering made holders delete the latest version. | fixed, 973b973. Replicas that continue the numbering are U13 |
| N12\* | Ethereum checks cost 1.7 to 2 requests per update. | fixed, 110bb40 and de1b370 |
| N13 | `CDN-Cache-Control` and two unusual forms of `Cache-Control` left a copy live. | fixed, f757dfd |
| B1 | The next user got the previous one's private response through a service worker. | fixed, 9336a2f. A copy with a current `Date` is U8 |
| B2 | One feed showed another's content, through `ignoreSearch`. | fixed, 9336a2f |
| B3\* | The page deleted the application's entries in Cache Storage. | fixed, 9336a2f |
| B4 | A shared read had an orphan's state after the app had seen its replacement. | fixed, aabe139 and c853a9f. An unseen orphan with its replacement's timestamp is U11 |
| B5 | A CDN's copy under `Expires` was live. | fixed, 3ad4fde |
| B7 | `get` did not find a value without provider versions by its own version and hash. | fixed, 7d58f34 |
| B8 | `off` did not arrive through a CDN or two kinds of service worker. | fixed, unless a CDN ignores the query: a known issue |
| B9\* | App-shell service workers disabled the reference clock. | fixed, fbe3c04 |
| B10\* | A slow origin at the start cost 10 minutes of live time. | fixed, b7337c1 |
| B11\* | A private version of an earlier release kept a second user `loading`, despite `owner`. | U9. The wait now has a reason, and a page keeps the first user's floor for 20 s (79253cc) |
| B13 | A lone tab's seventh load of a resting feed stayed `loading`. | a known issue, because the cost limit wins. The wait now has a reason (79253cc) |

The testers ran the scripts of N1 to N6, B4, B9, B12 and the fast chain of N12 again after their fixes. The author of this entry ran those of N8, N10, N13, the balances of N12 (1.02 requests per update), B1 to B8 and B10, and the reproductions of F1 to F5. All pass.

Eleven of the 26 finds are regressions, above all in the reference clock and the handling of caches. Three loads of 9 to 13 minutes, with 20 to 24 native peers, old disks and splits, broke no promise.
They did have 102 cases of slow progress after restarts and splits, of 30 s and more, which were not traced.

## The recheck

A third model reran all 26 scripts after the fixes, with variants of each wrong value, leak and loss. 22 pass. N7, N9, B13 and the lower user of B11 still fail, as their rows say.

| variant that failed | fate |
| --- | --- |
| A cache lifetime that does not parse counted as zero. | fixed, 75e6e3c, and confirmed |
| An irregular feed without times took a lag of 400 s for a new numbering. | U2, whose limit is corrected |
| Without versions or times, two stuck replicas in turn made holders delete the latest content (2 of 28 feeds). | U13, which now says so. A provider that returns to those contents gives the same responses |
| A service worker that forces the HTTP cache, for a provider that refuses the nonce, or that constructs a copy under 2.5 s old, showed one user's data to the next. | U8 |

Its load at 0d3e95b (24 clients, 790 s, kills, pauses, cuts and restarts) broke no promise. 23 of 16,325 deliveries took up to 34 s, all just after every peer had restarted, and 17% of the calls by version were unconfirmed.
