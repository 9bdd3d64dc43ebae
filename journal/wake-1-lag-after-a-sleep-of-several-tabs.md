# wake-1: a lag that began while several tabs slept shows live (open)

**Found by** the wake tester (a model), in Chromium in `mesh` mode, with `Date` hidden by CORS. It is a case that the fix of oracle-1 left out.

**Symptom.** With two or three tabs in the browser that slept, prices that were 21 s old were live in each. One tab alone was stale.

**Cause.** A neighbor's report replaces the bound that a tab has carried over the sleep, and a neighbor that slept too has learned its clock from the lagging node. A tab without samples of its own carries no bound.

**Fix.** None was tried. The bound could outrank reports, but then no neighbor could correct a device whose clock was wrongly set forward.

**Test.** `TestLagThatBeginsDuringASleepOfSeveralTabsIsNotLive` is expected to fail.
