# K19: a batched feed did not resume for 10 minutes after a pause

**Found in** the project's earlier records, and reproduced by the history tester (a model).

**Symptom.** After a pause of 100 s, batched feeds with the timing `none` had not resumed 240 s later.

**Cause.** One request found the version, five polled early and the seventh showed it overdue. The backoff spent the eighth about a minute later, and none was left for 9 minutes.

**Fix.** A paused version's last request waits until 5 minutes before its limit is renewed. The end of another feed's pause still advances it.

**Tests.** `TestBatchedFeedsResumeAfterAPause` and `TestBlindBatchResumesWithinFiveMinutesAfterAPauseOfItsProvider`.

**Short pauses.** That alone made a feed's first pause take 5 minutes however short it was, where it had taken 1. A version now has four early polls in place of five, and the request that this leaves is made 50 s after it is overdue. `TestBlindBatchResumesWithinAMinuteAfterAShortPause`.

**Cost,** simulated, for 20 feeds with intervals of 2 to 12 s, two seeds each:

| early polls | least time between requests | mean delay | requests per update | longest delay after a pause of 8 to 35 s |
| --- | --- | --- | --- | --- |
| 5 | 1.7 s | 1.16 s | 0.21 | 288 s |
| 4 | 1.7 s | 1.29 s | 0.31 | 49 s |
| 4 (chosen) | 2 s | 1.39 s | 0.17 | 51 s |

With 1.7 s the feeds fell into two phases, each with its own requests. The model's p99 delay rose to 2.47 s for a target of 2.1 s: `TestBlindFeedsMeetTheirDelayTarget` is expected to fail.

**Failed attempt.** Ending the early polls while the whole group is silent, and waking all its feeds at the first new version, was meant to remove that cost. Feeds still stalled after 5 of 6 pauses of 5 to 100 s, probably because they do not resume together and a wake that comes too early spends the last request.

## A restart of all peers

**Cause.** A restored count had only the time of its last request, so all 8 expired 10 minutes after that one. A feed without a longest interval also polled as if it had no count.

**Fix.** The count carries the largest spacing with which no request expires too soon, and reserves the last two requests like any other.

**Test.** `TestPausedFeedIsRequestedEveryFiveMinutesAcrossARestartOfAllPeers`: the longest gap fell from 604 to 300 s (simulated).

## A split

**Cause.** The other sides' possible requests were added only after the next answer, so the seventh request made the count 8.

**Fix** (`batch/pause.go`). A paused version's next request allows for them beforehand, and waits if it would be the last. With a split that began 20 s into a pause, 88 of 160 feeds had a gap of over 5 minutes, and none has now (simulated, 8 seeds).
That exposed a duplicate of the last request: the root dropped members that were still waiting for their turn, and they missed its announcement. It now allows for their longer steps.

**Test.** `TestBlindBatchResumesWithinFiveMinutesAfterASplitInItsPause`.

**Failed attempts.** Allowing for those requests after any late answer stopped healthy feeds behind lagging replicas for 5 minutes. Releasing the last request once a ledger lists two sides whose shares add up to 1 helped few feeds, because the sides' shares change during the merge, and could overspend after a split in three.

**Open.** If the pause starts during the split, the sides can use 7 or 8 requests before either can tell it from a lagging replica. With 7, an unbatched feed makes the last one when the split ends, which finds a short pause (`TestFeedThatUsedUpItsSideOfASplitResumesWithItsShare`) and leaves none for a long one.
`TestBlindBatchResumesWithinFiveMinutesAfterAPauseInASplit` and `TestPausedFeedIsRequestedEveryFiveMinutesAfterASplit` are expected to fail.
