# load-1: one throttled device stopped a feed for its whole Retry-After

**Found by** the load tester (a model). After HTTP 503 on three devices, a fourth got 429 with `Retry-After: 600`, and nobody requested the feed for that long.

**Cause.** `FailureLog.LimitRetryAfter` counted the devices with any failure as devices that had been told to wait.

**Fix.** It counts those with the same kind of failure. One device's `Retry-After` holds the others back for at most 6 s, also if it is under 30 s.

**Test.** `TestOneThrottledDeviceDoesNotStopAFeedAfterOtherDevicesHaveFailed`.

**Cost.** If errors turn into a limit for the whole account, up to three more devices make a request within its `Retry-After`.
