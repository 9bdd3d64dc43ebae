# connectors-4: one oversized read, made once, failed all shared reads from then on

**Found by** the connectors tester (a model).

**Symptom.** 100 s after the one read, every other read still failed.

**Cause.** A call left the set after 30 s and three live blocks. The feed that it had broken delivered no block.

**Fix.** While a feed of the set fails, calls that nobody has read for 30 s leave it, on a timer. Removing them only when a read fails was the first idea; an application that refetches on each block makes no read then.

**Tests.** `connectors-4` in `js/test/viem.test.ts`.

**Cost.** After a provider's outage of over 30 s, a tab's idle calls have left its set, so it changes feeds when it reads them again.
