# K31: two checks of the audit were weaker than their promises (partly open)

**From** the project's earlier records ([audit](../audit.md)).

**Cause.** `restored_stale` took a failed request for a confirmation, and accepted any stored value as live once its client had joined. `scope` sees only what peers report.

**Fix.** `restored_stale` requires that a subscription's first stored state is not live, and counts only requests that the provider answered with 200.

**Open.** Joining still counts as a confirmation of later states, whose leases `lease` checks. `scope` needs the traffic between peers, which the audit does not record; `e2e/sharing.test.ts` searches that of tabs.

**Tests.** Two new cases of `TestEachEditFailsOnlyItsCheck` fail `restored_stale`. `TestScopeFailsForARecordWithoutTraffic` is expected to fail.
In a real run (`restart`, seed 301) the stricter check passed for all 1,336 stored states. That run failed `restore` 199 times and `refused_client` 3 times.

**A check that was wrong.** With `--provider-date` and a clock 20 s slow (`split`, seed 411), `version_rule` failed for the first version of each feed without versions. Since the fix of field-3 an old `Date` is age,
so that version is the `Date` itself. The check now also accepts exactly a `Date` that the provider sent with that content.
