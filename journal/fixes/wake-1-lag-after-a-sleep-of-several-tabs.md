# wake-1: a lag that began while several tabs slept showed live

**Found by** the wake tester (a model), in Chromium in `mesh` mode, with `Date` hidden by CORS. It is a case that the fix of oracle-1 left out.

**Symptom.** With two or three tabs in the browser that slept, prices that were 21 s old were live in each. One tab alone was stale.

**Cause.** A neighbor's report replaces the bound that a tab has carried over the sleep, and a neighbor that slept too has learned its clock from the lagging node. A tab without samples of its own carries no bound.

**Fix.** A tab also carries a reported bound over the sleep, and reports no clock while its samples are behind the carried bound. A neighbor that was awake still reports, and so corrects a device whose clock was wrongly set forward.
Letting the bound outrank reports would have prevented that.

**Test.** `TestLagThatBeginsDuringASleepOfSeveralTabsIsNotLive`.

**What remains.** The bound ends after 5 minutes, as for [one tab](oracle-1-lag-after-a-sleep.md), and a tab that opens after the sleep has none.
