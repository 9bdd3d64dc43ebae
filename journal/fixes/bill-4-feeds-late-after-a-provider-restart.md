# bill-4: feeds missed a minute after a short restart of their provider

**Found by** the bill tester (a model), in the fix that counts failed requests toward a stopped version ([K15](K15-lost-requests.md)).

**Symptom.** The provider failed for 8 or 20 s, served its last version, and published again 6 s later. Feeds showed that 33 to 66 s late.

**Cause.** The failures left the version two requests. The backoff counted the outage as part of the pause, and so put the first of them a minute later.

**Fix.** The backoff for that request starts one longest interval after the provider's first answer, and no request goes to a prompt retry. The failures still count, so the limit of 8 holds as before.

**Test.** `TestFeedResumesSoonAfterItsProviderRestarts`: 2 to 29 s, where it was up to 68 s.

**First attempt.** The script still had 1 of 20 feeds 53 s late. Its first answer after the outage had a version that was new to the peers, which took another path to the prompt retry (`TestOverdueVersionThatIsFoundAfterAnOutageHasNoPromptRetry`).

**Cost.** If the pause outlasts that request, about 17 s plus one interval after the recovery, its end is found with the last one, about 3 minutes after the recovery.
