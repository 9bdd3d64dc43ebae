# tab-12, lead-2, ops-6: a restore deleted versions within their retention

**Found by** the tab tester (a model). lead-2 was a suspicion from the code. The operations tester (a model) reproduced it as ops-6: after 70 s of write errors and a restart, `GetByHash` found 162 of 248 saved versions.

**How it showed.** Two tabs with different values of `release` held 115 MB together. After one had closed, `get` returned 11 and 0 of 24 versions that were two minutes old.

**Cause.** The limits are per peer, and the storage is per browser. `evictExcess` assumed that only failed deletes could exceed them, and ignored the retention. So did the limit of 8,192 versions per feed.
Failed deletes were never repeated (lead-2), so they too could make a later restore evict saved versions.

**Fix.** The limits apply only to admission. A restore keeps everything, and the store is full until versions expire. It then evicts no idle feed unless that ends the excess.
An inventory lists at most 8,192 ids, and its range covers the others. Failed deletes are repeated, up to 131,072 of them.

**Options.** A limit that the peers of a browser share would need a protocol between Workers, which tabs of earlier releases do not speak, and would halve each peer's room during a deploy.

**Tests.** `internal/core/store/restore_test.go`. It replaces `TestRestoredExcessEvictsTheOldestVersionsOfTheLargestFeed`, which required the loss.

**Cost.** After a restore a Worker can have the sum of its browser's peers in memory, and takes no new version until that is under its limit, which is at most 11 minutes for feeds that change.

The start epoch, which lead-2 also names, is in [state-3](state-3-checksum-of-the-owner-tag.md).
