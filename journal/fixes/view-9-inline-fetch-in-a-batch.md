# view-9: a public batch with an inline `fetch` sent one request per feed

**Found by** the page tester (a model).

**How it showed.** 20 rows that declared one public batched source during their render sent 20 requests per poll in `direct` mode.

**Cause.** Feeds shared a request only if they had the identical function, which is right only for a private source.

**Fix.** Public feeds share a request if both have a `fetch` or neither has, as their subscriptions already did (`hasEquivalentFetch`).

**Test.** `js/test/batching.test.ts`: "feeds that each have their own fetch function".

**Cost.** None.
