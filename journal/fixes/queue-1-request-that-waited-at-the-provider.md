# queue-1: an orphan overwrote a saved replacement whose request had waited at the provider (open)

**Found by** the tester of the load record (a model), on real processes, in 4 of 4 trials. With `as_of`, or without the wait, in none.

**Symptom.** A source has reorgs and neither publish times nor `as_of`. One request waited 6 s in the provider's queue and returned the replacement, which was saved. Another was sent 1.7 s later and returned the orphan at once,
and its fetcher was then offline until the next version. When it returned, the orphan replaced the saved content on every holder, and `Get` returned it for good.

**Cause.** Without the provider's times, two contents are ordered by when their requests were sent.

**No fix is possible.** The twin execution has the reorg between the two requests, and a delay after the provider has read the first. That is history-2, in which the second request has the replacement.
Every peer gets the same inputs in both. So does the `Date` header, which a server sets when it sends a response and not when it reads the data. A rule that keeps the saved content fails the twin, whose replacement was already displayed.
No later request can decide, because the provider has moved on to the next version.

A later request that confirms the slow one's content would be evidence, but the same as a lagging replica gives after the twin. The tester's runs had none.

**Tests.** `TestLaterRequestOutranksADelayedResponse` passes. `TestQueuedRequestOutranksOneThatWasServedEarlier` differs only in the expected content, and is expected to fail.
