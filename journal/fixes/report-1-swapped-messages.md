# report-1: a message out of order replaced a later one

**Found by** the tester of public reports (a model).

**How it showed.** The last two quotes of a burst were swapped, and heartbeats kept the earlier one live for 30 s.

**Cause.** The connection kept whatever came last, before any comparison.

**Fix.** `record.IsSwapped` drops a message that precedes one of the last second, and an event that precedes another of the same array. A later lower version goes to `History.Judge`, so that a restart of the numbering gets through and a lagging replica confirms nothing.

**Test.** `TestSwappedMessageDoesNotReplaceItsSuccessor`, the fault `swap` of the model tests, and the array in `stream-cases.json`.

**Cost.** A swap is a guess, so the feed is requested again: see [flow-1](flow-1-swap-was-a-guess.md).
