# browser-5, field-12, browser-12: requests were repeated, or answered by the HTTP cache

**Found by** the browser tester and the field tester (models).

**How it showed.** With a `max-age` that was sometimes 0, 20 calls under a cap of 20 sent 30 requests, and the counter said 20. After Back,
a `fetchDirect` in a `load` handler returned a response 9.8 s old.

**Cause.** To keep the preflight cache, a URL whose last response was not reusable was requested in the default cache mode. If the next
response was reusable it might have come from the cache, so it was discarded and requested again, below the caps and counters. That mode
also depended on a guard that ended at `readyState === 'complete'`, before the `load` handlers.

**Fix.** That mode is gone. Every GET bypasses the cache by a `Cache-Control` request header or by the cache mode, so no response is in
doubt. The header is used only after the task of the `load` event has ended.

**Test.** `js/test/http-cache.test.ts`, whose cases for the removed mode are replaced, and `e2e/http-cache.test.ts`.

**Cost.** A GET has a preflight each time if the provider does not allow the header, or if only the source's `fetch` adds the
headers. That is one more round trip. The bound on preflights for such a provider is marked as expected to fail.

**Rejected options and wrong guesses.** Counting the repeat would keep the cap, but `fetchDirect` would still send two requests. Failing the
doubtful response would fail a healthy provider. Nothing that a page can read tells a cached response from a new one without
`Timing-Allow-Origin`. One ambiguity remains: if the first request with the header for a path fails without CORS headers, the page cannot
tell that from a refused preflight, and repeats it once.
