# pages-10: one call that used all its gas made a polling tab bisect its batch without end

**Found by** the pages tester (a model).

**Symptom.** 16 healthy `call` feeds and one that ends in `INVALID` cost 100 to 120 requests in 20 blocks, where a reverting one cost 20.

**Cause.** Such a call fails a whole batch, but alone it is an item's revert in a successful request. Only a refused request kept a feed out of the next batch.

**Fix.** A feed that a bisection has isolated stays alone for as long as it fails there, as an item too.

**Test.** `pages-10` in `js/test/batching.test.ts`.

**Cost.** A failing feed that is isolated beside the real cause is also retried alone, with its backoff, until it succeeds.
