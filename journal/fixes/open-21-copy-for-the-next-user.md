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

**What remains** (`private-copy`).

- A provider refuses `_fetchmesh`, and a service worker forces the HTTP cache or keeps a copy under another path. The page sees the same
  response as from a service worker that passes the request on. Requiring `no-store` there would stop every such source behind an ordinary
  service worker, which `e2e/service-worker.test.ts` supports.
- A `fetch` function constructs its response from its own copy. It looks like any adapter for another HTTP client.
- The copy is of a response that the page did not get, such as one to a request that the sign-out aborted.

Refusing a body that equals the previous user's would cover these, and would refuse two empty accounts for good.
