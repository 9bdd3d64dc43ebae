# K22: a congested tab never repeated a subscription

**Found in** the project's earlier records (`TestRandomSplits` seed 385).

**Cause.** `repairFeed` waited for the end of the congestion, which a tab that is on many shortlists may never reach.

**Fix.** It waits at most 16 s after the feed's last update, repair or change of parent. The repair still takes a token.

**Test.** `TestCongestedTabRepeatsALostSubscription`.

**Cost.** At most one subscription and one backup per silent feed every 16 s, on a full uplink.

Seed 385 itself still fails: 4.5% stale after its faults, against 6.0% without this fix. See [K28](K21-K28-late-after-splits.md).
