# browser-13, connectors-10, field-13: `Retry-After` was ignored or forgotten

**Found by** the browser, connectors and field testers (models).

**How it showed.** A tab sent 4 to 17 requests within a `Retry-After` that was an HTTP date, came with a JSON-RPC throttle, or was followed
by a freeze or a new subscription.

**Cause.** A date needed the `Date` header, which CORS hides by default. Polling read the header only for an error status. The delay was
only a timer of the poller, or state of the Worker.

**Fix.** The device's clock replaces a missing `Date`, in Go and TypeScript. Every failed response is checked for the header. The page keeps
each delay in `RetryDelays`, also those of the mesh's requests. Pollers wait for it, and the page answers a new Worker's request with the
rest of the delay without sending it.

**Test.** Four cases of `testdata/parsing-cases.json`, and `js/test/request-limits.test.ts`.

**Cost.** A device whose clock is slow waits longer for a date. The new Worker's ledger counts one request that was not sent. A reload still
forgets the delay, and so costs one request.
