# report-1: a message out of order replaced a later one

**Found by** the tester of public reports (a model).

**How it showed.** The last two quotes of a burst were swapped, and heartbeats kept the earlier one live for 30 s.

**Cause.** The connection kept whatever came last, before any comparison.

**Fix.** `record.IsSwapped` drops a message that precedes one of the last second, and an event that precedes another of the same array. A later lower version goes to `History.Judge`, so that a restart of the numbering gets through and a lagging replica confirms nothing.

**Test.** `TestSwappedMessageDoesNotReplaceItsSuccessor`, the fault `swap` of the model tests, and the array in `stream-cases.json`.

**Cost.** Without publish times, a restart to a slightly lower number within 1 s of the last version passes for a swap until the next message.
