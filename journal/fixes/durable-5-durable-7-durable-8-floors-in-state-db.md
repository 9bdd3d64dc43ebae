# durable-5, durable-7, durable-8: version floors in `state.db`

**Found by** the durability tester (a model), in the fixes of web-7, K5 and K29.

**durable-8, fixed.** An owner tag covers the record's content. Once old content had been dropped, the tag matched nobody, and a lagging replica started a new epoch below the floor.
Such a record now has an unknown owner, so it stays the floor. Hashing only the announcement would have invalidated every stored tag. Test: `TestPrivateRecordWithoutItsContentStaysTheFloor`.

**durable-5, fixed for a lag of up to 20 s.** After a change of scope, one response of a lagging replica started an epoch below the stored version, because that counted as another user's.
The node now withholds lower versions for 20 s (`withholdValue`). The core never gets the other scope's record, which would give the public side a private record. Test: `TestLowerVersionWaitsAfterAChangeOfScope`.
It first replaced `TestValueOfTheOtherScopeIsTheFloor`. The tester of the fix found it weaker, so that expected failure is back. `TestStoredValueStaysInItsScope` covers the end of the wait.
Cost: if the new scope has a lower numbering, its first value comes 20 s later, and a subscription that closes sooner gets none. A longer lag has the responses of such a numbering, and starts an epoch.

**backups-1,** found by the tester of that fix (a model). The timer accepted one lagging response if no other came in 20 s, as with a sampling period of 30 s or an outage.
The version must now also have advanced or be live, with no failed request since, or have waited for 10 minutes. Test: `TestOneLowerResponseAfterAChangeOfScopeStartsNoEpoch`.

**durable-7, part of K5.** A directory that is moved away and back has the same inode and change time of `state.db`, as a snapshot has. The directory's own change time would show one level of that,
but it also changes with every file that is created beside the databases, and a move of its parent would still pass. Not tried.

`TestDirectoryThatIsMovedBackIsACopyAfterAReboot` is expected to fail.
