# Changes to the directory of a running peer went unnoticed

**Found by** the upgrade tester (a model), from the code. Both were confirmed by tests of the native driver, and are **fixed**.

| how it showed | cause | fix |
| --- | --- | --- |
| A peer whose directory was deleted kept counting toward `saved`. | Writes to an unlinked file succeed. | A write to `held-1.db` fails if the file has no name left, so the root takes a spare. A moved directory keeps working. |
| A record that changed in an open `state.db` became the feed's value and floor. | Checksums were verified only at the start. | Each load verifies the feed's checksum, and `Subscribe` returns the error. |

**Tests.** `internal/node/open_directory_test.go`.

**Cost.** One `fstat` per write, and one hash per subscription.
