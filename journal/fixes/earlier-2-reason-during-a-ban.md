# earlier-2: during a ban a feed showed `expired`

**Found by** a model that reran the cases of 0.1.0.

**Cause.** A `Retry-After` stops all of a provider's feeds on its device. A feed whose members all waited for another feed's had no failure of its own, and so no reason.

**Fix.** A stale feed whose request is due shows `provider_throttled` while this peer waits for the provider's `Retry-After`.

**Test.** `TestFeedsThatWaitForAnotherFeedsRetryAfterShowThrottled`. The fix has no cost.

## The case still failed in three runs of four

**A polling tab resumed over 16 s after the ban.** The backoff's jitter of up to a half also multiplied `Retry-After`. The tabs are now spread over one poll interval after it. The test is `earlier-2` in `js/test/request-limits.test.ts`.

**The 1 MB feed was live for 90 to 93% of the time.** A timeline showed single peers missing whole versions, and the core's test network did the same in 24 seeds of 24, without loss.
A replica of large content gets it from the root. One that had fetched a version itself reported that fetchers send to it directly.
For 7 s the root then sent it only announcements. Its own content no longer counts as direct. The test is `TestReplicasThatFetchLargeContentStayLive`. The first guess, lost fragments on a loaded machine, was wrong.

**Open.** A replica that hears of a feed's first version before it knows its size makes the same report once, and can be stale for 1 to 3 s in the first 11 s. Withdrawing the report when the first large record arrives
made all 24 seeds live, but left one version unsaved in 1 of 16 seeds of `TestLargestContentIsSavedAndBoughtOnceOnSlowUplinks`, for an untraced reason, so it was undone. `TestReplicasOfANewLargeFeedAreLiveAtOnce` is expected to fail.
