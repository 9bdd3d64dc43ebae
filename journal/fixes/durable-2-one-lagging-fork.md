# durable-2: without publish times, one lagging response made `Get` return the orphan

**Found by** the durability tester (a model), on real processes. The fix of history-3 caused it, and its journal had accepted it as a cost.

**Symptom.** The responses for a block were canonical, orphan, and canonical three times. The orphan stayed stored, because the next block came within 5 s.

**Cause.** One response replaced a content, but undoing that took three over 5 s.

**Fix.** Replaced content is held back only if its replacement has itself had three responses over 5 s. Until then the later fetch wins. The fetchers count that in the round, and a polling tab in its history.
The root and the watchers, which apply the rule for a restarted fetcher, need a request that confirmed the replacement 5 s after it arrived.
A return within those 5 s therefore raises no epoch, so a pool of nodes that alternates between two forks starts none.

Holding back the first replacement instead would delay every real reorg by a request, and lose it if the next block comes first.

**Tests.** `TestNextResponseUndoesALaggingForkWithoutTimes`, `js/test/withdrawn-content.test.ts` and two shared cases.

**Cost, and what remains.** About 4 bytes per round while such a replacement is current. In the 5 s after a reorg a lagging response wins until the next response, as it did before history-3.
If a node returns a fork that the round has never seen for 5 s, the canonical block needs 5 s too. Without times, both are the inputs of a real reorg.
