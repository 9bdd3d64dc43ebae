# Three gaps in the recovery of `held-1.db`

**Found by** the tooling tester (a model), from the code.

| how it showed | cause | fix |
| --- | --- | --- |
| A peer with a damaged file did not start on a full disk. | The rebuild needs room for a second copy. | The peer serves the intact entries and leaves the file as it is. Each write tries the rebuild first, and fails without it, so the peer counts for no new version. |
| A kill during the rebuild left up to 96 MiB for good. | Only the process that made the temporary file removed it. | The next start does, once it has the directory's lock. |
| One flipped bit in a bucket's name hid all versions, with no log. | No checksum covers the name. | An entry's feed id depends on the namespace, so the start moves the intact versions of its namespace out of every other bucket. |

A similar name is no evidence: `shop-1` and `shop-3` differ in one bit. Request counts have no such check, and are lost with the name.

**Tests.** `internal/node/held_store_test.go`.

**Cost.** A start hashes the versions of the directory's other namespaces. While the disk is full, a rebuild is tried every 30 s.
