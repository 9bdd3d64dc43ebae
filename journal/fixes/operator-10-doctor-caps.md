# operator-10, operations-11: `doctor` paid beyond its caps and its own announcement

**Found by** the operator tester and the operations tester (models).

**Symptom.** It sent a request under a cap of 0, ignored the file's cap, and applied a source's cap to each document (operator-10). It observed a batched source once for each value of a second parameter (operations-11).

**Cause.** A cap only stretched one document's interval. The key that groups feeds for the bill also chose the feeds to observe.

**Fix.** All checks take each request from one set of sliding windows, by source key and for the file. Each source is observed once.

**Tests.** `TestRequestsStayWithinEveryCap` and `TestBatchedSourceIsObservedOnceAndWithTwoValues`. `TestFractionalCapAllowsOneSample` expected one request under a cap of 0, and now expects none.
