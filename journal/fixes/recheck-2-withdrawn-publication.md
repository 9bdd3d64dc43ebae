# recheck-2: a withdrawn publication of a source without versions outlived every restart

**Found by** the recheck tester (a model). The fix of page-8 made it worse.

**Symptom.** The provider went back to its previous publication, with that one's time. Peers kept the withdrawn content, marked stale, and kept paying. A running peer did so before; a restart used to clear it.

**Cause.** Fetchers, polling tabs and the floor of a restored value all refused an earlier publish time with no time limit.

**Failed attempt.** The earlier publication was accepted once responses had returned it as current for a minute, by `as_of` or a declared `maxLagMs`. That passed its tests, and was undone because of
[lag-2 and lag-12](lag-2-lag-12-old-response-taken-for-a-withdrawal.md): an old publication then showed live, which is worse than a withdrawn one that is marked stale.
The durability tester (a model) had also found that short runs or a lagging replica kept that minute from ending (durable-12), which is now part of this bug.

**Why it stays open.** A replica that is stuck at the previous publication, behind a gateway that supplies `as_of`, returns the same bytes at the same times as a provider that has withdrawn the last one.
`TestStuckReplicaWithoutVersionsDoesNotReplaceLaterContent` requires stale, so `TestWithdrawnPublicationWithoutVersionsIsReplaced` and a test in `js/test/withdrawn-content.test.ts` are expected to fail.
