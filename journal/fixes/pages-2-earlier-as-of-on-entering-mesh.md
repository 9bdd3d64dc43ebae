# pages-2: entering `mesh` mode showed content with an earlier `asOf`, live

**Found by** the pages tester (a model). It is web-5 for `asOf`.

**Symptom.** Behind a replica that was 30 s behind, a change from `direct` to `mesh` showed content up to 26 s earlier than the polled one, in the same epoch.

**Cause.** The core knows no polled value, so the page orders a record after it, and compared only `publishedAt`.

**Fix.** Where the publish times do not order the two, `asOf` does. That includes two contents of one version of a source with reorgs, which had the same gap.

**Test.** `pages-2` in `js/test/earlier-content.test.ts`.

**tabs-3** (the tabs tester, a model), a regression from this fix. If the content went from A to B and back between two samples of the mesh, a tab that had polled B refused A for good: later samples of A renew only its lease.
The record's `asOf` now advances with its leases, less 5 s. Test: `tabs-3` in the same file.
