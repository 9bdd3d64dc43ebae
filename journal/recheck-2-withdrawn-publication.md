# recheck-2: a withdrawn publication of a source without versions outlived every restart

**Found by** the recheck tester (a model). The fix of page-8 made it worse.

**Symptom.** The provider went back to its previous publication, with that one's time. Peers kept the withdrawn content, marked stale, and kept paying. A running peer did so before; a restart used to clear it.

**Cause.** Fetchers, polling tabs and the floor of a restored value all refused an earlier publish time with no time limit.

**Fix.** The earlier publication is accepted once three or more responses over a minute have returned it as current: with an `as_of` after the known record's times, or from a source that declares `maxLagMs`.
The floor applies the fetchers' own test. The record needs no epoch, because its version is the time of its request.

**Why a minute of one publication.** An `as_of` that is mapped from a gateway's clock is current on a lagging replica too. Such a replica moves on to later publications, each of which starts the minute again.

**Tests.** `TestWithdrawnPublicationWithoutVersionsIsReplaced`, running and restarted, batched and not; `js/test/withdrawn-content.test.ts`; a shared case.

**Cost.** The feed is stale for that minute.

**What remains, and why.** Without `as_of` or `maxLagMs`, a replica that is stuck at the previous publication returns the same bytes at the same times as a provider that has withdrawn the last one.
Following the second would show the first's older content as live (page-8), so the feed stays stale until a later publication. The case "replica without as_of" requires that, and `TestWithdrawnPublicationWithoutAsOfIsReplaced` is expected to fail.
