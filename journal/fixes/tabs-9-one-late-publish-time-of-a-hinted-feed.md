# tabs-9: one late publish time narrowed a hinted feed's window for the later versions

**Found by** the tabs tester (a model). The fix of history-11 was incomplete.

**Symptom.** The publish times were the starts of slots, except one that was 2.95 s late. Seven versions later, a polled value was live up to 5.77 s after the next publication.

**Cause.** The window in which a version can follow its publish time was narrowed by the largest delay of any version. A delay limits only its own version's window.

**Fix.** In Go and TypeScript, each version's window follows from its own delay. A miss shows only that its version's window had not ended, so the misses that are carried over from earlier versions move with that end.

**Tests.** "slot starts and a few exact times" in `TestHintedLeaseEndsInTimeWhateverThePublishTimesRound`, and a case in `testdata/lease-cases.json`.

**Cost.** Live time without `as_of`, simulated with 2 tabs for 10 minutes, as the mean of periods of 6, 7, 8 and 12 s:

| times and jitter | before | after |
| --- | --- | --- |
| slot starts, 3 s | 97.6% | 97.6% |
| slot starts with every 15th late, 3 s | 97.2% | 95.1% |
| exact, 1 s | 98.3% | 98.3% |
| exact, 3 s | 94.7% | 89.2% |

**Failed attempts.** Moving the misses back for a narrower window, but not forward for a wider one, left the last row at 53.9%. Never narrowing the window left it at 75.7%, and failed the property test.
