# calls-3: redirected batches that were within the cost limit get about half of their requests (open)

**Found by** the tester of the `Get` fixes (a model), on real processes. A regression from the fix of [quota-1](quota-1-redirected-batch-with-quiet-feeds.md).

| irregular feeds, one run of 10 minutes | requests per update, before | after | longest gap, before | after |
| --- | --- | --- | --- | --- |
| 2 active and 3 quiet, 3 hops | 1.44 | 0.59 | 11 s | 26 s |
| the same with hints | 1.42 | 0.55 | 11 s | 26 s |
| 1 active, 3 hops | 1.19 | 0.55 | 41 s | 51 s |

No batch with one hop lost as much.

**Cause.** That fix paces a group in debt after every request with several hops, at the rate of its active feeds' longest intervals. Feeds that publish more often could pay for more requests.

**No fix was tried,** because the core was frozen. The earlier rule cost up to 3 requests per update, so the fix of quota-1 stays. A URL that does not redirect avoids both.

**Test.** `TestRedirectedBatchWithinTheCostLimitIsNotSlowed` is expected to fail: 0.77 requests per update, against 1.22 before that fix.
