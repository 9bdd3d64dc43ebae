# bill-1: a healthy long poll stopped for 10 minutes after reloads during a hang

**Found by** the bill tester (a model), in the fix of load-4.

**Symptom.** The provider answered nothing for 90 s, and its watcher subscribed again every 10 s. The feed stayed stale for the rest of the 10 minutes.

**Cause.** A silent poll now counts toward the 8 of its version, because a stopped feed looks the same. The reloads used all of them up within a minute.

**Fix.** From the fourth unanswered poll on, the next waits 30, 90 and 180 s, so the limit lasts through a hang of over 5 minutes. Undoing load-4 would have brought back 20 requests for one version.

**Cost.** After such reloads the feed resumes up to twice the length of the hang late, where it had been prompt before load-4.

**Test.** `TestLongPollResumesAfterReloadsWhileItsProviderHangs`.
