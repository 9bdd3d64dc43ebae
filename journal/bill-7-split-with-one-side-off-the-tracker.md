# bill-7: a stopped version is fetched 9 to 12 times around a split whose one side has no tracker

**Found by** the bill tester (a model). It is open, and no fix was tried.

**Symptom.** 8 peers split into 5 and 3 for 130 s, only one side reaches the tracker, and the feeds stop 20 s into the split.

**Cause**, from the timelines of real processes. The side with the tracker claims the whole share and makes 6 or 7 requests. After the split the other side gets its share back, and pays from its own ledger before the two have merged.

**Test.** `TestStoppedVersionKeepsItsLimitWhenASideWithoutTheTrackerReturns` is expected to fail, with 10 to 12 requests. On the core's test network, where the larger side loses the tracker, both sides already pass 8 together before the split ends. That was not traced, and may be a second cause.
