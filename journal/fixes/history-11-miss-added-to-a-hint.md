# history-11: a hinted feed with rounded times was live too long

**Found by** the history tester (a model), on real processes.

**Symptom.** With the timing `hint`, no `as_of`, and times in whole seconds or at the starts of slots, a value was live up to 6.6 s after the next publication.

**Cause.** The lease started at the last miss plus the time from the publish time to the hint. A version can be missing for up to the jitter after such a publish time, which delayed the hint by as much.
The property test had no jitter in its hinted feeds.

**Fix.** In Go and TypeScript, that interval is shortened by the window in which a version can follow its publish time, as a declared period is. The calendar's bound keeps the whole interval.
The window is the jitter, less the delay from a hint to its publish time if that is no whole second. The costs below were measured with the largest delay of any version, which tabs-9 replaced.

**Tests.** `TestHintedLeaseEndsInTimeWhateverThePublishTimesRound`, and two cases in `testdata/lease-cases.json`.

**Cost.** Stale time, simulated with 60 tabs and one seed:

| period and jitter | times | before | after |
| --- | --- | --- | --- |
| 6 s, 1 s | exact | 2.8% | 3.7% |
| 6 s, 3 s | exact | 15.6% | 18.0% |
| 6 s, 3 s | slot starts | 9.0% | 6.3% |
| 12 s, 4 s | slot starts | 39.9% | 39.0% |
