# K15: the retries of an outage took a stopped feed's version beyond 8 requests

**Found by** the checker, once it counted failed requests (T2): `outage` at 300 tabs had versions with 5 answers, 3 failures and a further answer.

**Cause.** The ledger counted failures only after the next answer, and then left two requests whatever had been spent. Meanwhile the feed retried every 5 s.

**Fix.** Once an answer has shown that the feed has stopped, its failures count for that version at once, and its retries are spaced like its other requests.

**Test.** `TestFailuresCountTowardAVersionThatIsKnownToHaveStopped`.

**Cost.** A stopped feed that resumes during an outage is found by its own backoff, in up to 5 minutes, and not when the provider recovers. In that scenario 94.9% of the updates are on time, where 95.7% were.

**A version that is only overdue.** `outage` at 3,000 tabs, seed 31, still had a hinted version with 10 requests. On the core's test network the same happens if the last answer before the outage is overdue, but younger than twice the longest interval.
A failure beyond that age now counts too, if the version has had five answers (`TestFailuresCountTowardAVersionThatWasOverdueBeforeThem`).

**Open.** A feed that stops during a long outage, before any answer shows it, and batched feeds. See `K15-lost-requests.md`.
