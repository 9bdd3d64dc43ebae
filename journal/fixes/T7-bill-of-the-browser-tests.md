# T7: the browser tests let 2.1 to 3 requests per update pass

**Found by** reading the tests.

**Cause.** `baseline.test.ts` had a limit of 3 of its own. The other two measure 4 and 10 updates, so the 8 requests that a new feed may cost are a large part of their limit.

**Fix.** All three call `assertBill`: the mean, plus 8 per feed only in a run of under 10 minutes. The baseline's mean is now 1.5, which lowers its limit from 48 to 40 requests for 16 updates.

That still passed a steady 2 requests per update. Without the allowance the tests would fail a correct product on a busy machine, and a whole window adds 10 minutes to each.
So `assertBill` now refuses a bill with too few updates to show 2 per update, and the three tests measure 48, 14 and 20.

**Test.** The T7 cases of `js/test/e2e-checks.test.ts`.
