# sweep-1, sweep-2: late marks behind a replica that lags in 2% of its answers

**Found by** a sweep of random simulations.

**How it showed.** A version was live up to 10 s after its successor. The responses had publish times, but no `as_of` and no period.

**Cause.** Those are no usable times, so both cases are the lag that U2 excludes: the same bytes come from a current provider whose data rests.
A long poll relied on one answer that was not held (sweep-1). A polled feed relied on two answers, and two in a row lagged (sweep-2).

**Fix.** The publish time plus the shortest interval is safe behind any replica. A shared feed gets no more than that from a long poll that was not held, unless that repeats the last answer, or from any answer for 10 minutes after its endpoint has lagged.

| simulated, 100 seeds | late marks before | after |
| --- | --- | --- |
| sweep-1, warmup and 30 s | 24 seeds | 0 |
| sweep-2 | 7 seeds | 2, both in the first 18 s |

**What remains.** Before any answer has shown lag, two answers still count. The publish time alone would leave every resting feed of a sound provider stale until its endpoint is verified. A tab's own polls are unchanged.

**Failed attempt.** Distrusting only a long poll's first answer left 4 seeds, in which a later request was answered at once.

**Test.** `TestLongPollThatIsNotHeldCountsOnlyByItsPublishTime`, `TestOnlyThePublishTimeCountsOnceAReplicaHasLagged`.

**Cost.** An old first value of such a long poll waits for a heartbeat, which raised the stale time of three tabs with short visits from 4.3% to 5.0% (5 seeds). Behind a lagging replica, a resting feed without timing is stale until its next version. In sweep-2 the stale time fell from 53% to 45%, because the publish time is often the better bound.
