# lead-11: a page's heap grew with each new token

**Found by** the browser tester (a model), as a lead. The test below reproduces it.

**How it showed.** About 0.7 KB stayed for each token that a source had had.

**Cause.** The known versions of a batch are kept by the batch's key, which has its headers, and no key was removed.

**Fix.** A page keeps the 256 most recently polled batches of each provider.

**Test.** `js/test/memory-growth.test.ts`: "a page keeps nothing for each token". It covers a batched source with versions.

**Cost.** A page that polls more batches of one provider in turn forgets which of them has met a lagging replica.

**The lead's other half is by design.** The database of a namespace that no page uses any more is not deleted. A page cannot know that:
another application of the origin may use it, and it may hold the last copy of a saved version. Its size is bounded, and the browser can evict it.
