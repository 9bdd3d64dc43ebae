# A healthy batched feed had no request for 5 to 10 minutes after a reorg near a split (partly open)

**Found by** the history tester (a model), under load: feeds with reorgs, a declared period and no publish times had no request for the last 270 and 330 s of a run. In the core's test network, 19 of 80 runs with four random splits and frequent reorgs had such a stall.

**First cause.** Without publish times the phase advances by version numbers. A reorg that uses a slot for the same number therefore left the plan's overdue time in the past, and the new content looked paused when it was found.
A side of a split charges a paused version with all the requests that any side can have made, so it counted as 8 after one request.

**Fix.** Such an amendment is overdue no sooner than a period and the jitter after it was found. The next request is still at the old phase.

**Second cause.** An overdue version with at most two requests left is charged for the other sides too. That count included the requests which had returned a lower version, as they do after a deeper reorg.

**Fix.** Only the known version's requests decide that.

**Tests.** `TestAReorgInASplitDoesNotStopABatchedFeed`, `TestRequestsForALowerVersionDoNotChargeTheKnownOneForASplit`.

**Cost.** If the request after an amendment is too early, the next one can wait for up to a period, where it was retried at once.

**Open.** Two of the runs that we traced afterwards still stall, under 1 in 100. In both, the two sides had made six requests for one version within seconds, and then merged their tables.

- The version was a lower one. It counts as a stuck replica's, together with the requests assumed from when it was current, which makes 8. The table keeps no earlier hashes that could tell the two apart.
- The version was overdue by a wrong phase. The charge for the other side was added to a count that already had its requests, so the next one waited for 5 minutes.

Expected to fail: `TestSevenRequestsForALowerVersionLeaveOneToFindTheNext`, `TestMergedRequestsOfAnotherSideAreNotChargedAgain`.

**Not reproduced.** In another record a blind signed feed had no request for 360 s after a split of 10 s. 400 runs in the core's test network, half of them with that record's splits, had no stall of an unsigned blind feed. They ran after the fixes for [paused batches](K19-last-request-of-a-paused-batched-feed.md).
