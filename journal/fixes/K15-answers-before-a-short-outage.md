# K15: two requests were left after an outage, although the version had used them (fixed for feeds without timing)

**Found by** the acceptance test of `outage` at 300 tabs, once the fixes of [quota-2](quota-2-end-of-another-pause.md) and [quota-4](quota-4-split-charge-lost-in-restarts.md) had changed its timing. A blind feed's version had three answers, four failures and an answer, and a ninth request 29 s later.

**Cause.** No answer had shown the pause before the outage, so the failures did not count at once. `chargeFailures` listed them afterwards, but only up to a count of 6, so that two requests were always left.

**Fix.** If the answer after the outage has the same version as the one before it, the failures are certainly that version's. Up to four now count, up to the limit of 8, apart from those that the ledger has counted already. A version that is first found after the outage is charged as before.

**budget-1,** found by the tester of that fix (a model). After an ordinary restart of the provider, 21 of 64 healthy feeds were over 100 s late, and none without the fix. One missed slot gives a feed with a period or a hint three answers within 0.4 s.
The fix therefore applies only to the timing `none`, for which the promises put cost first. The script then had 5 late feeds, all among its 16 without timing, and so still fails. The charge can be one too high, because the plan does not know whether it has counted the first failure.
`TestTimedFeedResumesSoonAfterAStallAndAShortOutage` fails with the wider rule, and `TestAnswersOfATimedFeedBeforeAShortOutageCountWithItsFailures` is expected to fail.

**Test.** `TestAnswersBeforeAShortOutageCountWithItsFailures`.

**Cost.** It applies to an overdue version with two or more answers before four failures. With two, one request is left, which waits for about 5 minutes. With three or more none is left, so the feed can be stale until 10 minutes after the version was found, even if it resumes just after the outage.
One of the 12 cases of `TestFeedResumesSoonAfterItsProviderRestarts`, a blind feed with a period of 12 s and an outage of 20 s, now resumes in 269 s against its limit of 30, and is expected to fail. The fix was first left out for that. The limit of 8 ranks above it.

**What remains.** At most four failures are charged, so a longer outage that starts before an answer shows the pause can still take a version beyond 8 ([K15](K15-lost-requests.md)). Charging them all would stop a feed for 10 minutes after a provider's restart ([bill-4](bill-4-feeds-late-after-a-provider-restart.md)).

| `outage` at 300 tabs | most requests per version, before / after | stale time, before / after |
| --- | --- | --- |
| seed 1 | 9 / 8 | 6.6% / 6.9% |
| seed 2, before without the fixes of quota-2 and quota-4 | 9 / 7 | 6.5% / 7.0% |

The 99th percentile of the latency rose from 21 to 64 s with seed 1, and from 37 to 56 s with seed 2.
