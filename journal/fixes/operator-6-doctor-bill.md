# operator-6: the bill that `doctor` called "at most" was under a third of the real one

**Found by** the operator tester (a model).

**Symptom.** With a slow feed listed first, or a period under the sampling interval, one peer paid up to 3.7 times the ceiling.

**Cause.** The mean gap of the one observed feed replaced the declared timing, for all feeds.

**Fix.** The bill uses the shortest declared interval. An observation can only lower it.

**Test.** `TestBillIsACeilingWhicheverFeedWasObserved`.
