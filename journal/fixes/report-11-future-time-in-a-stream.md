# report-11: one future time left a `direct` stream stale

**Found by** the tester of public reports (a model).

**How it showed.** After one time that was 15 s ahead, every later version was stale.

**Cause.** `Evidence` carried the time of a version's existence forward by the publish intervals, so all later versions seemed 15 s late.

**Fix.** No bound is carried from one message to the next. `lease.Stream` measures each one's lag by the reference clock, and a time that the clock refutes dates nothing. Polls, which recovered in 24 to 27 s, are unchanged.

**Test.** The fault `futureTime` of the model tests, and `TestFutureTimeOfOneMessageShortensNoLaterLease`.

**Cost.** None.
