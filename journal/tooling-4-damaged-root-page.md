# tooling-4: one damaged page of `held-1.db` still lost every saved version

**Found by** the tooling tester (a model), in the fix of storage-8.

**Symptom.** With the root page zeroed, all 20 contents were intact in the file, and none was after the rebuild.

**Cause.** The rebuild copied only the entries that the root leads to. Its test allowed that for the root and the branch page.

**Fix.** It also copies the leaves that are neither reachable nor free. Their bucket is unknown, so they go to the peer's namespace, where the core drops those of another.
Free pages have deleted and replaced entries, such as a withdrawn fork, so nothing is salvaged if the freelist is damaged too.

**Test.** `TestDamagedHeldDatabaseKeepsItsIntactPages` now allows no page to lose everything, and no replaced entry to return.
