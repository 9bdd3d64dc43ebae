# record-6: one `FetchDirect` sent 13 requests

**Found by** the record tester (a model).

**How it showed.** A provider that read a request and closed the connection got it again on each idle connection, uncounted.

**Cause.** `http.Transport` repeats a GET whenever a reused connection closes before the response.

**Fix.** A request that has been written is not attempted again. The transport's `Proxy` function, which runs before each attempt, ends it.

**Test.** `TestRequestIsNotRepeatedOnAClosedConnection`.

**Cost.** A request that crosses the provider's closing of an idle connection now fails, and is retried by the protocol or the caller.

**Rejected options and wrong guesses.** An empty body also stops the repeats, but changes a GET on HTTP/2. Canceling the context races with
the next write.

The first fix also ended HTTP/2 requests that a server had declared unprocessed with GOAWAY, which the page tester (a model) found as page-7. It now applies
only to HTTP/1 (`TestRequestMayBeRepeatedOnHTTP2`).
