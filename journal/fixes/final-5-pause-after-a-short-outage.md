# final-5, final-6: a pause with an outage delayed a feed by up to 10 minutes

**Found by** the tester of the last fixes (a model). After a pause of 70 s and 90 s of failures a feed resumed 442 s late, and after a hang in a pause up to 541 s (final-6).
After 6 to 40 s of failures and a pause of 25 or 45 s, it resumed 118 to 157 s late (final-5). 19648b5 was sooner after failures because it did not count them toward the limit of 8.

**Cause.** Only the plan spread a paused version's requests, and only after an answer. A failure or a slow request passed the turn to the next member at once, and the ledger allowed all 8 within minutes.
A sweep showed more of the same: a blind feed's pause without any fault had a gap of 380 s, a request that timed out was counted twice, and the request that is reserved for a duplicate was never used.

**Fix** (`schedule/paused_version.go`). The ledger keeps an overdue version's last request until 5 minutes before its limit is renewed, and spaces the retries of a stopped one like its other requests. The reserve for a duplicate ends then too.
A member that rebuilds its round from the tree keeps the due time of a last request. After an outage that leaves two requests, the first follows 27 s after the recovery.

**Tests.** `paused_version_test.go`. The script of final-6 passes: its 45 cases resume in at most 240 s, and the two that took 442 s in 142 and 145 s.

**Cost.** The last request comes later, so a pause that outlasts the seventh can be found later than before. In the script of final-5 a pause of 25 s is found in 6 to 8 s, but one of 5 s in up to 27 s, and one of 45 s in up to 251 s. That script still fails.

**What the limit forces.**

- The request that found the version, four failures and the first answer leave two for 10 minutes. A bound of 5 minutes needs one of them in the middle. The other cannot find both a pause of 6 s within 30 s ([bill-4](bill-4-feeds-late-after-a-provider-restart.md)) and one of 45 s.
  `TestFeedResumesSoonAfterALongerPauseThatFollowsAnOutage` is expected to fail.
- A provider that hangs is requested every 32 s, and nothing shows whether its feed has stopped. After 70 s the version has had 8 requests, so if the first answer has it, none is left. `TestFeedThatStopsDuringALongHangIsRequestedEveryFiveMinutes` is expected to fail.

**Failed attempt.** A retry's gap first depended on the remaining requests. A merge could then allow a request sooner (`TestMergeNeverAllowsMore`).

Keeping the last request also when the provider's other feeds recovered left two feeds of `TestRandomFaults` seed 5 stale for over 3 minutes: their pauses of 17 s had ended before the outage. That recovery therefore prompts it. If the feed is still paused then, its next request waits for the limit's renewal.
