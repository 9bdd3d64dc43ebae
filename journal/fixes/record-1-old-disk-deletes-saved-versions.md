# One peer with an old disk made restarted holders delete saved versions

Id: record-1. Found by the record tester (a model), on real processes. It had been a lead, `DropRestored`.

## How it showed

A feed had one epoch, and its holders closed. Three other peers later watched it in epoch 0, saved versions and restarted. One of the first holders returned, and `Get` failed for 21 to 33 of 48 versions that were a minute old.

## Cause

Retention took the order of ids for the order in time. A root whose first version was older than the retention sent its id as a floor, and holders deleted their restored versions below it.
The epochs of different meshes have no such order. For the same reason the true latest version expired, because an old one sorted after it, and a root told former holders that theirs was superseded.

## Fix

- No peer deletes a version on another's word any more. A returning holder keeps its old versions until their own retention ends.
- A root leaves a listed version uncopied only if its revision or signed time also precedes the root's first version.
- The version with the highest revision is kept like the last one, and its retention starts when a later one arrives. A former holder is superseded only by a root that is ahead in both orders.

Tests: `TestOldDiskOfAnotherMeshDeletesNoSavedVersion`, `TestLastServedVersionOutlivesAnOlderOneOfAHigherEpoch` and `TestOnlyVersionsThatPrecedeAFullHistoryInTimeHaveExpired`.

## Cost

A visitor who returns after a long time keeps the old versions for up to 11 more minutes. Those of a signed feed without publish times are also copied to the root.
