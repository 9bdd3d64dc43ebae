# hooks-3: a header computed in the render defeated `Retry-After` and `pollIntervalMs`

**Found by** the hooks tester (a model). A regression from the fix of web-1.

**Symptom.** A polled public feed sent 9 requests in 80 s after `Retry-After: 600`, or with an interval of a minute.

**Cause.** Each change of headers, at most every 10 s, started a poller that polled at once. Delays were kept by all headers.

**Fix.** The new poller takes over the due time and the backoff, unless the URL or the interval has changed or the last request was rejected. A public feed's delay is also kept by its id and URL.

**Test.** `hooks-3` in `js/test/credentials.test.ts`.

**Cost.** A public feed that gets another API key waits for the rest of the old key's `Retry-After`, because a key cannot be told from a request id. A rejected feed with a computed header still retries every 10 s.
