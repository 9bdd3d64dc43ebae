# lag-3: a small step of the provider's clock explained a lag of any size

**Found by** the lag tester (a model), on real processes.

**Cause.** One higher version with an earlier time counted as proof of a step of any size, until the shortfall ended. A lag that grew after a step of 4 s was then accepted as part of it.

**Fix.** It proves no more than the shortfall of its own response, and a second. A signed feed refuses that response, so its round carries that size in place of a flag.

**Tests.** `TestSmallStepOfTheClockDoesNotExplainALagThatFollows` and a shared case.

**Cost.** The feed is stale until the lag has ended.
