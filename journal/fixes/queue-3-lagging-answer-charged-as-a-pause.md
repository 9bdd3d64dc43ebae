# queue-3: a healthy batched feed stopped for 10 minutes after one lagging answer

**Found by** the record tester (a model): 4 of 25 feeds, when half of the answers lagged by 9 s for 31 s and two of seven peers were stopped for 18 s of that time. The feeds were marked stale.

**Cause.** With a share under 1, a version that is overdue at its first answer is taken for a paused one. It is charged this side's limit and the other side's, which makes 8. A lagging replica returns such versions of a healthy feed.

**Fix** (`batch/lagging_answer.go`). Neither charge applies while the version's latest `as_of` is within its contract, it is at most 30 s overdue, it has had under six requests, and the share is over a half. An answer that shows the pause then adds both.
On the core's test network, 35 of 60 seeds had a stopped feed before, and none after. The tester's script passed in one run: every feed had a request within 11 s of the lag's end.

**Tests.** `TestBatchContinuesAfterLaggingAnswersWithAPartialShare`. `TestBatchThatStopsBehindLaggingReplicasInASplitKeepsTheVersionLimit` bounds the cost.

**Failed attempt.** Without the condition on the share, 1 of 1,000 feeds that stop around a split had 9 requests. With it none of 1,050 had, as none of 1,000 before the fix.

**What remains.** The feed can still stop without `as_of` or publish times, with a lag of over 30 s, or with half of the share or less. Without those times, the answer is that of a paused feed, whose count this side may lack.
`TestBatchContinuesAfterAnyLaggingAnswersWithAPartialShare` has the three cases, and is expected to fail. Without the paused peers, each passes 15 seeds.

**Second attempt.** With 90 s in place of 30, the first seed that a lag of 40 s stops is 14 in place of 0. None of 600 feeds that stop around a split had over 8 requests with either value.
It was undone, because it does not close the case, and 600 feeds cannot exclude an excess as rare as the one above. The other two cases need the charge to keep the limit of 8.
