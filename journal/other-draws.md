# Seeded tests under other draws

The seeded tests pass on their own draws. 286 tests of order, freshness, durability and confirmation ran with `FETCHMESH_TEST_SALT` from 1 up, each for about the same CPU time, on 8d6a1163, 464fc81c and c4db2b1f.
55 of 14,120 runs failed. None lost saved data. All figures are simulated.

| package | tests | runs | salts per test: least, median, most |
| --- | --- | --- | --- |
| `display` | 133 | 6,504 | 1, 40, 200 |
| `replication` | 112 | 5,684 | 2, 40, 200 |
| `core` | 31 | 1,586 | 2, 40, 173 |
| `fetch` (forks, restarted numberings) | 10 | 346 | 1, 22, 82 |

The slowest tests got few salts: 1 for each of two tests of lagging replicas, 4 for the rolling restart with splits, 12 for random restarts and reorgs, and 19 for the order under random faults.
`lease` and `store` ignore the salt. With their generators edited, the property tests of `lease` ran on 20 other streams, and those of `store` on 6, which all passed.

## Wrong answers

| test | failed | what it was |
| --- | --- | --- |
| `ConfirmationVisitsARouter…` | 1 of 42 (salt 42) | A confirmation missed an unsaved content on a router that only the closer replica had a link to. **Fixed** in c4db2b1f. Unconfirmed calls in `short-visits` at 300 tabs went from 25, 36 and 32% to 27, 34 and 34%. |
| `GetConfirmsNoReplacedContentUnderRandomCuts` | 1 of 133 (19) | A minority had claimed the share. **Open** as `claimed-share`; [two-roots](two-roots.md) has the failed attempt. |
| `RootsOfTwoGroupsWithOneBridge…` | 2 of 61 (44, 52) | A replaced content was confirmed across a distant bridge between halves of 60 tabs, about 40 s after the cut. **Open**, and counted under `distant-bridge`. Why the routers did not withhold was not traced. |
| `LeasesBehindSlowLaggingReplicas` | 1 of 1 | One mark in 600 runs was 0.97 s late, after two lagging answers in a row. That is outside U2. |
| `EarlyPublicationIsUnsafeOnlyOnce` | 11 of 20 | One world in 400 had two or three late marks: requests skipped the early version (7), or the jitter hid it (4). That is outside U5, whose text promised only one and is corrected. |

## The two failures of order

- `LateResponseNeverReplacesLaterContent` (5 of 92) is a delay. The fetcher that was cut off is a holder again, and copies the later content up to 12 s after the test's limit. At least three others have it.
- `ContentKeepsTheProvidersOrderUnderRandomFaults` (0 of 19, and one draw of a patch) gave two contents inverted revisions. Their requests overlapped, 41 ms apart on two sides of a split whose feed clocks differed by 47 ms.
  No display went back, also when the split was ended right then, because a watcher skips a record whose request overlapped.

## Delays, cost and availability

| test | failed | what it was |
| --- | --- | --- |
| `NextResponseUndoesALaggingFork…` | 2 of 40 | A new round on a slow clock took up to 6 s more, marked stale. |
| `SavedVersionSurvivesOnOneHolder…` | 2 of 40 | A holder crashed with the only watcher, and was replaced in 4 to 5 s. |
| `FormerHolderConfirmsNoContent…` | 1 of 41 | A paused feed made no request for a minute, marked stale. |
| `UnsubscribedOlderItemsRefuteTheirGroup` | 3 of 5 | not live again within 10 s |
| `ShortlistOfWithholdingMembers…` | 3 of 40 | the root three versions behind |
| `VersionsOfAnOutdatedRoot…` | 2 of 26 | 21 and 23 of 30 versions saved |
| `GetPassesARouter…` | 1 of 40 | late and unconfirmed |
| `UpdatedTabsVolunteer…`, `FeedWithoutTimesStaysLive…` | 1 of 4, 1 of 21 | too little live time |
| `NewHoldersGetSeveral…`, `FeedThatIsNeverLive…` | 3 of 40, 1 of 40 | too many packets or requests |

## Faults of the tests

| test | failed | what it was |
| --- | --- | --- |
| `StoredFormat1Record…` | 13 of 48 | It stopped its own caller. Fixed. |
| `UnconfirmedCallEndsInTime…` | 5 of 81 | The check of saved events panics on a holder without a disk. |
| `LostHolderIsReplaced…` | 3 of 40 | The expected failure passes. |
| `CopyDoesNotShowAWithdrawnValue…` | 2 of 123 | Each sample precedes the next publication by 160 ms, so the test never sees the provider's version. |
| `VersionsAreReportedSavedOnceAThirdDeviceJoins`, `GetFindsAFormerHolderThatOnly…` | 1 of 198, 1 of 5 | The setup drew no suitable ids. |

## A late get in `TestRandomDays`

In seed 2 a leaf lost its last router 3 s into a call, and had a new link at 6.4 s. Its attempts then began again with those that had failed, and it got the version after 11.1 s. Reverting 7546e22b changed nothing.
Each rule ran on the first 65 s, once from the start, which changes earlier draws, and once only from that restart on, which does not.

| rule | that call, with the same draws | late calls from the start |
| --- | --- | --- |
| a late restart retries twice as often | nothing after 12.2 s | 0 |
| a congested router leaves the flood to the next hop | not run | 2 |
| the restart continues with the flood attempt | 8.2 s | 2 |
| **the restart sends the direct and the flood attempt together** | 8.4 s | 0 |

The last rule is kept for its first column. The second column is chance: the scenario had a late call in 1 of 12 other seeds before, and the kept rule was not measured on those.
The late calls all sought one reloaded holder behind congested routers, which is not solved.
