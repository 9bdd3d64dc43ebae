# tooling-7: without a shortest interval, the bill came from the first feed alone

**Found by** the tooling tester (a model), in the fix of operator-6.

**Symptom.** With a feed of 12 s listed before five of 2 s, `doctor` gave "at most" 1,944,000 requests a month, and one peer paid at 2,894,400.

**Cause.** `doctor` observes one feed of a source, and took its interval for all if `timing` declared none.

**Fix.** The other feeds are presumed to change every 2 s, the fastest rate that the mesh is built for. Observing each would cost 30 requests per feed. A source with faster feeds has to declare `minIntervalMs`.

**Test.** A case of `TestBillIsACeilingWhicheverFeedWasObserved`.
