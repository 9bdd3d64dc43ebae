# The value that release 0.1.0 stored came back

Ids: operator-2, operator-5, operator-17. Found by the operator tester (a model), with both releases' programs and in Chromium.

The record of 0.1.0 was copied and left in place. A rollback showed it again, the next upgrade ignored what 0.1.0 had stored meanwhile, and in a browser each new feed id inherited it. It also has no time of writing, which counted as fresh, so a restored backup showed at once.

Both stores now move the record, in one transaction, and keep the higher version if the feed has its own. An unknown age counts as old.
Keeping the old key current for a rollback was rejected: 0.1.0 reads neither epochs nor a signature for another feed id.

Tests: `internal/node/migrate_record_test.go`, `js/test/record-order.test.ts`. `TestStateOfRelease010KeepsItsVersionFloor` now allows the stored value to wait for the mesh.
Cost: after a rollback 0.1.0 starts with no stored value. A browser that an earlier release has upgraded still has the old row, and shows it once if the feed's id changes in the same deploy as this upgrade.
