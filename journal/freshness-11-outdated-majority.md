# freshness-11: an outdated majority kept a batched oracle stale for the updated peers

**Found by** the freshness tester (a model), after the fix of operator-9.

**How it showed.** With six outdated peers beside four updated ones, those were live for 41% of the time.

**Cause.** Mostly that of [operations-1](operations-1-outdated-root.md): a batched record goes only to its feed's root, and an outdated root dropped it. Besides, an outdated tab finds its feed overdue, so it volunteered again at each call, and two failures in a row backed the group off.
The first guess was the volunteers alone. With an updated root, the simulated mesh was live throughout without any change.

**Fix.** A peer that has verified no update of an oracle feed since one was due passes a publication that it cannot verify on to its children, at most 8 KiB every 0.4 s. Each verifies it, and blames no link.
A tab whose own request has failed does not volunteer while it receives records that it cannot verify. It then resigns after one failure, which counts as that of a device that the provider has never served.

**Test.** `TestMajorityWithOutdatedSignersDoesNotKeepABatchedOracleStale`, on six seeds: live for 29 to 55% before, 81 to 100% with the first change, 93 to 100% without the volunteers, and over 97% with the early resignation.
From 20 to 120 s after the rotation, while each outdated tab still has its first failure, twelve seeds are live for 56 to 100%, and 92% on average.

**Cost.** The tree of an oracle feed that has stopped carries a visitor's invalid records, at up to 20 KB a second per link. None is shown or stored.

**What remains.** The early resignation applies to unbatched feeds too, after the tester's unbatched control was live for only 63% in one run. Simulated with all three holders outdated, 13 of 16 seeds are then live for over 90%
of the same 100 s, where 8 were. The other three have 4%, 40% and 67%, with or without it, and are not traced. With an updated root all 16 are live throughout, so this belongs to operations-1.
