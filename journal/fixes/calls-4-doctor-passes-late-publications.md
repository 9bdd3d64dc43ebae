# calls-4: `doctor` passed a feed that is never live (open, with a warning)

**Found by** the tester of the `Get` fixes (a model): a period of 4 s, and versions that appear 6 s after their publish times. `doctor` had no finding.

**Cause.** It fails a source whose next version is over 6 s overdue in every response ([oracle-4](oracle-4-doctor-passes-stale-sources.md)). The lease already refuses a response that is about a second overdue.

**Why it does not fail.** The share of live time, simulated for an unsigned feed with a jitter of 200 ms:

| period | delay of 3 s | 4 s | 5 s | 6 s | 9 s | 12 s |
| --- | --- | --- | --- | --- | --- | --- |
| 2 s | 100% | 0 | 0 | 0 | 0 | 0 |
| 4 s | 100% | 56% | 23% | 0 | 0 | 0 |
| 8 s | 89% | 81% | 72% | 45% | 1% | 0 |
| 20 s | 100% | 99% | 95% | 86% | 74% | 59% |

A limit on the delay alone would fail the last row. A limit on its excess over the period must pass 1 s, which is always live in the first row, and fail 2 s. `Date` has whole seconds and `doctor` samples once a second, so it can overestimate a delay by that difference.

**Change.** It warns if the next version is over a second overdue in every response. The exit status is still 0.

**Tests.** `TestVersionsThatAppearAfterTheirPeriodGetAWarning` fails without the warning. `TestVersionsThatAppearTwoSecondsAfterTheirPeriodFail` is expected to fail.
