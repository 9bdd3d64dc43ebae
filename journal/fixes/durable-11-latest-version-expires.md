# durable-11: holders deleted a feed's latest saved version

**Found by** the durable tester (a model), on real processes. The third cause was a lead of the tooling tester (a model).

**Symptom.** Eleven minutes after a feed's last version, about 5% of the spares' copies of it were gone.

**Causes.** Each made a holder take its latest version for superseded, and each was confirmed in the core's test network.

1. The root tells a holder that is no replica that a later version exists. If that answer crossed the copy of that version, the holder marked the new version.
2. The mark was permanent. If the later version was lost before it was saved, all three spares dropped the latest saved one.
3. A removed signer set's record with a time in the future ranks last for good, so it superseded every valid version.

**Fix.**

1. A holder ignores that answer if it has stored a record since the inventory.
2. A root that has had no later version for 30 s withdraws the mark, and a root keeps none itself.
3. The last record that verifies counts as the latest, also when a root answers an inventory. The refused ones stay, because their signers may be accepted again, and no wall clock is involved.

**Tests.** `internal/core/latest_retention_test.go` has one for each cause.

**Cost.** A former holder's last version can stay longer. After a start or a change of signers, a holder verifies the last record of each oracle feed again, and at most four per feed and maintenance pass until one verifies.
