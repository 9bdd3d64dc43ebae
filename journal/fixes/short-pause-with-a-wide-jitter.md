# short-pause: a feed with a wide jitter resumes 28 s after a pause of 12 s (open)

**Found by** the tabs tester (a model), in a browser, batched or not. The feed is marked stale meanwhile.

**Symptom.** With a period of 3 s and `jitterMs` 1,000, the version that paused was requested at 0, 3, 3.3, 4 and 12.3 s, and the next one showed 28 s late. With `jitterMs` 100 it was 3 s late.

**Likely cause.** The jitter's window uses one more of the version's 8 requests, so the backoff is a step further when the feed resumes.

**Not tried.** Any other spacing of the 8 requests delays pauses of another length. `TestFeedWithWideJitterResumesSoonAfterAShortPause` is expected to fail.
