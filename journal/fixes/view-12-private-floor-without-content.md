# view-12: a private feed kept a replaced content live

**Found by** the page tester (a model).

**How it showed.** Version 100 of a private feed with reorgs had the balance 10, and then 20. After a reload one response came from a lagging replica. The page showed 10 as live for as long as the version lasted, while every poll returned 20.

**Cause.** A private floor has no content, and missing content equaled any. The lagging response therefore passed as the stored one. The judge kept the floor as its known sample, because its `asOf` was later, so the next response passed too, and renewed the lease of the first.

**Fix.** In a source with reorgs, a floor without content counts as other content, so the provider's times order the two. In any source the known sample takes the content of the first accepted response.

**Test.** "a lagging first response does not keep its replaced content live in a private feed" in `js/test/owners.test.ts`.

**Cost.** None known. A native peer stores the content's hash, and was not affected.
