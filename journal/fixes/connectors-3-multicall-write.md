# connectors-3, clients-1: a multicall with a write before its reads gave another answer than plain wagmi

**Found by** the connectors tester (a model).

**Symptom.** `[mint(500), totalSupply()]` gave 0, where Multicall3 gives 500.

**Cause.** Each item was shared or not by itself, although the items run in order on one state.

**Fix.** A multicall is shared only if every item is `view` or `pure`.

A relative, which the clients tester (a model) also showed as clients-1: an item that was new to the tab waited for the next feed while the others were answered at once, so one multicall could mix two blocks. The shared items are now read again until they have one block, and go to the provider after three attempts.

**Tests.** `connectors-3` and "the shared items of a multicall come from one block" in `js/test/viem.test.ts`.

**Cost.** Every tab pays for its own multicalls that have a write.
