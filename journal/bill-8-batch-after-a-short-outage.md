# bill-8: a batch was stale for 62 s after an outage of 4 s (open)

**Found by** the bill tester (a model), for 3 of 36 batched sources under repeated episodes of HTTP 503, and for 1 of 6 at 19648b5. Its peers were short of CPU time, and no script repeats it.

**Lead.** Watchers had resigned as overloaded, which lasts 60 s, and a listed member whose ledger seemed to refuse still counted as available.

No fix was tried, and there is no test.
