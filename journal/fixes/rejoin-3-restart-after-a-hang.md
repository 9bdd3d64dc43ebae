# rejoin-3: a restart just after a hang stopped feeds with the default timing for 10 minutes

**Found by** the rejoin tester (a model). It remained after the fixes of [resume-1](resume-1-lost-request-after-a-hang.md).

**Symptom.** The provider hung for 20 to 70 s, and all peers restarted 2 to 4 s after its first answer. Then 7 to 24 of 32 healthy feeds had no request for about 10 minutes. They were not batched and had no `maxIntervalMs`.

**Cause.** The version that ends a hang counts the hang's requests, here 4 or 5. The fetcher stored them at the time of the answer, and the watchers stored an estimate at the start of the answered request, up to 12 s earlier.
`AddRestoredAnswers` matches the two only within 1 s, so the next run counted 8 or 10.

**Fix.** After a slow response, watchers date their estimate at its end (`estimateAnswerTime`). Batched feeds and long polls are unchanged, and so is the stored format.

That alone let one of 24 simulated stopped feeds have a ninth request, which the double count had prevented. Estimates that stood for the fetcher's unanswered requests also absorbed a later answer that only its disk had. Such an answer is now added.

**Tests.** `TestFeedWithoutIntervalsContinuesWhenAllPeersRestartAfterAHang` fails in 23 of 24 cases without the first change. `TestVersionThatEndsAHangKeepsItsLimitAcrossRestarts` fails without the second.

**Cost.** A version with four or more requests keeps its due time over a restart, so the simulated feeds resume up to 32 s after the hang.

**Open.** In 2 of 210 simulated schedules, a feed that stopped with a hang of 20 s had 11 requests for its version, at the same times with and without this fix. The three requests of the hang were apparently not counted after the restart. This was not traced.
`TestRequestsOfAShortHangCountAfterARestart` is expected to fail.
