# pages-2: entering `mesh` mode showed content with an earlier `asOf`, live

**Found by** the pages tester (a model). It is web-5 for `asOf`.

**Symptom.** Behind a replica that was 30 s behind, a change from `direct` to `mesh` showed content up to 26 s earlier than the polled one, in the same epoch.

**Cause.** The core knows no polled value, so the page orders a record after it, and compared only `publishedAt`.

**Fix.** Where the publish times do not order the two, `asOf` does. That includes two contents of one version of a source with reorgs, which had the same gap.

**Test.** `pages-2` in `js/test/earlier-content.test.ts`.
