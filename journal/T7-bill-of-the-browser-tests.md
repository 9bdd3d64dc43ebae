# T7: the browser tests let 2.1 to 3 requests per update pass (partly open)

**Found by** reading the tests.

**Cause.** `baseline.test.ts` had a limit of 3 of its own. The other two measure 4 and 10 updates, so the 8 requests that a new feed may cost are a large part of their limit.

**Fix.** All three call `assertBill`: the mean, plus 8 per feed only in a run of under 10 minutes. The baseline's mean is now 1.5, which lowers its limit from 48 to 40 requests for 16 updates.

**Open.** At their default lengths the three still pass a steady 2 requests per update. Without the allowance they would fail a correct product on a busy machine, and a whole window adds 10 minutes to each.
`FETCHMESH_E2E_CHAIN_SECONDS=600` and `FETCHMESH_E2E_WAGMI_BLOCKS=200` measure one.

**Test.** The T7 cases of `js/test/e2e-checks.test.ts`, of which three are expected to fail.
