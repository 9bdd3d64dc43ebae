# ledger-13: an update without a version number was fetched 10 to 14 times across a split

**Found by** the ledger tester (a model).

**Cause.** Each side numbers a content with its own fetch time. At the merge the higher number passed for an update, and its ledger replaced the other.

**Fix** (`renumbered.go`). Records of such a source with the same hash share a ledger, in results, replies and reads, whichever number is higher.

**Test.** `TestUnversionedUpdateHasOneCountAcrossASplit`.

**Cost.** A peer that misses B in A, B, A carries the count of the first A over.

**Failed attempt.** Merging on receipt was not enough (1 of 12 seeds): a fetcher that was also the root never heard of the other side's count. A member that gets a second number now sends its ledger to the holders.
