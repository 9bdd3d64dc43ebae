# durable-5, durable-7, durable-8: version floors in `state.db`

**Found by** the durability tester (a model), in the fixes of web-7, K5 and K29.

**durable-8, fixed.** An owner tag covers the record's content. Once old content had been dropped, the tag matched nobody, and a lagging replica started a new epoch below the floor.
Such a record now has an unknown owner, so it stays the floor. Hashing only the announcement would have invalidated every stored tag. Test: `TestPrivateRecordWithoutItsContentStaysTheFloor`.

**durable-5, not changed.** After a change of scope, a lower first version starts an epoch, as it does for another user. The pair (epoch, version) does not fall.
Keeping the other scope's record as a hidden floor would give the public side a private record, and let a peer's record set the floor of a private feed. `TestValueOfTheOtherScopeIsTheFloor` is expected to fail.

**durable-7, part of K5.** A directory that is moved away and back has the same inode and change time of `state.db`, as a snapshot has. The directory's own change time would show one level of that,
but it also changes with every file that is created beside the databases, and a move of its parent would still pass. Not tried.
