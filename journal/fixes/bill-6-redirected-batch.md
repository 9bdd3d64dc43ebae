# bill-6: a redirected batch of one irregular feed cost over 1.5 requests per update

**Found by** the bill tester (a model): 1.7 to 1.8 in the first 640 s.

**Cause.** A new ledger counts the time before its start as one request per update, and the group spent that surplus on hops. A group in debt still makes about 0.7 requests per update,
so with two or three hops each it cost 1.9 to 2.9 for good, which no test had tried.

**Fix** (`AddGroupExtraRequests`). While the window includes the group's start, a hop is charged twice. A request with several hops also fills the leaky bucket of unbatched feeds ([field-11](field-11-redirect.md)).

| one hop, simulated: blind, default and hinted timing | first window | third window |
| --- | --- | --- |
| before | 1.66, 1.54, 1.66 | 1.35, 1.32, 1.37 |
| the leaky bucket, always | 0.99, 0.85, 1.26 | 0.81, 0.37, 0.81 |
| the leaky bucket, in the first window | 0.99, 0.85, 1.26 | 1.35, 1.23, 1.40 |
| hops charged twice in the first window (chosen) | 1.49, 1.40, 1.52 | 1.35, 1.37, 1.37 |

The bucket's rate follows the mean interval, which its own delays lengthen. An earlier attempt used it while the group was in debt, which the first window is not.
The first window may be 8 requests over, about 1.59 here. A feed with a steady interval of 7 s had 1.60.

**Cost.** With several hops per request a batch slows like an unbatched feed: to 0.6 per update, and without a longest interval to a request in 6 to 9 minutes.

**Tests.** `TestRedirectedBatchOfAnIrregularFeedKeepsTheAverageCost`, `TestBatchWithSeveralRedirectsPerRequestKeepsTheAverageCost`.
