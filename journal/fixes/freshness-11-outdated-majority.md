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

**Unbatched feeds.** The early resignation applies to them too, after the tester's unbatched control was live for only 63% in one run. With all three holders outdated, three of 24 simulated seeds were still live for only 4%, 40% and 67% of those 100 s.
While a member is left, a call for volunteers travels only with an update. The outdated members' updates repeated the last record of the retired signers, so the updated tabs dropped them, call included, until every outdated tab had resigned.
They now take the call from such an update, which is unsigned anyway. All 24 seeds are live for 98% or more. Test: `TestUpdatedTabsVolunteerAlthoughTheCallHasRetiredSigners`.

**Batched feeds.** They were still live for under 80% of those 100 s in 11 of 40 seeds, and for 53% at worst. Until an updated tab had fetched, no outdated one had seen a record that it could not verify, so each failed twice and the group backed off as in an outage.
The drivers now mark a batch whose signers are unknown, and its member resigns after that one failure. All of 100 seeds reach 80%. Test: `TestBatchedOracleIsLiveSoonAfterARotationThatMostTabsLack`, whose outdated tabs now report that mark.

The first attempt also counted the failure as that of a device that the provider has never served. Two such devices never back a feed off, so two outdated tabs made 67 requests in 10 minutes in place of 28.
`TestRotationThatEveryTabLacksCostsNoMoreThanAnOutage` covers that.

**What remains.** Nothing tells a group which tabs have the new signers. If few do, it finds one only at the rate of requests that an outage allows.
