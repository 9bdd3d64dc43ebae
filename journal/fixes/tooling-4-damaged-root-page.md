# tooling-4, durable-6: one damaged page of `held-1.db` still lost every saved version

**Found by** the tooling tester (a model), in the fix of storage-8.

**Symptom.** With the root page zeroed, all 20 contents were intact in the file, and none was after the rebuild.

**Cause.** The rebuild copied only the entries that the root leads to. Its test allowed that for the root and the branch page.

**Fix.** It also copies the leaves that are neither reachable nor free. Their bucket is unknown, so they go to the peer's namespace, where the core drops those of another.

**A wrong guess.** Free pages have deleted and replaced entries, so at first nothing was salvaged without the freelist. But each commit writes the root and the freelist side by side, and 8 KiB of zeros still lost everything (durable-6, from the durability tester, a model).
Old entries are no worse than an old copy of the file, which a holder has to catch up from anyway. So any lost subtree starts the salvage, and so does the loss of both meta pages.

**Test.** `TestDamagedHeldDatabaseKeepsItsIntactPages` now allows no page to lose everything, and no replaced entry to return. `TestHeldEntriesSurviveTheLossOfAnyTwoAdjacentPagesThatAreNoLeaves` covers durable-6.
