# upgrade-5 to upgrade-9: gaps in the recovery of `held-1.db`

**Found by** the upgrade tester (a model) on real processes, most from leads of the tooling tester (a model). **Fixed.**

| how it showed | cause | fix |
| --- | --- | --- |
| upgrade-5: read errors during one start left 0 of 20 versions. | A failed read counted as damage, and the empty rebuild replaced the file. | No rebuild follows a failed read. The peer serves what it could read, and each write opens the file again. For `state.db` the error no longer advises to delete it. |
| upgrade-6: one flipped bit in a page's element count left 0 of 20. | The lost pages were noticed, but did not start the salvage. A test of every bit also found that a page's overflow count could claim intact pages. | Any page that is neither in use nor free starts the salvage, and a page claims only what its elements fill. |
| upgrade-7: a peer with a damaged file did not start on a full disk. | The rebuild needs room for a second copy. | The peer serves the intact entries and leaves the file as it is. Each write tries the rebuild first, and fails without it, so the peer counts for no new version. |
| upgrade-8: a kill during the rebuild left up to 96 MiB for good. | Only the process that made the temporary file removed it. | The next start does, once it has the directory's lock. |
| upgrade-6: one flipped bit in a bucket's name hid all versions, with no log. | No checksum covers the name. | An entry's feed id depends on the namespace, so the start moves the intact versions of its namespace out of every other bucket. |
| upgrade-9: `New` failed after the `Close` of a database that was damaged while open. | bbolt may hold its mutexes then, so it was not closed, and its mapping kept the file lock. | `Close` releases the lock and the descriptor. The mapping stays until the process ends. |

A similar name is no evidence: `shop-1` and `shop-3` differ in one bit. Request counts have no such check, and are lost with the name.

**Tests.** `internal/node/held_store_test.go`.

**Cost.** A start hashes the versions of the directory's other namespaces. While the disk is full, a rebuild is tried every 30 s. With a sector that stays unreadable, the peer stores nothing new until the operator deletes the file.
