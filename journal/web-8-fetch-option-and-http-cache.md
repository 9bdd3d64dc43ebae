# web-8: the documented `fetch` option let the HTTP cache answer

**Found by** the web tester (a model).

**Symptom.** With a `fetch` that passed on only `init.signal`, as the manual required, and `private, max-age=30`, the next user saw the previous one's response as live.

**Cause.** The cache is bypassed through `init.cache` and `init.headers`, which the manual did not mention.

**Fix.** The manual requires all of `init`. The library cannot see what the application's function sends, and a query parameter against the cache would change signed URLs and miss the provider's CDN.

**Test.** `js/test/http-cache.test.ts` checks what `init` has. The tester's script passes all of `init` in its control.
