# resume-1: after a provider's hang, one reload stopped a healthy feed for 10 minutes

**Found by** the resume tester (a model), as a regression of the fix for [K15](K15-lost-requests.md).

**Symptom.** The provider withheld its responses for 100 s and recovered. The fetcher of the request after its first answer left during that request, and no further request followed.

**Cause.** One lost request started the limit for fetchers that crash in a row, and that limit included every earlier unanswered request. The six that had timed out in the hang were still listed, and with the answer they made 8.
Early polls, or the answers of two sides of a split, could fill the list in the same way.

**Fix** (`schedule/lost_requests.go`). The limit starts after six lost requests in a row, and counts only those and the version's answers. Other unanswered requests count as they did before K15: for 10 minutes once an answer shows that the version has outlasted its contract.

**Second cause.** With that alone, the script that restarts the peers still stalled 1 of 30 feeds. The count in an update included the hang's requests. Watchers stored it as that many answers,
and reported them after a restart to a ledger that still listed the same requests as unanswered. The count now omits slow requests and those that expire with the version (`CountLastingRequests`), and an estimated answer stands for an earlier unanswered request (`AddRestoredAnswers`).

**Tests.** `TestFeedContinuesAfterAHangAndLostRequests`, `TestFeedContinuesWhenItsWatchersRestartAfterAHang`.

**Cost.** A version that has had over two answers before it is overdue, then stops, and whose fetchers then crash in a row, gets those answers plus six requests. `TestLostRequestsAfterManyAnswersKeepTheVersionLimit` is expected to fail.
The slow requests of a hang are also not counted if every ledger that lists them is lost.

**Third cause.** A logging build showed the hang's requests 0.4 to 0.6 s after the answer that had moved them, probably through a merge, where they passed for six lost ones. A request within 1 s of finding the version is no longer lost (`TestRequestsOfAHangFromAnotherLedgerAreNotLost`). The script was not rerun after this change.

Before that change, 1 of 30, 0 of 90 and 8 of 200 feeds with a period and no times still stalled. Most of the logged ledgers had an answer dated after its contract's end, mostly by a merge of restored ledgers.

## Three further causes

The tester's script no longer exists. The ledger fixer (a model) ran random schedules on the core's test network: 3 to 6 peers, a feed without times, a hang of 60 to 120 s, then rolling or common restarts.

| cause | fix |
| --- | --- |
| Without publish times, the hang's requests also counted toward the second version after it. One early poll then left that version one request or none, and the plan spread it over 10 minutes. | They count only toward the version that ends the hang (`getEarliestCountedTime`). |
| The count that a batched feed's watchers store still included them. | It omits them (`Item.CountLastingRequests`). |
| The members of a group restored their ledgers from different times and merged them. The later answer passed for a late one, so the hang's requests counted for 10 minutes. | A later answer removes them (`RemoveEarlierHang`). Sampled feeds have the same rule. |

| feed | runs | ended with over 30 s without a request, before | after |
| --- | --- | --- | --- |
| declared period | 400 | 6 | 0 |
| batched, declared period | 200 | 31, with the first fix | 0 |
| batched, blind | 200 | 23, with the first fix | 0 |

No version had over 8 requests. Real peers were not run again.

**Tests.** `TestRequestsOfAHangCountOnlyTowardTheVersionThatEndedIt`, `TestLaterAnswerOfAGroupRemovesTheRequestsOfAHang`, `TestFeedWithoutTimesContinuesWhenAllPeersRestartAfterAHang`.

**Cost.** If a provider answers three or more of the hang's requests only after it has answered a later one and published again, they are not counted toward that version. That already held for feeds with publish times.

## What remains

If the version that ends the hang is itself returned after its contract's end, the feed stops for 10 minutes. No random schedule reached that state: it needs a provider that is late, or an answer that is misdated.
It cannot be allowed a request. A provider that has queued six requests answers them all with that version, so with the two answers it may have had 8, and if the feed has stopped, the next is the ninth.
`TestOneLateAnswerAfterAHangDoesNotStopAFeed` stays expected to fail.
