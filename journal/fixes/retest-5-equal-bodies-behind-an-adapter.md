# retest-5: a second owner with an equal body stayed in `error` behind a `fetch` adapter

**Fixed for a GET in a page without a service worker, except in Safari.** **Found by** the tester of the fixes (a model), in a browser. It was a regression of the fix of [open-21](open-21-copy-for-the-next-user.md).

**How it showed.** A private source's `fetch` passed the URL and the headers to an HTTP client, cached nothing and constructed its response. The second of two owners with empty accounts had an error until the data differed.

**Cause.** The only evidence that such a function had sent the request was that it had read `init.signal`.

**Fix.** A resource timing entry is evidence too, if its URL has the request's nonce, its status is 200, and it had ended when the function returned.
A function that returns a copy has sent no request, has not waited for it, or has seen it fail.

**Test.** `retest-5` in `js/test/private-copies.test.ts`, with four cases that must still be refused. In Chromium, the tester's adapter is live and the function with a cache is still an error.

**Cost.** An owner's first response waits 200 ms for the entry if it equals the previous owner's.

**Open** (`equal-bodies`, expected to fail). The error stays where an entry proves nothing, because a leak is worse. Safari's entries have no status, so a fallback after a failure would pass.
A service worker's copy has an entry too. A POST has no nonce, so the entry may be another request's.
