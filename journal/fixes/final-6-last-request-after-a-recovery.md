# final-6 (recovery): a pause that outlasts an outage can resume over 5 minutes late (open)

**Found by** reading the change that lets [a provider's recovery prompt a stopped version's last request](final-5-pause-after-a-short-outage.md). A feed with a period of 2 s stops, and 70 s later its provider fails for 100 s. The feed then has no request for 7 minutes.

**Cause.** The seventh request fails in the outage, and the recovery of the provider's other feed prompts the eighth. If the feed is still paused, the ninth waits until the first is 10 minutes old.

**Why it is open.** With one request left, a peer cannot tell a pause that ended during the outage from one that goes on. Keeping the request left feeds of the first kind stale for over 3 minutes in `TestRandomFaults` seed 5.

**To try.** Do not send the seventh request while the provider's other feeds fail. One would then remain for the recovery, and one for the middle of the window.

**Tests.** [quota-2](quota-2-end-of-another-pause.md) moved the seventh request past that outage, so `TestPausedFeedIsRequestedEveryFiveMinutesAfterItsProviderRecovers` passes. The bug remains for an outage 70 s later: `TestPausedFeedIsRequestedEveryFiveMinutesAfterItsSeventhRequestFails` is expected to fail.
