# connectors-9: a URL with a password failed in a tab, and telemetry got it

**Found by** the connectors tester (a model).

**How it showed.** Every request failed, and each `request` event had the URL with the password and the secrets.

**Cause.** `fetch` refuses user information in a URL, and its message was passed on.

**Fix.** The user information becomes an `Authorization` header, as in Go, and URLs are removed from the message of any error that `fetch`
throws.

**Test.** The last two tests of `js/test/http-cache.test.ts`.

**Cost.** None.
