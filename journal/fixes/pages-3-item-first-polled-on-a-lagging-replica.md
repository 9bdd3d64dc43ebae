# pages-3: one newly subscribed item made a lagging replica's polled batch live

**Found by** the pages tester (a model). A regression from the fix of hooks-4, and a relative of final-1.

**Symptom.** Behind a replica that was 40 s behind, an item that had changed was live with its old version once a new item had advanced on that replica.

**Cause.** An item at its known version shows that a response is later than the one that had its previous version. That response was assumed to have had every version that was known by then, although it came from the same replica.

**Fix.** It counts only against the items that were accepted from it, as the rule for items that are ahead already did.

**Test.** `pages-3` in `js/test/batching.test.ts`.
