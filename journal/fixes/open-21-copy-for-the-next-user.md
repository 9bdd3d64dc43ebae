# open-21: a service worker's copy of a private response reached the next user

**Found by** the testers of the five rules (models); it had become assumption U8.

**How it showed.** Behind a service worker that constructs same-origin responses from a copy, a user who signed in within 2.5 s of the
previous user's last response was shown that response as `live`.

**Cause.** Only its `Date` reveals such a copy, and that is compared with a tolerance of 2.5 s.

**Fix.** Behind a service worker, the browser keeps the `Date` and a fingerprint of the user of the last private response for each path.
Another user's first response needs a later `Date`, which needs no tolerance. If it has none, the request is repeated once after 1.1 s. A feed
that names no user counts as another user's with each subscription.

**Test.** `js/test/private-copies.test.ts`.

**Cost.** Behind a service worker, a new user whose first response is in the same second as the previous one's waits 1.1 s and pays twice.

## Copies without a `Date`

Two setups still gave the next user a copy (`private-copy`). A provider refuses `_fetchmesh`, and a service worker forces the HTTP cache or keeps a copy under another path. Or a `fetch` function constructs its response from its own copy.

**Fix.** For such a response the browser keeps 16-bit fingerprints of the `owner` and the body. Another owner's equal body is an error that names the remedies.
That would refuse two empty accounts, so it applies only where a copy is possible: behind a service worker without the nonce and without `no-store`, and to a function that has not read `init.signal`, and so has not passed the request on.

**Test.** The second half of `js/test/private-copies.test.ts`.

**Cost.** In those setups the second of two owners with equal data has that error until the data differs, or the source has `cacheBusting: false`. [retest-5](retest-5-equal-bodies-behind-an-adapter.md) narrows that.

**Not chosen.** Requiring `no-store` would stop every such source behind an ordinary service worker, which `e2e/service-worker.test.ts` supports. Probing the function with an aborted signal sends an uncounted request if it drops the signal.

**What remains** (`private-copy`).

- The source has no `owner`. An equal body is then also that of a user who has returned or has a new token.
- The function reads `signal` before it answers from its copy, and ignores the URL's query.
- The copy is of a response that the page did not get, such as one to a request that the sign-out aborted.
