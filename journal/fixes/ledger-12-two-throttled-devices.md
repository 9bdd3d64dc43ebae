# ledger-12: two throttled devices stopped a feed for their whole `Retry-After`

**Found by** the ledger tester (a model), with a limit per address on 2 of 8 peers.

**Cause.** The second device's failure was the feed's, with its `Retry-After` of up to 10 minutes.

**Fix.** Beyond 30 s, a `Retry-After` stops the feed for 6 s after two devices, for a minute after three, and in full after four. Each device still obeys its own in full.

**Test.** `TestThrottledDevicesDoNotStopAFeedForTheirRetryAfter`.

**Cost.** During a long ban of the whole account each feed makes up to two more requests, from devices that have not been told to wait.

**Failed attempt.** Probing for any `Retry-After` over 6 s made an account-wide one of 30 s last 36 s, because the failed probe starts it again.
