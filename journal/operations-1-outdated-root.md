# operations-1: a root without an oracle's new signers saves nothing

**Found by** the operations tester (a model). **Open.**

**How it showed.** Three peers of the namespace did not use an oracle, and so had no `signers`. After a rotation, the feeds rooted at them had no saved version, and cost up to 3 requests per sample.

**Cause.** The closest router stays the root although it can verify none of the feed's records, and only a root counts holders. If all three holders are outdated, the members also lack each other's content and repeat requests.

**Attempt.** A holder applied the unsigned part of a result whose record it could not verify, so that it would not take the members for failed. Simulated, with three outdated holders and four seeds, 60 periods
cost 89 to 96 requests instead of 110 to 118. Nothing was saved, and the live time fell from 66 to 98 s of 120 to 34 to 86 s, so it was removed. With one or two outdated holders the cost is 60 to 73 without it.

| option | why not |
| --- | --- |
| holders take signer sets from watchers, only to hold and relay | A visitor would name its own set, and its far version would stop any oracle feed. |
| an outdated router steps down | An invented oracle with invalid records would demote every router. |

The fix of [freshness-11](freshness-11-outdated-majority.md) then closed the cost: the same test has 60 requests for 60 periods. Nothing is saved still.

**To try next.** A router declines one feed to its neighbors, which then route, probe and choose replicas for that id as if it were absent. That changes every use of the routing table by feed id,
and routes that skip many routers can end at several roots.

**Test.** `TestOracleIsSavedAtItsUsualCostAlthoughItsClosestRoutersLackTheSigners` is expected to fail.

**Forwarding unverified publications** (`passOnUnverified`) narrowed the promise that relays reject forgeries. We removed it again to restore that: updated tabs were live for 32 to 62% of the time (five simulated seeds) in place of over 97%, so it stays.
A relay without the new set gets the same result from a rotated proof as from a forged one, so it drops both or neither. No watcher shows either, and no holder stores it.
