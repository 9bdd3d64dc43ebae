# tabs-9: one late publish time narrowed a hinted feed's window for the later versions

**Found by** the tabs tester (a model). The fix of history-11 was incomplete.

**Symptom.** The publish times were the starts of slots, except one that was 2.95 s late. Seven versions later, a polled value was live up to 5.77 s after the next publication.

**Cause.** The window in which a version can follow its publish time was narrowed by the largest delay of any version. A delay limits only its own version's window.

**Fix.** In Go and TypeScript, each version's window follows from its own delay. Where it shrinks, the misses that are carried over from earlier versions move back by as much, because they may have used the wider window.

**Tests.** "slot starts and a few exact times" in `TestHintedLeaseEndsInTimeWhateverThePublishTimesRound`, and a case in `testdata/lease-cases.json`.

**Cost.** With exact, jittered times and no `as_of`, a lease can start earlier by up to the jitter. The stale time was not measured again; the property test still has 90% of its responses live.
