# open-22: a private feed without `owner` kept the previous user's value

**Found by** the review of the documents, which only warned of it.

**How it showed.** The user changed by a cookie, or by a token that `fetch` looks up, while the feed stayed subscribed. After a sign-out
the state was an `error` with the previous user's value, and if the next user's version was lower it was `stale` with it, without limit.

**Cause.** Such responses were taken for a failure or for a lagging replica, after which a feed keeps its last value.

**Fix.** A feed whose declaration does not name its user (`hasUnknownUser`) discards its value when the provider rejects a request, when a
successful status has an unusable body, and when a refused response has outlasted the lease. It then catches up as a new subscription does,
and the version stays its floor. After a rejection that floor counts as probably another user's.

**Test.** `js/test/user-switch.test.ts`.

**Cost.** Such a feed is `loading`, not `stale` with its value, behind a replica that lags for over 5 s and after a corrupt response.

**Not chosen.** Requiring `owner` stops every private source of the earlier documents. A hash of `document.cookie` misses an `HttpOnly`
cookie, and changes with every other one.

**What remains** (`unnamed-user`). Nothing shows the change before the next response. The Go API keeps its value as before.

A page whose `HttpOnly` cookie has changed sees exactly what it would see without the change, so only refusing the declaration can end this. That was tried as one check in `defineFeed`.
It refuses every private source of the page's origin that 0.4.0 documents without `owner`, among them `/api/me`, whose user is not known before its first response, and the reproduction of app-1. 41 of the 89 tests that it was run with failed.
Such a program could only pass a constant `owner`, which has the same fault and loses the guards above.
