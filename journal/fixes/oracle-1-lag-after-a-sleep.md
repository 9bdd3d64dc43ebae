# oracle-1: a lag that began during a sleep showed live

**Found by** the oracles tester (a model), in Chromium, in both modes, with `Date` hidden by CORS.

**Symptom.** After a sleep of 2 or 25 s, prices that were 21 s old were live for as long as they were observed. Without the sleep, or with a neighbor that was awake, they were stale.

**Cause.** A sleep discarded the bound on the provider's clock, which the tab then learned again from the lagging node.

**Fix.** The calendar carries a lower bound over the sleep: the provider is no further behind it than it was. If the provider was ahead, the bound is the calendar itself, because the step may have corrected a slow device.
It ends with a response that reaches it or has a `Date`, and a neighbor's report replaces it.

**Tests.** `TestLagThatBeginsDuringASleepIsNotLive`, and `oracle-1` in `js/test/freshness.test.ts`.

**Cost.** If a device's clock is wrongly set forward by under a minute, a feed without `Date` whose clock no neighbor reports is stale for 5 minutes.

**Why a limit remains.** That step and a sleep during which a lag of the same size begins give the same clocks and responses. The first must become live, so after 5 minutes the second does too, as a node that has always been behind (freshness-7). A test in `js/test/freshness.test.ts` is expected to fail.
A feed without `as_of` has no such bound to carry over.
