# An idle fast chain was stale, and an old node without Date is live

Ids: freshness-5, freshness-7. Found by the freshness tester (a model), in the fix of field-2.

**5.** A chain that makes blocks only on demand looks like a stalled node, until its next block: a stalled node resumes with old timestamps or many blocks, and an idle chain with one block and a new timestamp.
Such a pair replaces the block time with the longest such gap for an hour. At first it suspended the rule, so one pause of a busy chain hid every stall for that hour. `Date` also counted against a chain whose blocks arrive 3 s after their timestamps; it now does only beyond 5 s.
Tests: `TestStalledOrLaggingNodeOfAFastChainIsNotLive`, `TestStalledSampledSourceWithoutMaxIntervalIsNotLive`, and three shared cases. Cost: a gap that is longer than all before it is stale.
A stall of a chain that idles is marked 5 s after its longest gap, which can be late by up to that gap. A node that has always lagged by under 5 s is late by as much: its responses are those of a healthy chain whose blocks take that long to arrive, which must stay live.

**7.** Without `Date`, a node that has always been 10 minutes behind gives the responses of a current one to a device that is 10 minutes fast. We had picked live, once the versions advanced.
Only a wrong device loses by the other choice, so the calendar, less a minute, now bounds the provider's clock from below for `as_of` and publish times alike (`lease/calendar.go`).
A fetcher that is ahead of the median of its neighbors' calendars uses that median; each peer tells its neighbors the time to 8 s, in 4 bytes.
We first let the round count the fetchers whose calendars agreed. A feed keeps its fetcher for long, so one fast device made its feeds stale for all: 9% of the time in seed 61 of `TestRandomFaults`, where a seventh of the clocks jump by an hour.

Tests: `TestNodeThatAlwaysLagsWithoutDateIsNotLive`, `TestOneFastDeviceAmongCorrectOnesIsLive`, four shared cases.
Cost: without `Date`, a device that is over a minute fast is stale if it polls or has under two neighbors, and so is a development chain whose timestamps are in the past.
A lag of under a minute remains, because the scenarios' ordinary devices are up to 30 s wrong. `TestNodeThatAlwaysLagsByUnderAMinuteWithoutDateIsNotLive` is expected to fail.

`TestStallOfAChainThatHasIdledIsMarkedInTime` is also expected to fail.
