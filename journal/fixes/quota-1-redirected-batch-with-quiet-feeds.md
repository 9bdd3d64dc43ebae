# quota-1: a redirected batch with quiet feeds cost 2 to 3 requests per update

**Found by** the quota tester (a model). With one active feed, 2 quiet ones and 2 hops, an update cost 2.0 to 2.1 requests. With 5 and 3 it cost 2.6 to 3.05. A lone feed with a period of 4 s and 3 hops cost 1.6.

**Cause.** The leaky bucket of [bill-6](bill-6-redirected-batch.md) took its rate from the contracts of all watched feeds, including those that had stopped.
A request whose updates paid for it was never paced ([resume-3](resume-3-redirected-batch-of-several-feeds.md)). A lone feed's request finds that many only after a delay, so every second request came at once and found one.

**Fix** (`listWatchedContracts`, `AddGroupExtraRequests`). Paused and failing feeds add nothing to the rate, unless all feeds are such. A group in debt, with too few active feeds to pay for a request, is paced after every request if they have a longest interval.

| simulated, third window | before | after |
| --- | --- | --- |
| intervals of 2 to 12 s, 2 quiet feeds, 2 hops | 2.09 | 0.68 |
| the same, 5 quiet feeds, 3 hops | 2.99 | 0.99 |
| a period of 4 s, alone, 3 hops | 1.60 | 1.44 |
| intervals of 2 to 12 s, alone, 3 hops | 1.35 | 1.06 |

**Test.** `TestRedirectedBatchWithQuietFeedsKeepsTheAverageCost`.

**Cost.** The active feed of such a batch is as slow as a lone one: with several hops it has a request every 30 to 50 s. With one hop it is slower only in the first 10 minutes.
