# K19: a batched feed did not resume for 10 minutes after a pause

**Found in** the project's earlier records, and reproduced by the history tester (a model).

**Symptom.** After a pause of 100 s, batched feeds with the timing `none` had not resumed 240 s later.

**Cause.** One request found the version, five polled early and the seventh showed it overdue. The backoff spent the eighth about a minute later, and none was left for 9 minutes.

**Fix.** A paused version's last request waits until 5 minutes before its limit is renewed. The end of another feed's pause still advances it.

**Tests.** `TestBatchedFeedsResumeAfterAPause` and `TestBlindBatchResumesWithinFiveMinutesAfterAPauseOfItsProvider`.

**Cost.** A pause of under a minute used to end about a minute after it began, and now takes 5. That applies to a feed's first pause, after which it is no longer polled early.

**Failed attempt.** Ending the early polls while the whole group is silent, and waking all its feeds at the first new version, was meant to remove that cost. Feeds still stalled after 5 of 6 pauses of 5 to 100 s, probably because they do not resume together and a wake that comes too early spends the last request. Four early polls in place of five would leave a request for a short pause, and delay every update. That was not measured.

**Open.** A pause that overlaps a split still takes 10 minutes, because the requests that the other side may have made count too. `TestBlindBatchResumesWithinFiveMinutesAfterAPauseInASplit` is expected to fail. No fix was attempted.
