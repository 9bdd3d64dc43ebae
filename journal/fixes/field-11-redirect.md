# field-11: a redirect doubled the paid requests

**Found by** the field tester (a model).

**How it showed.** A provider that answered `/path` with HTTP 301 cost 2.00 requests per update, and 18 a minute under a cap of 10.

**Cause.** Both clients followed redirects below the caps and the counter, and remembered nothing.

**Fix.** Each hop is charged to the caps and the counter. A native peer requests the target of a permanent redirect, or of one that only
changes a trailing slash, directly for 10 minutes. A tab does so only for the trailing slash.

A hop that remains is reported with the request's result, and every member charges it to the feed's ledger. A leaky bucket then allows 0.7 hops per update, with a burst of 5.
Polling in `direct` mode waits 1.4 intervals after a redirected request, unless a lease needs an earlier one.

**Test.** `TestRedirectIsCountedAndALastingOneIsPaidOnce`, `TestRedirectedFeedKeepsTheAverageCost`, and `js/test/request-limits.test.ts`.

**Cost.** On the core's test network a feed of 4 s whose every request is redirected costs 1.47 requests per update in its first 10 minutes and 1.40 later, where it cost 2.0,
and skips 30% of its updates. With no declared interval its mean interval grows with the delay: 0.81, 0.40 and 0.29 in the first three windows. The protocol version is 6. A tab counts one hop, because a browser hides their number.

**Rejected options and wrong guesses.** A tab cannot remember other targets: `/latest` to `/versions/123` and `/v1` to `/v2` look the same
to it, and remembering the first would show a frozen value as live. Refusing all redirects passed the case and keeps the bill, but stops
sources that work. Charging the balance alone left the cost at 2.0, because a ledger in debt still allows one request per update.
