# lag-2, lag-12: an old response was taken for a withdrawal

**Found by** the lag tester (a model), on real processes. The fix of recheck-2 caused both.

**lag-2.** After a reload, a source with `maxLagMs` went back to an earlier publication that `Age` or the declared lag dated before the stored one. Any declared lag counted as proof that a response was current.

**lag-12.** If `as_of` came from a gateway's clock and the replica behind it was stuck on an earlier publication, that publication showed live after a minute.

**Fix.** The fix of recheck-2 is undone, in the fetchers, the display of a restored value, polling tabs and the page. An earlier publish time in a feed without versions is always a lagging replica's.
The first attempt only required a response that was generated after the dispute began. That fixed lag-2, but nothing tells lag-12 from a withdrawal.

**Tests.** `TestStuckReplicaWithoutVersionsDoesNotReplaceLaterContent`, `js/test/withdrawn-content.test.ts` and a shared case.

**Cost.** recheck-2 is open again.
