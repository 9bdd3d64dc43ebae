# field-11: a redirect doubled the paid requests

**Found by** the field tester (a model).

**How it showed.** A provider that answered `/path` with HTTP 301 cost 2.00 requests per update, and 18 a minute under a cap of 10.

**Cause.** Both clients followed redirects below the caps and the counter, and remembered nothing.

**Fix.** Each hop is charged to the caps and the counter. A native peer requests the target of a permanent redirect, or of one that only
changes a trailing slash, directly for 10 minutes. A tab does so only for the trailing slash.

**Test.** `TestRedirectIsCountedAndALastingOneIsPaidOnce`, and `js/test/request-limits.test.ts`.

**Cost.** This is still open for a temporary redirect to another path, and in a tab for a permanent one too: it costs 2 requests per update,
and the ledger sees one. A test of that is expected to fail. A tab counts one hop, because a browser hides their number.

**Rejected options and wrong guesses.** A tab cannot remember other targets: `/latest` to `/versions/123` and `/v1` to `/v2` look the same
to it, and remembering the first would show a frozen value as live. Refusing all redirects passed the case and keeps the bill, but stops
sources that work. What is left to try is to report the hops to the ledger, so that such a feed turns stale and does not overspend.
