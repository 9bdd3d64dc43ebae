# quota-2: the end of another feed's pause made a paused feed resume 7 minutes late (fixed unless both stopped together)

**Found by** the quota tester (a model), without any fault. One feed paused for 200 s, and another of its provider for 100 s within that. The first showed its new version 394 to 403 s after it had resumed, in all 7 timings.

**Cause.** The end of the shorter pause woke the feed, and a woken request could be the version's eighth. It went after 3 minutes, and the next had to wait for the first to expire, after 10.

**Fix** (`Ledger.GetWakeTime`, `Item.getWakeTime`). A wake that would use the eighth request waits until that leaves a gap of at most 5 minutes. The exception is the end of the same pause: one that started within the feed's longest interval and 5 s of its own, or twice the mean interval if it has no longest.

That alone left no request for a wake between 2.5 and 5 minutes, and failed `TestFeedThatResumesWakesTheOthersOfItsProvider`. So a feed with a period or a hint now makes its seventh request after about 215 s in place of 145 s, and a wake can have it until then (`keepsRequestForWake`).

**Failed attempts.** Spreading the sixth request too made a lag of 35 s cost 70 s, and failed `TestWaitIsInProportionToTheGap`. The later seventh request kept a feed without version numbers slow for 15 minutes (`TestFeedThatSpeedsUpAgainIsSoonPrompt`), so such a feed keeps its old times.

**Cost.** The end of a pause is found at other times, also for a lone feed. Other timings are unchanged after a common pause, but the end of a different pause no longer advances their eighth request before the fifth minute.

| pause of feeds with a period of 4 s, simulated | 70 s | 100 s | 160 s | 240 s |
| --- | --- | --- | --- | --- |
| delay before | 82 s | 52 s | 160 s | 80 s |
| delay after | 154 s | 124 s | 64 s | 136 s |

**What remains.** If two feeds stop together and only one resumes, the other can still spend its eighth request, and resume up to 9 minutes late. Until that request it has the same inputs as when a whole provider resumes, which is far more common.
A batched feed's ninth request can also wait a few seconds for its siblings, as before: one simulated gap was 308 s.

**Tests.** `TestEndOfAnotherPauseLeavesTheReservedRequest`. `TestFeedThatOutlastsACommonPauseIsRequestedEveryFiveMinutes` is expected to fail.
