# recheck-2: a withdrawn publication of a source without versions outlives every restart (open)

**Found by** the recheck tester (a model). The fix of page-8 made it worse.

**Symptom.** The provider goes back to its previous publication, with that one's time. Peers keep the withdrawn content, marked stale, and keep paying. A running peer did so before; a restart used to clear it.

**Cause.** `overrulesFloor` and `classifyEarlierContent` refuse an earlier publish time with no time limit, and a source without versions never starts an epoch.

**Why the fix of page-8 stays.** Without it a lagging replica's older content shows live after a restart, which is worse than a stale mark.

**To try.** Start an epoch when responses with a current `as_of` keep contradicting the record, as for a source with versions.

**Test.** `TestWithdrawnPublicationWithoutVersionsIsReplaced`, expected to fail.
