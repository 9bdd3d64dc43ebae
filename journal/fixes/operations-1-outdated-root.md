# operations-1: a root without an oracle's new signers saves nothing

**Found by** the operations tester (a model). **Partly fixed.**

**How it showed.** Three peers of the namespace did not use an oracle, and so had no `signers`. After a rotation, the feeds rooted at them had no saved version, and cost up to 3 requests per sample.

**Cause.** The closest router stays the root although it can verify none of the feed's records, and only a root counts holders. If all three holders are outdated, the members also lack each other's content and repeat requests.

**Attempt.** A holder applied the unsigned part of a result whose record it could not verify, so that it would not take the members for failed. Simulated, with three outdated holders and four seeds, 60 periods
cost 89 to 96 requests instead of 110 to 118. Nothing was saved, and the live time fell from 66 to 98 s of 120 to 34 to 86 s, so it was removed. With one or two outdated holders the cost is 60 to 73 without it.

| option | why not |
| --- | --- |
| holders take signer sets from watchers, only to hold and relay | A visitor would name its own set, and its far version would stop any oracle feed. |
| an outdated router steps down | An invented oracle with invalid records would demote every router. |

The fix of [freshness-11](freshness-11-outdated-majority.md) then closed the cost: the same test has 60 requests for 60 periods.

**Fix.** The root answers a record that it cannot verify (`own_save.go`). The fetcher then holds the version, sends it to its neighbors in turn, those first that have acknowledged before, and counts their acknowledgements itself.
The holders' inventories still reach the root, which passes a `Get` to them. No root confirms such a call, which is safe because an oracle replaces no version.

The root requested every listed version again after each inventory: 4.6 MB a minute for one feed in a mesh of ten. A holder now sends one random copy while that root refuses them, which leaves 0.4 MB with the inventories.

**Tests.** `TestOracleIsSavedAtItsUsualCostAlthoughItsClosestRoutersLackTheSigners` and `own_save_test.go`.

**Cost.** Such a `Get` takes 7 s. A holder that leaves is not replaced until a root has the signers.

**What remains.** A fetcher with fewer than two updated routers among its neighbors saves nothing. `TestOracleIsSavedAlthoughAllRoutersLackTheSigners` is expected to fail.
Updated leaves could hold the version, but they have no links to each other, and acknowledgements and device ids belong to a link.

**Forwarding unverified publications** (`passOnUnverified`) narrowed the promise that relays reject forgeries. We removed it again to restore that: updated tabs were live for 32 to 62% of the time (five simulated seeds) in place of over 97%, so it stays.
A relay without the new set gets the same result from a rotated proof as from a forged one, so it drops both or neither. No watcher shows either, and no holder stores it.

`TestLostHolderIsReplacedAlthoughTheRootLacksTheSigners` is also expected to fail.
