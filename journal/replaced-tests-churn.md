# Review of the tests that changed after b5d1b0a1

The reviewer is a model that wrote none of them. It read the whole diff of the test files, the testbed and the scenarios that existed at b5d1b0a1, up to 18a7e860, and ran the earlier form of six changed Go tests against the code of 7688b58e. Four changes were weaker, and their authors have corrected all four.

| test | change | verdict | reason |
| --- | --- | --- | --- |
| `fetch`: `TestLedgerOutlastsAStepOfAllWallClocks` | The next version was due 15 s after the wake. It is now due 3 s after all tabs have the share, which may take 12 s for one tab and 16 s for four. | was **weaker**; now forced by the draw of a founder | At first the wait had a limit of 61 s. One tab has its 15 s again. Four tabs have 19 s, because 15 s was wrong: over 8 salts it was missed in 3 of 16 runs both before and after the changes, by at most 1.4 s. |
| `delivery`: `TestBandwidthBoundTabsTakeEachFeedOnceAndFromWatchers` | The standbys at up to 2 tabs that are not bandwidth-bound are not counted. For a while it also had 75 feeds in place of 60. | was **weaker**; now as strict | The earlier form counts 54 second parents against a limit of 22, but 51 are at one tab that has overestimated its uplink, and so is outside the test's premise. The exclusion is bounded and enough: 60 feeds pass on 8 of 8 salts. That workload is restored. |
| `fetch`: `TestStoppedClocksOfMostPeersMakeNoLeaseOfAnotherLate` | An expected failure became a test, with a second variant. The floor of a third of live samples applies to the mean of the 24 seeds, not to each. | as strict | The lease check is unchanged, and the expected failure had masked the floor. The floor also holds for each seed today. |
| `coretest`, not declared | Every simulated tab samples the reference clock on request, as only native peers do. | forced by the mechanism | `TestStoppedClockOfOnePeerMakesNoLeaseOfAnotherLate` now has that help. It passes all 24 seeds without it too, and one variant of the test above runs without it. |
| `network`: `requireOneBudgetAfterSplit` | For a while, all shares had to be 1 at any of the seconds 50 to 60 after the heal, not at second 60. | was **weaker**; now unchanged | With 11 readings, shares that keep dropping would have passed. The earlier form passes on the new code, and is restored. |
| `replication`: `TestUnconfirmedCallFloodsADamagedMeshOnceAndEndsPromptly` | 16 to 128 `Get` packets became exactly one flood of 16 to 128, and at most 64 routed packets. | as strict | The sum may now reach 192, but the limit of 128 was that of a flood. "Once" is asserted directly, which the sum did not do. The earlier form passes on the new code too. |
| `replication`: `TestGetFindsAFormerHolderThatOnlyTheHopsBeforeACrashedRootKnow` | After its 12 seeds it draws further ones, to 40, until 3 meshes have the needed route. | as strict | No seed or assertion is dropped. Only the precondition had failed, with 2 meshes of 12. |
| `fetch`: `TestFeedResumesWithoutAReservationFromItsRoot`, not declared | The case of a peer that never requests waits until each holder can take its reservation, and no longer fails if a member has one. | forced by the mechanism | Members now ask for reservations more often. The fault still reaches every holder, and the assertions are unchanged. The minute for the recovery starts after that wait. |
| `streaming`: `TestOldVersionsThatAnswerASubscriptionAreNoLag` | The heartbeat comes at 8.25 s, not 8 s. | forced by the freshness promise | Within 1 s of a replayed version a heartbeat cannot show that the replay has ended. Full confirmation is still required. |
| `lease`: the expected failures `again-1` and `again-4` | Both were replaced by `streammodel/replay_test.go`, and `again-1` is back. | `again-4` as strict; `again-1` was **weaker**, now unchanged | The new tests check what is displayed, without packet loss. They allow the first replayed version to be live until its successor arrives, which `again-1` asserts against. It has its test and a known issue again. |
| `lease`: the expected failure `restarted-sample` | Deleted, and replaced by a test with a real proxy and one in a page. | forced by the mechanism | The fix is in what the stores pass to the core, which the earlier test supplied itself. Both new tests assert that the sample is never live. |
| `credential-mask.test.ts`: a mask keeps the headers of a public feed's id | Now: it hides every header, and keeps the id. | as strict | The earlier test asserted the leak `again-7`. The id is now checked in the built module. |
| `private-copies.test.ts`, not declared | Two expected failures became tests, and a third covers the case without `owner`. The copying `fetch` reads `init.signal` only for its first request. | as strict | The assertions are the same, and the cases that remain are known issues. |
| `selecting-headers.test.ts`, `query-private.test.ts`, not declared | `again-8` became a test. The expected failures `again-7` and `unnamed-user` have new titles. | as strict | Their bodies are unchanged. |
| `react.test.ts`, `overlay_test.go`, `transport/network_test.go`, `transport/uplink_test.go`, not declared | A helper moved to its own file, fields were renamed, and a fake got a new method. | forced by the mechanism | No assertion changed. |
| `testbed/breakdown`, `testbed/streammodel`, `scenarios/targets.json`, not declared | Less memory for traces, optional paced replays, and targets for three new scenarios. | as strict | No default, existing target or scenario changed. |

The other changed files only gained tests.
