# hooks-1: two short outages sent every viem read to the provider

**Found by** the hooks tester (a model). A regression from the fix of connectors-5.

**Symptom.** After two outages of 3 to 4 s, all tabs read three healthy calls from the provider for 10 minutes: 90 requests in 30 s, against 16.

**Cause.** The feed without calls starts only when a feed fails. If the outage has ended by then, it is live while the other is still in its backoff, and
all calls were taken for the cause. A second exclusion within 10 minutes was final, even if the call had been shared in between.

**Fix.** A feed that has been live gets 14 s to recover, which covers the first steps of the backoff. A live feed clears its calls' count of exclusions.
A call that the provider answers is tried again after 15 s, then 30 s and so on, so a wrong exclusion is short.

**Tests.** `hooks-1` in `js/test/viem.test.ts`.

**Cost.** When a call of a live feed starts to use up the gas, the others are stale for 14 s longer. Calls that fit only by themselves are tried 7 times in the first 16 minutes.

**Limit.** Only the fetcher sees a retry, so a tab cannot wait for a failure that follows the other feed's success. A feed that meets an outage before it was ever live can still send its reads to the provider for 15 s or so.
