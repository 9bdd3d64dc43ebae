# tabs-10: an overdue version was live for about 4 s after entering `mesh` mode

**Found by** the tabs tester (a model). It is pages-8 for the mesh.

**Symptom.** A feed with a period of 20 s and no times had been stuck for 45 s. After a change from `direct` to `mesh`, or a reload of the only tab, it was live again for 4 s.

**Cause.** A new round took the stored version for a new one.

**Fix.** The lease of a restored version without `as_of` starts no later than the longest interval after it was stored (`restored_lag.go`), which covers native peers too. The page applies that limit to a polled version, which the core does not know.

**Tests.** `TestRestoredVersionIsNotLiveOnceItIsOverdue`, and `tabs-10` in `js/test/stuck-replica.test.ts`.

**Cost.** If the device's clock is set forward, the stored version can be stale until the next one.

## Three more cases

| live again | cause | fix |
| --- | --- | --- |
| after a second reload within the interval | The Worker stored the version again, with a new date | It reads the row before its first write, and a repeated version keeps its date |
| content without versions, after any reload | The limit left it out, because it can return | The limit holds until other content has shown. The page keeps the date of content that a new round has numbered again |
| a polled version with a hint and a publish time | The page did not store the hint | Its row has `nextAt`, which earlier releases ignore |

**Tests.** `TestRestoredContentWithoutVersionsIsNotLiveOnceItIsOverdue`, and `tabs-10` in `js/test/stuck-replica.test.ts`.

**Cost.** The Worker reads one row per subscription. Content that has returned to the stored one while the peer was away is stale until it changes, as in polling, if the contract has a longest interval.
If the provider postpones a hint after the page has stored it, a later page in `mesh` mode shows that version stale.

## Polled content with a publish time and no version

Later publications of the same content can reach the page only as leases, so a lasting limit would keep a healthy feed stale.

**Fix.** The limit applies while the mesh's record has the polled publish time, and its lease ends within 6 s of the record's arrival. Any later lease ends the limit. Tests: the last two `tabs-10` in `js/test/stuck-replica.test.ts`.

**Cost.** If such content has been republished and the mesh still has the earlier record, it is stale for up to 6 s more on entering `mesh` mode.

**What remains.** The limit leaves out a polled row with a hint and a publish time that an earlier release wrote, because that row lacks the hint.
