# web-8: the documented `fetch` option let the HTTP cache answer

**Found by** the web tester (a model).

**Symptom.** With a `fetch` that passed on only `init.signal`, as the manual required, and `private, max-age=30`, the next user saw the previous one's response as live.

**Cause.** The cache is bypassed through `init.cache` and `init.headers`, which the manual did not mention.

**Fix.** `init.cache` is an accessor, so the library sees whether the function has read it. If not, a response to a GET is an error if its `Cache-Control`, `Expires` or `Last-Modified` lets a cache reuse it; CORS exposes all three.
A source with `fetch` always gets the mode `no-store`, because a function that spread `init` and replaced `headers` dropped the `Cache-Control` header of the other bypass.

**Test.** `web-8` in `js/test/http-cache.test.ts`. In the tester's script the function that passes only `signal` now gets the error, and its control is live.

**Cost.** Such a function fails with a cacheable provider until it passes on `init`, also if it sets `no-store` itself. With `fetch`, Chromium repeats the preflight of every GET.

**Rejected options.** Requiring all of `init` in the manual fixed no program. A query parameter against the cache would change signed URLs and miss the provider's CDN.

**What remains.** A function that reads `init.cache` and then sends another mode, or builds a new `Response`, looks like one that is correct. A test of each is expected to fail.

**tabs-8** (the tabs tester, a model). While a page loads after Back, Chromium reuses any stored response, also one with `no-cache`, so the next user's first poll showed the previous one's data. Such a response now fails during that time, and the next poll succeeds.
The lasting refusal was a plain failure, which left the feed `loading`. In `direct` mode it is now an `error`. Test: `tabs-8` in `js/test/http-cache.test.ts`.

**Replaced** by the nonce of [fresh-responses.md](../fresh-responses.md), which closes what remained.
