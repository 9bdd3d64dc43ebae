# rejoin-5: after a common pause, the smaller side of a split can take the budget

**Found by** the rejoin tester (a model). Open.

**Symptom.** All 7 peers were paused for about 10 s, and a split of 5 and 2 began in the pause, with the tracker up. In 2 of 16 pauses the 2 took the budget, and the 5 were not joined for the 70 s of the split. At b70e30f it was 1 of 16.

**Probable cause.** The first peer that founds a mesh after the pause claims the share, whichever side it is on. This was not traced.

**Fix.** None was tried, for lack of time.

**Test.** `TestLargerSideRejoinsAfterASplitDuringACommonPause` is expected to fail.
