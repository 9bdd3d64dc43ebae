# bill-5: a hang of 100 s stopped a feed without `maxIntervalMs` for 10 minutes

**Found by** the bill tester (a model).

**Cause.** Without a longest interval only an answer shows that a version was replaced, so each unanswered request counts toward its 8 for 10 minutes. The waits of a stalled provider, at most 32 s, used them up in 70 s.

**Fix** (`getSpreadStallEnd`). After three slow requests, or two if only two more are left, the rest is spread over the 10 minutes as for a stopped feed: about 25, 95 and 260 s after the first. Long polls were spread by the fix of bill-1.

**Tests.** `TestFeedWithoutIntervalsResumesAfterItsProviderHangs`, batched and not: after a hang of 100 s the feed resumes in 165 s, where it took 505 s. `TestLongPollWithoutIntervalsResumesAfterItsProviderHangs`: 85 s after 140 s.

**Cost.** After a hang of 25 to 70 s the feed resumes up to 70 s late, where it had been up to 32 s.

**The eighth request** was kept for a duplicate and never made. It is now spread with the others, which come about 20, 60, 150 and 315 s after the first. The original script passes: 48 to 57 s after a hang of 100 s.

**Open.** The feed can resume twice the length of the hang late, and a long poll up to 6 minutes. Until it has an answer, a peer cannot tell a hanging provider that publishes from one whose feed has stopped.
For the latter 8 requests in 10 minutes are the limit, so some gap is at least 75 s. `TestLongPollWithoutIntervalsResumesPromptlyAfterALongHang` is expected to fail. Declaring `maxIntervalMs` avoids it.
