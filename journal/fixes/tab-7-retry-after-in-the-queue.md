# tab-7: polls that waited for a cap ignored `Retry-After`

**Found by** the browser tester (a model).

**How it showed.** 20 feeds shared a cap of 10 a minute. After HTTP 429 with `Retry-After: 600`, the other 19 still sent their requests.

**Cause.** The poller read the page's delays before it joined the cap's queue, and not when it left it.

**Fix.** `RequestCaps` reads the delay when it is about to hand out a token: for a poll, a connection and a poll's second request. The
poller's own check is gone.

**Test.** `js/test/request-limits.test.ts`: "polls that wait for a cap obey a Retry-After that arrives meanwhile".
`js/test/request-cap.test.ts`: "a connection and a second request wait for Retry-After".

**Cost.** None.
