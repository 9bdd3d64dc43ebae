# load-7: 200 concurrent calls of Get by a receive-only peer took up to 15 s

**Found by** the load tester (a model), on real processes with 80 ms of latency and 2% loss.

**Cause.** A leaf has two links, and one lossy link carried about 50 KB/s. Each call was retried after 1 s, while its answer was still queued, so the links carried 2.5 times the content. All answers of a feed used the same link.

**Fix.** An answer of several packets postpones the first retry of the calls that began with its own, for up to 7 s (`postponeRetries`). From 64 pending calls on, a leaf names its routers in turn as the gateway of the answers.
Postponing alone, for up to 5 s, left 4 of 400 calls late on real processes. With both, the slowest of 400 took 9.1 s, in one run.

**Test.** `TestConcurrentGetsAreNotAnsweredAgainWhileTheirAnswersAreQueued` bounds the bytes, because the test network does not limit a link's rate. No test shows the gain from the gateways.

**Cost and limit.** A lost attempt in such a burst is repeated only when the answers pause for 0.5 s. A burst beyond what the links carry in 10 s still takes longer.
