# load-8: a feed without versions whose content alternates can stall (open)

**Found by** the load tester (a model): 84 to 123 s without a request in 6 of 40 feeds, with no fault. They were marked stale.

**Cause.** A, B, A between two requests is an unchanged answer, so the plan backs off as for a stopped feed, and each later request has an even chance of the same.

**Why no fix exists.** A provider that has stopped at A gives the same answers. Polling it on would pass 8 requests for one update, so the feed must slow down in both cases. Nor can a schedule avoid the unchanged answers: with intervals of 2 to 12 s, two changes fit into any gap of 4 s or more, and shorter gaps cost over 1.75 requests per update at a mean of 7 s. No code was tried.
Any bound of a minute between requests gives a stopped version at least 10 in 10 minutes. Spending its 8 sooner makes a stall rarer, but lengthens it to nearly 10 minutes.
With the timing `sampled` each sample is an update, and the feed does not stall.

**Tests.** `TestPolledFeedWithAlternatingContentDoesNotStall` is expected to fail. `TestSampledFeedWithAlternatingContentDoesNotStall` passes.
