# final-6 (limit): a blind feed gets 9 requests if a hang starts early in its pause (open)

**Found by** a sweep of outages in the core's test network. An unbatched feed with unknown timing stops, and 10 s later its provider hangs for 40 s. The version gets 9 requests in 81 s, in 8 of 8 seeds.

**Cause.** Three polls return the version before it is overdue, and five requests get no answer. Those stop counting when the contract says that the version is replaced, because no answer has shown the pause. The ninth request is the first that shows it.

**Why it is open.** Until that answer, a provider that hangs and keeps publishing looks the same. Counting the unanswered requests for 10 minutes would stop its feeds for that long after a hang of 40 s.
Wider gaps after three answers would only move the length of the hang at which it happens, and delay the recovery from shorter ones. No code was tried.

**Test.** `TestBlindFeedKeepsItsLimitIfAHangStartsEarlyInItsPause` is expected to fail.
