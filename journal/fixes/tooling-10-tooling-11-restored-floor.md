# tooling-10, tooling-11: one lagging response replaced a restored value, live

**Found by** the tooling tester (a model), on real processes.

**Symptom.** A restarted watcher went from version 526 to 513 if the mesh's epoch was above that of its stored record (tooling-10). After the provider had lowered its numbering, it went from 508 to the withdrawn 1005 (tooling-11).

**Cause.** Any live record that outranked the restored one by position overruled it, before a publish time was read. But the restored record's epoch may be another round's, and a new round's fetcher has no history with which to refuse a lagging replica.

**Fix.** A lower version must pass the fetchers' test whatever its epoch, unless it was also published later. A higher one must not have been published earlier.

**Tests.** `TestEpochOfAnotherRoundDoesNotLowerARestoredVersion`, `TestWithdrawnNumberingDoesNotReplaceARestoredVersion`.

**Cost.** Without publish times, a peer that was stopped while the numbering restarted is stale for 5 s or more, and until the old number is reached if that is under 10 minutes away. After the provider has set its clock back, a restarted peer is stale until the times have passed the restored one, unless the rule of lag-10 applies.
