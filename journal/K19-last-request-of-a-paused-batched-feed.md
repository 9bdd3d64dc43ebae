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

**Open.** A pause that overlaps a split still takes 10 minutes, because the requests that the other side may have made count too. `TestBlindBatchResumesWithinFiveMinutesAfterAPauseInASplit` is expected to fail. The request that four early polls leave does not change that. Releasing the charge needs proof that all sides have returned: see [K14](K14-stopped-feed-in-a-split.md).
