# A replay took a restarted watcher of a signed feed an hour back

Id: guards-13. Found by the guards tester (a model), on real processes.

A restored record may be overruled by the mesh, because its origin is unknown. That test ran without the signature, so three advancing replays passed for a restarted numbering.
A replay of an earlier numbering with a higher version passed as well.

The restored record of a signed feed is now verified, and only a later position replaces it, unless its time is in the future. The page applies the same rule to a value that it has polled, which the core does not know.

Tests: `TestReplayDoesNotReplaceARestoredSignedRecord`, `js/test/record-order.test.ts`.
Cost: one signature check per subscription. If a signed provider without publish times restarts its numbering, a stored value now keeps its watcher stale, as a running one always was.
