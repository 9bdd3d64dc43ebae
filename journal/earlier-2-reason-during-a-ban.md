# earlier-2: during a ban a feed showed `expired`

**Found by** a model that reran the cases of 0.1.0.

**Cause.** A `Retry-After` stops all of a provider's feeds on its device. A feed whose members all waited for another feed's had no failure of its own, and so no reason.

**Fix.** A stale feed whose request is due shows `provider_throttled` while this peer waits for the provider's `Retry-After`.

**Test.** `TestFeedsThatWaitForAnotherFeedsRetryAfterShowThrottled`. The fix has no cost.
